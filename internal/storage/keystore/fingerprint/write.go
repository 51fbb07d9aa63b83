package fingerprint

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// writer encodes a file. output keeps the first error until its Flush.
type writer struct {
	span
	output *bufio.Writer
	// pending is the values of the next block.
	pending    []uint32
	index      []byte
	valueCount uint64
}

var outputs = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// writeFile durably creates the file id with the values that fill adds. A file that a crash has cut fails its checksums.
func writeFile(directory durable.Directory, id span, fill func(*writer) error) error {
	if err := directory.Create(); err != nil {
		return err
	}
	content, err := directory.FS.Create(directory.Join(id.formatName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content = vfs.NewSyncingFile(content, vfs.SyncingFileOptions{BytesPerSync: durable.WritebackBytes})
	w := &writer{span: id, output: outputs.Get().(*bufio.Writer)}
	defer outputs.Put(w.output)
	w.output.Reset(content)
	if err = fill(w); err == nil {
		err = cmp.Or(w.finish(), content.Sync(), directory.Sync())
	}
	if err = errors.Join(err, content.Close()); err != nil {
		_ = directory.RemoveFile(id.formatName()) // The next Open removes a file that remains.
	}
	return err
}

// addValues adds sorted values, which follow all earlier ones. It skips repeats.
func (w *writer) addValues(values []uint32) {
	pending := w.pending
	for _, value := range values {
		if count := len(pending); count > 0 && pending[count-1] == value {
			continue
		} else if count > 0 && (count+1)*bits.Len32(value-pending[0]) > 8*firstOffset {
			w.pending = pending
			w.writeBlock()
			pending = w.pending
		}
		pending = append(pending, value)
	}
	w.pending = pending
}

func (w *writer) writeBlock() {
	content := append(w.output.AvailableBuffer(), make([]byte, blockSize)...)
	first := w.pending[0]
	width := uint(bits.Len32(w.pending[len(w.pending)-1] - first))
	var word uint64
	offset, wordBits := 0, uint(0)
	for _, value := range w.pending {
		word, wordBits = word|uint64(value-first)<<wordBits, wordBits+width
		binary.LittleEndian.PutUint64(content[offset:], word)
		offset, word, wordBits = offset+int(wordBits/8), word>>(wordBits&^7), wordBits%8
	}
	binary.BigEndian.PutUint32(content[firstOffset:], first)
	binary.BigEndian.PutUint16(content[countOffset:], uint16(len(w.pending)))
	content[widthOffset] = byte(width)
	binary.BigEndian.PutUint32(content[checksumOffset:], w.computeChecksum(len(w.index)/4, content[:checksumOffset]))
	_, _ = w.output.Write(content)
	w.index, w.valueCount, w.pending = binary.BigEndian.AppendUint32(w.index, first), w.valueCount+uint64(len(w.pending)), w.pending[:0]
}

func (w *writer) finish() error {
	if len(w.pending) > 0 {
		w.writeBlock()
	}
	tail := binary.BigEndian.AppendUint64(w.index, w.valueCount)
	_, _ = w.output.Write(binary.BigEndian.AppendUint32(tail, w.computeChecksum(len(w.index)/4, tail)))
	return w.output.Flush()
}

// mergeMemory is what addFiles reuses.
type mergeMemory struct {
	readers       []reader
	merged, spare []uint32
}

var mergeMemories = sync.Pool{New: func() any { return new(mergeMemory) }}

// addFiles adds the union of files, of which the largest should come first. It calls checkStep between short steps, and ends with its error.
func (w *writer) addFiles(files []*file, checkStep func() error) (err error) {
	memory := mergeMemories.Get().(*mergeMemory)
	readers, unmerged, merged, spare := slices.Grow(memory.readers, len(files))[:len(files)], make([][]uint32, len(files)), memory.merged, memory.spare
	defer func() {
		for index := range readers {
			readers[index].file, readers[index].nextBlock = nil, 0
		}
		*memory = mergeMemory{readers[:0], merged, spare}
		mergeMemories.Put(memory)
	}()
	for {
		// Every value up to bound has been read.
		bound := uint32(math.MaxUint32)
		for index := range files {
			if readers[index].file = files[index]; len(unmerged[index]) == 0 {
				if unmerged[index], err = readers[index].readValues(); err != nil {
					return err
				}
			}
			if count := len(unmerged[index]); count > 0 {
				bound = min(bound, unmerged[index][count-1])
			}
		}
		merged = merged[:0]
		for index, values := range slices.Backward(unmerged) {
			count, hasBound := slices.BinarySearch(values, bound)
			if hasBound {
				count++
			}
			merged, spare, unmerged[index] = appendMerged(spare[:0], values[:count], merged), merged, values[count:]
		}
		if err := checkStep(); err != nil || len(merged) == 0 {
			return err
		}
		w.addValues(merged)
	}
}

// appendMerged is fastest if a is much longer than b.
func appendMerged(target, a, b []uint32) []uint32 {
	for _, value := range b {
		count := 0
		for count < len(a) && a[count] < value {
			count++
		}
		target, a = append(append(target, a[:count]...), value), a[count:]
	}
	return append(target, a...)
}
