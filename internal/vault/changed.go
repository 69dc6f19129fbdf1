package vault

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"mete/internal/dataset"
)

const stretch = 20_000 // bytes that change together

// Change returns a later version of some data, in which about so many stretches in a hundred differ.
func Change(data Data, percent int) Data {
	return later(data, "changed", percent, func(o Object) io.ReaderAt { return changedBytes{o.ReaderAt, percent} })
}

// Insert returns a later version, as long as the first, with so many new bytes in a hundred inserted in a thousand places.
func Insert(data Data, percent int) Data {
	return later(data, "inserted", percent, func(o Object) io.ReaderAt {
		every := o.Size/1000 + 1
		return io.NewSectionReader(insertedBytes{o.ReaderAt, every, every * int64(percent) / 100}, 0, o.Size)
	})
}

func later(data Data, how string, percent int, bytes func(old Object) io.ReaderAt) Data {
	if percent == 0 {
		return data
	}
	return changedData{data, fmt.Sprint(how, percent), bytes}
}

type changedData struct {
	Data
	label string
	bytes func(old Object) io.ReaderAt
}

func (c changedData) Folder(prefix string) ([]dataset.File, []string, error) {
	files, folders, err := c.Data.Folder(prefix)
	files = slices.Clone(files)
	for i := range files {
		files[i].Version = etag(files[i].Version, c.label)
	}
	return files, folders, err
}

func (c changedData) Open(name string) (*Object, error) {
	o, err := c.Data.Open(name)
	if err == nil {
		o.Version, o.ReaderAt = etag(o.Version, c.label), c.bytes(*o)
	}
	return o, err
}

type changedBytes struct {
	old     io.ReaderAt
	percent int
}

func (c changedBytes) ReadAt(p []byte, off int64) (int, error) {
	n, err := c.old.ReadAt(p, off)
	for rest := p[:n]; len(rest) > 0; {
		part := rest[:min(int64(len(rest)), stretch-off%stretch)]
		if rand.New(rand.NewPCG(uint64(off/stretch), 0)).IntN(100) < c.percent {
			for i := range part {
				part[i] = ^part[i]
			}
		}
		rest, off = rest[len(part):], off+int64(len(part))
	}
	return n, err
}

// insertedBytes has some fresh bytes at the start of every so many.
type insertedBytes struct {
	old          io.ReaderAt
	every, fresh int64
}

func (b insertedBytes) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) && err == nil {
		at := off + int64(n)
		within := at % b.every
		old, from, size := b.old, at-(at/b.every+1)*b.fresh, b.every-within
		if within < b.fresh {
			old, from, size = changedBytes{b.old, 100}, at, b.fresh-within
		}
		var got int
		got, err = old.ReadAt(p[n:n+int(min(size, int64(len(p)-n)))], from)
		n += got
	}
	return n, err
}
