package keystore

import "github.com/keysweep/keysweep/internal/keyspace"

// Page is an immutable run of saved keys in keyspace order.
type Page struct {
	entries []pageEntry
	data    []byte
}

// pageEntry describes one key of a Page. It holds no pointer, so the garbage collector skips it.
type pageEntry struct {
	sequence Sequence
	position keyspace.Position
	// span is the key's offset in Page.data, shifted left by 8, plus its length.
	span uint32
}

// Len returns the number of keys.
func (p Page) Len() int { return len(p.entries) }

// Position returns the position of the key at index.
func (p Page) Position(index int) keyspace.Position { return p.entries[index].position }

// Sequence returns the sequence of the key at index.
func (p Page) Sequence(index int) Sequence { return p.entries[index].sequence }

// Key returns the key at index. The caller must not modify it.
func (p Page) Key(index int) []byte {
	span := p.entries[index].span
	start, end := span>>8, span>>8+span&0xff
	return p.data[start:end:end]
}

// appendKey copies key into p, which must not have been published yet.
func (p *Page) appendKey(position keyspace.Position, key []byte, sequence Sequence) {
	p.entries = append(p.entries, pageEntry{sequence, position, uint32(len(p.data)<<8 | len(key))})
	p.data = append(p.data, key...)
}
