// Package spool keeps a list of any length in little memory, by compressing it and moving it to a temporary file.
package spool

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/klauspost/compress/snappy"

	"mete/internal/background"
	"mete/internal/scratch"
)

const (
	blockBytes  = 32 << 10  // before compression
	fewValues   = 32        // are not worth encoding
	memoryBytes = 256 << 10 // of compressed blocks; later ones go to the file
	mostBytes   = 128 << 20 // of them, if no folder takes a file
)

// A List is written once, from one goroutine at a time. It may then be read any number of times, by any number at once.
// Its file has no name, and goes when the List is collected.
type List[T any] struct {
	fields Fields[T]
	length int
	few    []T // all the values, until there are more than fewValues
	blocks []block
	tail   Coder // the values after the last block
	value  T     // the one being added, which would otherwise be allocated

	inMemory int      // bytes of blocks
	file     *os.File // nil until it is needed
	inFile   int64
	tried    []string // the folders that it has had a file in, or could not
	lost     bool     // its blocks fitted nowhere
}

// A block is some whole values, compressed.
type block struct {
	bytes  []byte // nil if it is in a file
	file   *os.File
	offset int64
	size   int
}

// New returns an empty list.
func New[T any](fields Fields[T]) *List[T] { return &List[T]{fields: fields} }

// NewStrings returns an empty list of strings.
func NewStrings() *List[string] { return New(func(s *string, c *Coder) { c.Text(s) }) }

// Len is the number of values.
func (l *List[T]) Len() int { return l.length }

// Add appends a value.
func (l *List[T]) Add(value T) {
	if l.length++; l.length <= fewValues && len(l.blocks) == 0 {
		l.few = append(slices.Grow(l.few, max(fewValues/2-len(l.few), 1)), value)
		return
	}
	l.encodeFew()
	l.encode(value)
}

func (l *List[T]) encodeFew() {
	for _, value := range l.few {
		l.encode(value)
	}
	l.few = nil
}

func (l *List[T]) encode(value T) {
	l.value = value
	if l.fields(&l.value, &l.tail); len(l.tail.bytes) >= blockBytes {
		l.endBlock()
	}
}

// Shrink frees the buffer that Add uses, for a caller that keeps many short lists.
func (l *List[T]) Shrink() {
	l.encodeFew()
	l.endBlock()
	l.tail.bytes = nil
}

func (l *List[T]) endBlock() {
	packed := snappy.Encode(nil, l.tail.Take())
	switch {
	case l.lost:
	case l.inMemory >= memoryBytes && l.write(packed):
		l.blocks = append(l.blocks, block{file: l.file, offset: l.inFile, size: len(packed)})
		l.inFile += int64(len(packed))
	case l.inMemory >= mostBytes:
		l.lost, l.blocks = true, nil
	default:
		l.blocks = append(l.blocks, block{bytes: append([]byte(nil), packed...)}) // without the spare capacity
		l.inMemory += len(packed)
	}
}

// write reports whether a block is now at l.inFile in l.file. It goes on to the next folder when one fails.
func (l *List[T]) write(packed []byte) bool {
	for {
		if l.file != nil {
			if _, err := l.file.WriteAt(packed, l.inFile); err == nil {
				return true
			}
		}
		untried := slices.DeleteFunc(scratch.Folders(), func(folder string) bool { return slices.Contains(l.tried, folder) })
		if l.file, l.inFile = nil, 0; len(untried) == 0 {
			return false
		}
		l.tried = append(l.tried, untried[0])
		l.file, _ = scratch.File(untried[0])
	}
}

func errNoRoom() error {
	return fmt.Errorf("a long list does not fit in memory, and %s is missing or full; set TMPDIR to a folder with room", os.TempDir())
}

// Each calls visit for each value in order, until that fails.
func (l *List[T]) Each(visit func(T) error) error {
	if l.lost {
		return errNoRoom()
	}
	for b := range background.Ahead(len(l.blocks), l.decodeBlock) {
		if b.err != nil {
			return b.err
		} else if err := visitAll(b.values, visit); err != nil {
			return err
		}
	}
	if len(l.tail.bytes) == 0 {
		return visitAll(l.few, visit)
	}
	return decode(l.tail.bytes, l.fields, visit)
}

func visitAll[T any](values []T, visit func(T) error) (err error) {
	for i := 0; i < len(values) && err == nil; i++ {
		err = visit(values[i])
	}
	return err
}

type decodedBlock[T any] struct {
	plain  []byte
	values []T
	err    error
}

func (l *List[T]) decodeBlock(n int, spare decodedBlock[T]) decodedBlock[T] {
	b, d := l.blocks[n], decodedBlock[T]{values: spare.values[:0]}
	if b.bytes == nil {
		b.bytes = make([]byte, b.size)
		_, d.err = b.file.ReadAt(b.bytes, b.offset)
	}
	if d.err == nil {
		d.plain, d.err = snappy.Decode(spare.plain[:cap(spare.plain)], b.bytes)
	}
	if d.err != nil {
		return decodedBlock[T]{err: fmt.Errorf("reading a temporary file failed: %w", d.err)}
	}
	d.err = decode(d.plain, l.fields, func(value T) error { d.values = append(d.values, value); return nil })
	return d
}

// ErrDamaged is for bytes that this package did not write.
var ErrDamaged = errors.New("a stored list is damaged")

func decode[T any](plain []byte, fields Fields[T], visit func(T) error) error {
	var value, zero T
	for c := (&Coder{bytes: plain, reading: true}); len(c.bytes) > 0; value = zero {
		if fields(&value, c); c.damaged {
			return ErrDamaged
		} else if err := visit(value); err != nil {
			return err
		}
	}
	return nil
}
