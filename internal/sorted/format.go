package sorted

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
)

// A Format passes each field of v to a Coder, with the same field of the entry before. One
// function thus both writes and reads a value. For a page's first entry, before is the zero value.
type Format[V any] func(c *Coder, v, before *V)

// A Coder either writes fields to a page or reads them from one. Past the end of a page it reads zeros.
type Coder struct {
	page    []byte
	reading bool
	texts   strings.Builder // holds all the strings that are read from the page
}

var writers = sync.Pool{New: func() any { return new(Coder) }}

func (format Format[V]) encode(entries []Entry[V], to *spill) blob {
	c, before := writers.Get().(*Coder), &Entry[V]{}
	defer writers.Put(c)
	c.page = c.page[:0]
	for i := range entries {
		c.Text(&entries[i].Name, before.Name)
		format(c, &entries[i].Value, &before.Value)
		before = &entries[i]
	}
	return to.keep(c.page)
}

// decode reuses the room of some spare entries. It is told about how many bytes their strings take, and returns how many they did.
func (format Format[V]) decode(page []byte, spare []Entry[V], textBytes int) ([]Entry[V], int) {
	c, before := &Coder{page: page, reading: true}, &Entry[V]{}
	entries := slices.Grow(spare[:0], min(len(page), pageEntries/2+1))
	c.texts.Grow(textBytes)
	for len(c.page) > 0 {
		entries = append(entries, Entry[V]{})
		e := &entries[len(entries)-1]
		c.Text(&e.Name, before.Name)
		format(c, &e.Value, &before.Value)
		before = e
	}
	return entries, c.texts.Len()
}

func firstName(page []byte) (name string) {
	(&Coder{page: page, reading: true}).Text(&name, "")
	return name
}

// Number codes an integer, in one byte if it is within 63 of the one before.
func Number[N ~int | ~int64 | ~uint32 | ~uint64](c *Coder, n *N, before N) {
	if !c.reading {
		c.page = binary.AppendVarint(c.page, int64(*n)-int64(before))
		return
	}
	change, size := binary.Varint(c.page)
	if size <= 0 {
		size = len(c.page)
	}
	*n, c.page = N(int64(before)+change), c.page[size:]
}

// Flag codes a bool.
func (c *Coder) Flag(flag *bool) {
	n := 0
	if *flag {
		n = 1
	}
	if Number(c, &n, 0); c.reading {
		*flag = n != 0
	}
}

// Text codes a string, without the start that it shares with the one before.
func (c *Coder) Text(s *string, before string) {
	shared := 0
	for shared < min(len(*s), len(before)) && (*s)[shared] == before[shared] {
		shared++
	}
	rest := len(*s) - shared
	Number(c, &shared, len(before))
	Number(c, &rest, 0)
	switch start := c.texts.Len(); {
	case !c.reading:
		c.page = append(c.page, (*s)[shared:]...)
	case rest == 0 && shared == len(before):
		*s = before
	default:
		c.texts.WriteString(before[:min(max(shared, 0), len(before))])
		c.texts.Write(c.take(rest))
		*s = c.texts.String()[start:]
	}
}

// Hash codes bytes of a fixed size, in one byte if they are the same as those before.
func (c *Coder) Hash(hash, before []byte) {
	same := bytes.Equal(hash, before)
	switch c.Flag(&same); {
	case c.reading && same:
		copy(hash, before)
	case c.reading:
		copy(hash, c.take(len(hash)))
	case !same:
		c.page = append(c.page, hash...)
	}
}

func (c *Coder) take(n int) (taken []byte) {
	n = min(max(n, 0), len(c.page))
	taken, c.page = c.page[:n], c.page[n:]
	return taken
}
