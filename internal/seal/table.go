package seal

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/runs"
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
	if h.table = make([]byte, h.layout.Pieces()*hashSize); s.Last == nil || s.Memo != nil {
		h.Sums = make([]digest.Sum, len(h.Files))
	}
	if s.Memo != nil {
		h.proven = make([]xxh3.Uint128, len(h.Files))
		defer func() { s.Memo.records, s.Memo.offsets = nil, nil }()
	}
	hasher, empty := newTableHasher(h.format, h.layout.PieceSize(), atOnce, h.tracker, func(t task) (io.ReadCloser, error) {
		file, err := open(*t.file)
		if err == nil {
			h.opened(t.index, file)
		}
		return file, err
	}), digest.SumOf(nil)
	recalled := h.recallAll()
	var run []task // small files of this machine's, which are not worth a goroutine each
	for i, f := range h.Files {
		t := task{index: i, file: &h.Files[i], entries: h.Pieces(i)}
		var known []byte
		if s.Last != nil {
			known = s.Last.hashesOf(Entry{f, s.Folder.modified(f)}, h.layout.PieceSize())
		}
		if h.Sums != nil && f.Mode.IsRegular() {
			if t.sum = &h.Sums[i]; !recalled[i] {
				*t.sum = empty
			}
		}
		if copy(t.entries, known); known != nil || f.Size == 0 {
			h.tracker.carry(i, f, t.entries) // fingerprints are not worth a read of the vault
			continue
		} else if recalled[i] && h.tracker.carry(i, f, t.entries) {
			if s.Spared != nil {
				s.Spared(f)
			}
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
	index   int
	file    *dataset.File
	entries []byte
	sum     *digest.Sum
}

// A tableHasher fills in a seal's table, from many files at once and on all cores.
type tableHasher struct {
	format    uint32
	pieceSize int
	batchSize int64
	open      func(task) (io.ReadCloser, error)
	tracker   *tracker
	overlap   int // each batch has room before it for so much of the one before

	files   *errgroup.Group
	failed  context.Context
	memory  *semaphore.Weighted // each open file holds room for one batch
	helpers chan struct{}       // each hashes a batch while its file reads on
	batches sync.Pool
}

func newTableHasher(format uint32, pieceSize, files int, tracker *tracker, open func(task) (io.ReadCloser, error)) *tableHasher {
	h := &tableHasher{format: format, pieceSize: pieceSize, batchSize: int64(max(batchBytes/pieceSize, 1) * pieceSize), open: open, tracker: tracker, memory: semaphore.NewWeighted(batchMemory)}
	if tracker != nil {
		h.overlap = tracker.overlap
	}
	h.files, h.failed = errgroup.WithContext(context.Background())
	h.files.SetLimit(files)
	h.helpers = make(chan struct{}, min(int64(runtime.GOMAXPROCS(0)), batchMemory/h.batchSize))
	h.batches.New = func() any { return new(make([]byte, h.overlap+int(h.batchSize))) }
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
				err = h.hashFile(t, &spare, func(digest.Part) bool { return true })
			} else {
				*t.sum = digest.Join(t.file.Size, func(yield func(digest.Part) bool) { err = h.hashFile(t, &spare, yield) })
			}
		}
		return err
	})
	return true
}

// hashFile yields the parts of the file's digest in order. It reads a last batch that is short into spare, which it may grow.
func (h *tableHasher) hashFile(t task, spare *[]byte, yield func(digest.Part) bool) error {
	f := *t.file
	file, err := h.open(t)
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
	var tail []byte // of the batch before
	for offset := int64(0); ; offset += h.batchSize {
		if err := h.failed.Err(); err != nil {
			return err
		}
		var batch []byte
		if left := f.Size - offset; left < h.batchSize {
			*spare = slices.Grow((*spare)[:0], h.overlap+int(left))
			batch = (*spare)[:h.overlap+int(left)]
		} else {
			batch = *h.batches.Get().(*[]byte)
		}
		copy(batch, tail)
		if _, err := io.ReadFull(file, batch[h.overlap:]); err == io.EOF || err == io.ErrUnexpectedEOF {
			return changed()
		} else if err != nil {
			return err
		}
		if offset+h.batchSize < f.Size {
			tail = append(tail[:0], batch[h.batchSize:]...)
			h.helpers <- struct{}{}
			parts := make(chan []digest.Part, 1)
			go func() {
				parts <- h.hashBatch(t, offset, batch)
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
		last := h.hashBatch(t, offset, batch)
		awaitAllBut(0)
		pass(last)
		return nil
	}
}

// hashBatch takes the bytes at an offset in a file, after h.overlap others.
func (h *tableHasher) hashBatch(t task, offset int64, batch []byte) (parts []digest.Part) {
	if overlap := int(min(offset, int64(h.overlap))); h.tracker.follows(t.index) {
		h.tracker.add(t.index, *t.file, runs.Window{Offset: offset - int64(overlap), Data: batch[h.overlap-overlap:], Overlap: overlap})
	}
	for piece := range slices.Chunk(batch[h.overlap:], h.pieceSize) {
		sum, part := hashPiece(h.format, t.file.Size, offset, piece)
		copy(t.entries[offset/int64(h.pieceSize)*hashSize:], sum[:])
		offset, parts = offset+int64(len(piece)), append(parts, part)
	}
	if int64(len(batch)-h.overlap) == h.batchSize {
		h.batches.Put(&batch)
	}
	return parts
}
