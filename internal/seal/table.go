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
	"mete/internal/digest"
)

const (
	// How many files are open at once. A vault may be far away, and bounds its own requests.
	vaultFiles, localFiles = 1024, 16
	// A file is read in batches of whole pieces, of about this size. Each batch is hashed by one core.
	batchBytes = 1 << 20
	// Up to runFiles local files of under smallBytes are hashed by one goroutine.
	runFiles, smallBytes = 128, 64 << 10
	// batchMemory bounds the batches that are being read or hashed.
	batchMemory = 128 << 20
)

// fillTable gets the hash of every piece, from the last seal or from open.
func (h *Hashed) fillTable(open func(dataset.File) (io.ReadCloser, error)) error {
	s, atOnce := h.subject, vaultFiles
	if s.Folder != nil {
		atOnce = max(localFiles, runtime.GOMAXPROCS(0))
	}
	if h.table = make([]byte, h.layout.Pieces()*hashSize); s.Last == nil {
		h.Sums = make([]digest.Sum, len(h.Files))
	}
	hasher, empty := newTableHasher(h.format, h.layout.PieceSize(), atOnce, open), digest.SumOf(nil)
	var run []task // small files of this machine's, which are not worth a goroutine each
	for i, f := range h.Files {
		t := task{file: &h.Files[i], entries: h.Pieces(i)}
		var known []byte
		if s.Last != nil {
			known = s.Last.hashesOf(Entry{f, s.Folder.modified(f)}, h.layout.PieceSize())
		} else if f.Mode.IsRegular() {
			h.Sums[i], t.sum = empty, &h.Sums[i]
		}
		if copy(t.entries, known); known != nil || f.Size == 0 || s.Recall != nil && s.Recall(i, t.entries, t.sum) {
			continue
		} else if run = append(run, t); s.Offline && f.Size < smallBytes && len(run) < runFiles {
			continue
		} else if !hasher.add(run...) {
			break
		}
		run = nil
	}
	hasher.add(run...)
	return hasher.files.Wait()
}

// A task is a file to hash. Its table's entries go to entries, and its digest to sum unless that is nil.
type task struct {
	file    *dataset.File
	entries []byte
	sum     *digest.Sum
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

// add starts to hash some files, one after the other. It reports false if an earlier file has failed.
func (h *tableHasher) add(run ...task) bool {
	var room int64
	for _, t := range run {
		room = max(room, min(t.file.Size, h.batchSize))
	}
	if h.memory.Acquire(h.failed, room) != nil {
		return false
	}
	h.files.Go(func() (err error) {
		defer h.memory.Release(room)
		var spare []byte
		for i := 0; i < len(run) && err == nil; i++ {
			if t := run[i]; t.sum == nil {
				err = h.hashFile(*t.file, t.entries, &spare, func(digest.Part) bool { return true })
			} else {
				*t.sum = digest.Join(t.file.Size, func(yield func(digest.Part) bool) { err = h.hashFile(*t.file, t.entries, &spare, yield) })
			}
		}
		return err
	})
	return true
}

// hashFile yields the parts of the file's digest in order. It reads a last batch that is short into spare, which it may grow.
func (h *tableHasher) hashFile(f dataset.File, entries []byte, spare *[]byte, yield func(digest.Part) bool) error {
	file, err := h.open(f)
	if err != nil {
		return err
	}
	defer file.Close()
	var hashing []chan []digest.Part // the batches that helpers have, in order
	defer func() {
		for _, batch := range hashing {
			<-batch
		}
	}()
	pass := func(parts []digest.Part) {
		for _, part := range parts {
			yield(part) // digest.Join stops only at the last
		}
	}
	awaitAllBut := func(n int) {
		for ; len(hashing) > n; hashing = hashing[1:] {
			pass(<-hashing[0])
		}
	}
	changed := func() error {
		return fmt.Errorf("%q changed size while it was being sealed; seal it once it is complete", f.Name)
	}
	for offset := int64(0); ; offset += h.batchSize {
		if err := h.failed.Err(); err != nil {
			return err
		}
		var batch []byte
		if left := f.Size - offset; left < h.batchSize {
			*spare = slices.Grow((*spare)[:0], int(left))
			batch = (*spare)[:left]
		} else {
			batch = *h.batches.Get().(*[]byte)
		}
		if _, err := io.ReadFull(file, batch); err == io.EOF || err == io.ErrUnexpectedEOF {
			return changed()
		} else if err != nil {
			return err
		}
		if offset+h.batchSize < f.Size {
			h.helpers <- struct{}{}
			parts := make(chan []digest.Part, 1)
			go func() {
				parts <- h.hashBatch(f.Size, offset, batch, entries)
				<-h.helpers
			}()
			hashing = append(hashing, parts)
			awaitAllBut(2 * cap(h.helpers))
			continue
		}
		if _, err := io.ReadFull(file, make([]byte, 1)); err == nil {
			return changed()
		} else if err != io.EOF {
			return err
		}
		last := h.hashBatch(f.Size, offset, batch, entries)
		awaitAllBut(0)
		pass(last)
		return nil
	}
}

func (h *tableHasher) hashBatch(fileSize, offset int64, batch, entries []byte) (parts []digest.Part) {
	for piece := range slices.Chunk(batch, h.pieceSize) {
		sum, part := hashPiece(h.format, fileSize, offset, piece)
		copy(entries[offset/int64(h.pieceSize)*hashSize:], sum[:])
		offset, parts = offset+int64(len(piece)), append(parts, part)
	}
	if int64(len(batch)) == h.batchSize {
		h.batches.Put(&batch)
	}
	return parts
}
