package commandbench

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// workloads run on a store of savedCount keys, with inputs whose sizes are multiples of keyCount.
var workloads = map[string]func(r *runner, savedCount, keyCount int64){
	"load": func(r *runner, savedCount, _ int64) {
		r.measureCommand("provide", savedCount, "provide", r.writeList("all", r.saved[0].listIndexes()))
	},
	"provide": func(r *runner, savedCount, keyCount int64) {
		r.saved[0].end += 20 * keyCount
		r.measureCommand("provide", 20*keyCount, "provide", r.writeList("new", span{savedCount, r.saved[0].end}.listIndexes()))
	},
	"sync": func(r *runner, savedCount, _ int64) {
		r.measureCommand("sync unchanged", savedCount, "sync", r.writeList("all", r.saved[0].listIndexes()))
	},
	"shrink": func(r *runner, savedCount, _ int64) {
		r.saved[0].end /= 5
		r.measureCommand("sync to a fifth", savedCount, "sync", "--allow-shrink", r.writeList("fifth", r.saved[0].listIndexes()))
		r.checkKeys()
	},
	"repeats": func(r *runner, savedCount, keyCount int64) {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(2, 2)), 1.1, 1, uint64(savedCount-1))
		r.measureCommand("provide skewed repeats", 5*keyCount, "provide", r.writeList("skewed", drawIndexes(5*keyCount, func(*rand.Rand) int64 { return int64(zipf.Uint64()) })))
		r.measureCommand("provide saved", keyCount, "provide", r.writeRandomList(savedCount, keyCount))
	},
	"cold": func(r *runner, savedCount, keyCount int64) {
		r.restartCold()
		r.measureCommand("cold provide saved", keyCount/5, "provide", r.writeRandomList(savedCount, keyCount/5))
		r.restartCold()
		r.saved[0].end += 5 * keyCount
		r.measureCommand("cold provide", 5*keyCount, "provide", r.writeList("new", span{savedCount, r.saved[0].end}.listIndexes()))
		r.restartCold()
	},
	"cars": func(r *runner, savedCount, keyCount int64) {
		r.syncCARs(span{savedCount, savedCount + 5*keyCount}, keyCount/10)
	},
	"small-cars": func(r *runner, savedCount, keyCount int64) { r.syncCARs(span{savedCount, savedCount + keyCount/2}, 20) },
	"replace": func(r *runner, savedCount, keyCount int64) {
		r.addDataset("dataset add", span{savedCount, savedCount + keyCount})
		r.saved[1] = span{savedCount + keyCount/100, savedCount + keyCount + keyCount/100}
		r.measureCommand("dataset replace", keyCount, "dataset", "replace", "dataset add", r.writeList("changed", r.saved[1].listIndexes()))
	},
	"dataset-remove": func(r *runner, savedCount, keyCount int64) {
		r.addDataset("dataset add", span{savedCount, savedCount + keyCount})
		r.saved = r.saved[:1]
		r.measureCommand("dataset remove", keyCount, "dataset", "remove", "dataset add")
	},
	"overlap": func(r *runner, savedCount, keyCount int64) {
		list := r.addDataset("dataset add", span{savedCount, savedCount + keyCount})
		r.measureCommand("dataset add held", keyCount, "dataset", "add", "held", list)
		r.measureCommand("dataset add provided", keyCount, "dataset", "add", "provided", r.writeRandomList(savedCount, keyCount))
		r.measureCommand("dataset remove held", keyCount, "dataset", "remove", "held")
	},
	"deny": func(r *runner, savedCount, keyCount int64) {
		r.addDataset("dataset add", span{savedCount, savedCount + keyCount})
		for _, command := range []string{"deny", "remove"} {
			removed := span{r.saved[0].first, r.saved[0].first + keyCount}
			r.saved[0].first = removed.end
			r.measureCommand(command, keyCount, command, r.writeList(command, removed.listIndexes()))
		}
	},
}

// ListWorkloads returns the values of Options.Workload.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(workloads)) }

func (r *runner) writeRandomList(savedCount, keyCount int64) string {
	return r.writeList("random", drawIndexes(keyCount, func(random *rand.Rand) int64 { return random.Int64N(savedCount) }))
}

// addDataset measures the addition of new keys, and returns the path of their list.
func (r *runner) addDataset(name string, keys span) string {
	r.saved = append(r.saved, keys)
	list := r.writeList(name, keys.listIndexes())
	r.measureCommand(name, keys.countKeys(), "dataset", "add", name, list)
	return list
}

// syncCARs measures a sync of a directory of new files, and then the removal of a tenth of their datasets.
func (r *runner) syncCARs(keys span, keysPerFile int64) {
	directory := r.writeCARs("cars", keys, keysPerFile)
	r.saved = append(r.saved, keys)
	r.measureCommand("dataset sync", keys.countKeys(), "dataset", "sync", directory)
	arguments := []string{"dataset", "remove"}
	for kept := &r.saved[1]; kept.first < keys.first+keys.countKeys()/10; kept.first += keysPerFile {
		arguments = append(arguments, filepath.Join(directory, fmt.Sprint(kept.first, ".car")))
	}
	r.measureCommand("dataset remove files", r.saved[1].first-keys.first, arguments...)
}
