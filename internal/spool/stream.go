package spool

import (
	"bufio"
	"encoding/binary"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A stream is the form in which a list is stored for good: one DEFLATE stream of blocks, each after its length as a uvarint.

// maxBlockBytes leaves room for one large value after a full block.
const maxBlockBytes = 16 << 20

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return w
}}

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// Write writes values as a stream.
func Write[T any](w io.Writer, fields Fields[T], values iter.Seq[T]) error {
	zipped := compressors.Get().(*flate.Writer)
	defer compressors.Put(zipped)
	zipped.Reset(w)
	var c Coder
	endBlock := func() {
		zipped.Write(binary.AppendUvarint(nil, uint64(len(c.bytes)))) // Close returns any error
		zipped.Write(c.Take())
	}
	var value T
	for value = range values {
		if fields(&value, &c); len(c.bytes) >= blockBytes {
			endBlock()
		}
	}
	endBlock()
	return zipped.Close()
}

// Read calls visit for each value of a stream, until that fails.
func Read[T any](r io.Reader, fields Fields[T], visit func(T) error) error {
	unzipped := decompressors.Get().(io.Reader)
	defer decompressors.Put(unzipped)
	unzipped.(flate.Resetter).Reset(r, nil) // it has no dictionary to refuse
	plain := bufio.NewReader(unzipped)
	var block []byte
	for {
		size, err := binary.ReadUvarint(plain)
		if err == io.EOF {
			return nil
		} else if err != nil || size > maxBlockBytes {
			return ErrDamaged
		}
		block = slices.Grow(block[:0], int(size))[:size]
		if _, err := io.ReadFull(plain, block); err != nil {
			return ErrDamaged
		} else if err := decode(block, fields, visit); err != nil {
			return err
		}
	}
}
