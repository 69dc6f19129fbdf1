package wire

import (
	"encoding/binary"

	"mete/internal/bitset"
	"mete/internal/dataset"
)

// A coder reads or writes fields, so that each message's form is stated once.
// When writing it never changes the message, which others may be reading.
type coder struct {
	buf     []byte
	reading bool
	failed  bool
}

func (c *coder) fail() { c.failed, c.buf = true, nil }

func number[T ~int | ~int64](c *coder, v *T, limit uint64) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	u, n := binary.Uvarint(c.buf)
	if n <= 0 || n > 1 && c.buf[n-1] == 0 || u > limit {
		c.fail()
		return
	}
	*v, c.buf = T(u), c.buf[n:]
}

func (c *coder) index(v *int) { number(c, v, maxIndex) }

// after codes an index that is at least floor, as the distance from it.
func (c *coder) after(v *int, floor int) {
	distance := *v - floor
	c.index(&distance)
	if c.reading {
		*v = floor + distance
	}
}

func (c *coder) signed(v *int64) {
	zigzag := *v<<1 ^ *v>>63
	number(c, &zigzag, 1<<53)
	if c.reading {
		*v = zigzag>>1 ^ -(zigzag & 1)
	}
}

func (c *coder) flag(v *bool) {
	n := 0
	if *v {
		n = 1
	}
	number(c, &n, 1)
	if c.reading {
		*v = n == 1
	}
}

// flagAndTag codes a flag, and a tag unless that is zero. With no tag that is the form of the flag alone, which stored claims may have.
func (c *coder) flagAndTag(flag *bool, tag *DigestTag) {
	n := 0
	if *flag {
		n |= 1
	}
	if tag.Some() {
		n |= 2
	}
	if number(c, &n, 3); c.reading {
		*flag = n&1 != 0
	}
	if n&2 == 0 {
		return
	}
	if c.fixed(tag[:]); !tag.Some() {
		c.fail()
	}
}

func (c *coder) fixed(b []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, b...)
	case len(c.buf) < len(b):
		c.fail()
	default:
		c.buf = c.buf[copy(b, c.buf):]
	}
}

// length codes the length of a list, and makes room for it when reading.
func length[T any](c *coder, list *[]T, limit int) {
	n := len(*list)
	number(c, &n, uint64(min(limit, len(c.buf))))
	if c.reading && n > 0 {
		*list = make([]T, n)
	}
}

func (c *coder) bytes(b *[]byte, limit int) {
	length(c, b, limit)
	c.fixed(*b)
}

// text codes a string. One that is too long is cut short.
func (c *coder) text(s *string, limit int) {
	b := []byte((*s)[:min(len(*s), limit)])
	if c.bytes(&b, limit); c.reading {
		*s = string(b)
	}
}

func (c *coder) indexes(list *[]int, limit int) {
	length(c, list, limit)
	for i := range *list {
		c.index(&(*list)[i])
	}
}

func (c *coder) hashes(list *[]dataset.Hash, limit int) {
	length(c, list, limit)
	for i := range *list {
		c.fixed((*list)[i][:])
	}
}

func (c *coder) ids(list *[]NoteID) {
	length(c, list, MaxIDs)
	for i := range *list {
		id := &(*list)[i]
		number(c, &id.Kind, uint64(NoteKinds-1))
		number(c, &id.Peer, maxPeers)
		number(c, &id.Seq, maxSeq)
	}
}

func (c *coder) set(s *bitset.Set) {
	n := len(*s)
	if number(c, &n, uint64(len(c.buf)/8)); c.reading && n > 0 {
		*s = make(bitset.Set, n)
	}
	for i, word := range *s {
		var b [8]byte
		binary.LittleEndian.PutUint64(b[:], word)
		if c.fixed(b[:]); c.reading {
			(*s)[i] = binary.LittleEndian.Uint64(b[:])
		}
	}
}

func (c *coder) batches(list *[]Claims, limit int) {
	length(c, list, limit)
	for i := range *list {
		(*list)[i].code(c)
	}
}
