package commandbench

import (
	"bufio"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// span is the key indexes from first up to end, exclusive.
type span struct{ first, end int64 }

func (s span) countKeys() int64 { return s.end - s.first }

func (s span) listIndexes() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for index := s.first; index < s.end; index++ {
			if !yield(index) {
				return
			}
		}
	}
}

// drawIndexes yields count results of draw, with a fixed seed.
func drawIndexes(count int64, draw func(*rand.Rand) int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		random := rand.New(rand.NewPCG(1, uint64(count)))
		for range count {
			if !yield(draw(random)) {
				return
			}
		}
	}
}

var base32Lower = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// generator makes a reproducible key for each index.
type generator struct{ hasMixedLengths bool }

// appendCID appends the raw CIDv1 of the key at index.
func (g generator) appendCID(data []byte, index int64) []byte {
	var random rand.PCG
	random.Seed(0, uint64(index))
	code, digestSize := byte(multihash.SHA2_256), 32
	if g.hasMixedLengths {
		code, digestSize = multihash.SHA2_512, 20+int(index%45)
	}
	data = append(data, 1, cid.Raw, code, byte(digestSize))
	end := len(data) + digestSize
	for len(data) < end {
		data = binary.BigEndian.AppendUint64(data, random.Uint64())
	}
	return data[:end]
}

// listLines yields each key as "keysweep keys" prints it. A line is valid until the next one.
func (g generator) listLines(indexes iter.Seq[int64]) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var binaryCID []byte
		line := []byte("b")
		for index := range indexes {
			binaryCID = g.appendCID(binaryCID[:0], index)
			if line = append(base32Lower.AppendEncode(line[:1], binaryCID), '\n'); !yield(line) {
				return
			}
		}
	}
}

// listCARSections yields a CARv1 file with a block of one byte for each key. A section is valid until the next one.
func (g generator) listCARSections(keys span) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		root := g.appendCID([]byte{0}, keys.first)
		header := fmt.Appendf(nil, "\xa2\x65roots\x81\xd8\x2a\x58%c%s\x67version\x01", len(root), root)
		section := append([]byte{byte(len(header))}, header...)
		for index := keys.first; yield(section) && index < keys.end; index++ {
			section = append(g.appendCID(section[:1], index), 'x')
			section[0] = byte(len(section) - 1)
		}
	}
}

func writeFile(path string, chunks iter.Seq[[]byte]) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, 1<<20)
	for chunk := range chunks {
		_, _ = writer.Write(chunk) // Flush returns the error.
	}
	return errors.Join(writer.Flush(), file.Sync(), file.Close())
}

// digest identifies a set of lines, in any order.
type digest struct {
	LineCount int64
	HashSum   uint64
}

func (d *digest) addLine(line []byte) {
	d.LineCount++
	d.HashSum += xxhash.Sum64(line)
}
