package seal

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mete/internal/dataset"
)

const (
	// How many files are open at once. A vault may be far away, and bounds its own requests.
	vaultFiles, localFiles = 1024, 16
	// A file is read in batches of whole pieces, of about this size. Each batch is hashed by one core.
	batchBytes = 1 << 20
	// batchMemory bounds the batches that are being read or hashed.
	batchMemory = 128 << 20
)

// table returns the hash of every piece, from the last seal or from open.
func (s Subject) table(layout *dataset.Layout, format uint32, open func(dataset.File) (io.ReadCloser, error)) ([]byte, error) {
	table, atOnce := make([]byte, layout.Pieces()*hashSize), vaultFiles
	if s.Folder != nil {
		atOnce = max(localFiles, runtime.GOMAXPROCS(0))
	}
	h := newTableHasher(format, layout.PieceSize(), atOnce, open)
	for i, f := range layout.Files {
		if known := s.Last.hashesOf(Entry{f, s.Folder.modified(f)}, layout.PieceSize()); known != nil || f.Size == 0 {
			copy(entriesOf(table, layout, i), known)
		} else if !h.add(f, entriesOf(table, layout, i)) {
			break
		}
	}
	return table, h.files.Wait()
}

func entriesOf(table []byte, layout *dataset.Layout, file int) []byte {
	first, end := layout.FilePieces(file)
	return table[first*hashSize : end*hashSize]
}

// A tableHasher fills in a seal's table, from many files at once and on all cores.
type tableHasher struct {
	format    uint32
	pieceSize int
	batchSize int64
	open      func(dataset.File) (io.ReadCloser, error)

	files   *errgroup.Group
	failed  context.Context
	memory  *semaphore.Weighted // each open file holds room for one batch
	helpers chan struct{}       // each hashes a batch while its file reads on
	batches sync.Pool
}

func newTableHasher(format uint32, pieceSize, files int, open func(dataset.File) (io.ReadCloser, error)) *tableHasher {
	h := &tableHasher{format: format, pieceSize: pieceSize, batchSize: int64(max(batchBytes/pieceSize, 1) * pieceSize), open: open, memory: semaphore.NewWeighted(batchMemory)}
	h.files, h.failed = errgroup.WithContext(context.Background())
	h.files.SetLimit(files)
	h.helpers = make(chan struct{}, min(int64(runtime.GOMAXPROCS(0)), batchMemory/h.batchSize))
	h.batches.New = func() any { return new(make([]byte, h.batchSize)) }
	return h
}

// add starts to put a file's hashes in entries. It reports false if an earlier file has failed.
func (h *tableHasher) add(f dataset.File, entries []byte) bool {
	room := min(f.Size, h.batchSize)
	if h.memory.Acquire(h.failed, room) != nil {
		return false
	}
	h.files.Go(func() error {
		defer h.memory.Release(room)
		return h.hashFile(f, entries)
	})
	return true
}

func (h *tableHasher) hashFile(f dataset.File, entries []byte) error {
	file, err := h.open(f)
	if err != nil {
		return err
	}
	defer file.Close()
	var hashing sync.WaitGroup
	defer hashing.Wait()
	changed := func() error {
		return fmt.Errorf("%q changed size while it was being sealed; seal it once it is complete", f.Name)
	}
	for offset := int64(0); offset < f.Size; offset += h.batchSize {
		if err := h.failed.Err(); err != nil {
			return err
		}
		var batch []byte
		if left := f.Size - offset; left < h.batchSize {
			batch = make([]byte, left)
		} else {
			batch = *h.batches.Get().(*[]byte)
		}
		if _, err := io.ReadFull(file, batch); err == io.EOF || err == io.ErrUnexpectedEOF {
			return changed()
		} else if err != nil {
			return err
		}
		if offset+h.batchSize >= f.Size {
			h.hashBatch(f.Size, offset, batch, entries)
			break
		}
		h.helpers <- struct{}{}
		hashing.Go(func() {
			h.hashBatch(f.Size, offset, batch, entries)
			<-h.helpers
		})
	}
	if _, err := io.ReadFull(file, make([]byte, 1)); err == nil {
		return changed()
	} else if err != io.EOF {
		return err
	}
	return nil
}

func (h *tableHasher) hashBatch(fileSize, offset int64, batch, entries []byte) {
	for piece := range slices.Chunk(batch, h.pieceSize) {
		sum := hashPiece(h.format, fileSize, offset, piece)
		copy(entries[offset/int64(h.pieceSize)*hashSize:], sum[:])
		offset += int64(len(piece))
	}
	if int64(len(batch)) == h.batchSize {
		h.batches.Put(&batch)
	}
}
