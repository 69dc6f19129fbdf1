package exchange

import (
	"bytes"
	"slices"
	"sync"

	"mete/internal/dataset"
)

// acquirePack returns the base of a pack, in memory: its unchanged files, and then the previous versions of those that have changed.
// It serves one recipe, and is not kept.
//
// A sender takes the unchanged files from the new pack, with read. So it can spare a late peer those even after its own old copy is gone.
func (all *bases) acquirePack(piece int, read func(piece int, buf []byte) error) *base {
	var unchanged, changed []dataset.Extent
	total := 0
	all.mu.Lock()
	retired := all.retired
	all.mu.Unlock()
	for e := range all.layout.Extents(piece) {
		if size, same := all.previous(e.File); same {
			unchanged, total = append(unchanged, e), total+e.Size
		} else if size > 0 && !retired {
			e.Size = int(min(size, 2*int64(e.Size))) // a file that has shrunk must not push the others out of reach
			changed, total = append(changed, e), total+e.Size
		}
	}
	if total == 0 || retired && read == nil {
		return nil
	}
	at := all.layout.Piece(piece)
	data := make([]byte, total)
	b := &base{File: inMemory{bytes.NewReader(data)}, size: int64(total), all: all, file: at.File, pack: true}
	if read != nil {
		if b.current = make([]byte, at.Size); read(piece, b.current) != nil {
			return nil
		}
	}
	if read == nil {
		all.readPrevious(append(unchanged, changed...), data)
		return b
	}
	for _, e := range unchanged {
		data = data[copy(data, e.Of(b.current)):]
	}
	all.readPrevious(changed, data)
	return b
}

// filesPerReader shares out a pack's files, since the link that brought its recipe waits for them.
const filesPerReader = 8

// readPrevious fills data with the beginnings of some files' previous versions, one after another.
func (all *bases) readPrevious(extents []dataset.Extent, data []byte) {
	var readers sync.WaitGroup
	for some := range slices.Chunk(extents, filesPerReader) {
		into := data
		for _, e := range some {
			data = data[e.Size:]
		}
		readers.Go(func() {
			for _, e := range some {
				if f, _, err := all.opener(e.File); err == nil {
					f.ReadAt(into[:e.Size], 0) // what is missing only fails the recipe, as any wrong base does
					f.Close()
				}
				into = into[e.Size:]
			}
		})
	}
	readers.Wait()
}

type inMemory struct{ *bytes.Reader }

func (inMemory) Close() error { return nil }
