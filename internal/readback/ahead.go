package readback

import (
	"context"
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/tripwire"
)

// A job of many small files spends seconds on its import, and then lacks a file or two of nearly every pack until its download ends.
// The disk is idle meanwhile. So the pass begins before the job does, with the files of the last copy that the job will have by hard links.
//
// This read-ahead knows nothing of the job. It stamps each file, reads it from the disk itself, and hashes it. Such a read stands for a file of the job if:
//
//  1. The file has that very stamp, change time included, once the job's own wire has been laid on it.
//     A link that the job has yet to make would move that time, so such a file must have the same tripwire.Mark instead.
//  2. The pass has gone on unbroken since, and has read nothing again; see age.go.
//  3. The hashes prove the piece; see gate.go.

const (
	aheadFiles, aheadBytes = 128, 256 << 10 // a batch ends at either
	aheadReaders           = 4
	// filePace is about what a job spends on each file before its download ends. One reader is always at work, and more join only
	// to keep up with this. On a fast disk they would take the processors from the import, and end so early that their reads would lapse.
	filePace = 30 * time.Microsecond
)

// LeastAhead is the fewest files that are worth reading ahead. Fewer would take less time than the rest that may follow. Only tests change it.
var LeastAhead = int(longestRest / filePace)

// A FileHash hashes a file that is one extent. It returns what Config.Hash would for a piece of that file alone.
type FileHash func(data []byte) (dataset.Hash, digest.Part)

// An ahead is one read-ahead.
type ahead struct {
	fsys   disk.FS
	folder string
	hash   FileHash
	seed   uint64 // of its keys
	clock  *clock
	spool  spool
	marks  tripwire.Marks

	stop    context.CancelFunc
	ended   chan struct{}
	closing sync.Once

	mu    sync.Mutex
	work  speed  // of its readers
	began moment // when the first of them did, or never

	batches []*batch // in order of name; they may be used once ended is closed
}

// A batch is some files that are read together. Its record has an entry for each that was read: a key, a part of the digest, and a root unless that is the same.
type batch struct {
	first  string // the name of its first file, copied so as to keep no page of names alive
	at     moment // just before its stamps were taken
	marked bool   // some of its files have marks
	record place
}

const keyBytes, sumBytes = 8, len(digest.Sum{})

// ReadAhead begins the next job's pass, in the background, unless one in the same folder is still reading. files is given the size of the largest
// file that is of use, and yields the names and sizes of those in a folder, in order, with whether the job's link to each is there already.
// Nothing is read under Fresh, or unless this History has seen a copy published.
//
// end must follow, whether or not there is such a job. It discards the read-ahead, unless a job or a later call has taken that over.
func (h *History) ReadAhead(fsys disk.FS, folder string, files func(largest int64) iter.Seq2[dataset.File, bool]) (end func()) {
	a := h.takeAhead()
	if !a.readsIn(folder) {
		a.close()
		a = nil
	}
	h.mu.Lock()
	older := h.ahead // of a call that has overlapped this one
	if a == nil && h.Fresh == 0 && h.hashFile != nil {
		a = h.beginAhead(fsys, folder, files)
	}
	h.ahead = a
	h.aheadCalls++
	call := h.aheadCalls
	h.mu.Unlock()
	older.close()
	return func() {
		var mine *ahead
		if h.mu.Lock(); call == h.aheadCalls {
			mine, h.ahead = h.ahead, nil
		}
		h.mu.Unlock()
		mine.close()
	}
}

// beginAhead starts the readers. The caller holds mu.
func (h *History) beginAhead(fsys disk.FS, folder string, files func(largest int64) iter.Seq2[dataset.File, bool]) *ahead {
	ctx, stop := context.WithCancel(context.Background())
	a := &ahead{fsys: fsys, folder: folder, hash: h.hashFile, seed: rand.Uint64(), clock: &h.clock, spool: spool{folder: h.scratch}, began: never, stop: stop, ended: make(chan struct{})}
	go func(largest int64) {
		defer close(a.ended)
		a.run(ctx, files(largest))
	}(h.pieceSize)
	return a
}

// readsIn reports whether a read-ahead is under way in a folder, and has not lapsed.
func (a *ahead) readsIn(folder string) bool {
	if a == nil || a.folder != folder {
		return false
	}
	select {
	case <-a.ended:
		return false
	default:
		return a.rested() < longestRest
	}
}

func (h *History) takeAhead() (a *ahead) {
	h.mu.Lock()
	defer h.mu.Unlock()
	a, h.ahead = h.ahead, nil
	return a
}

func (a *ahead) halt() {
	a.stop()
	<-a.ended
}

func (a *ahead) close() {
	if a == nil {
		return
	}
	a.closing.Do(func() {
		a.halt()
		a.spool.close()
		a.marks.Keep(func(tripwire.Mark) bool { return false })
		a.spool, a.marks, a.batches = spool{}, tripwire.Marks{}, nil
	})
}

// A wanted file is one that a read-ahead has been asked for.
type wanted struct {
	name   string
	size   int64
	linked bool
}

// inBatches groups files, and yields each group with its bytes.
func inBatches(files iter.Seq2[dataset.File, bool]) iter.Seq2[[]wanted, int] {
	return func(yield func([]wanted, int) bool) {
		var group []wanted
		bytes := 0
		for f, linked := range files {
			if group, bytes = append(group, wanted{f.Name, f.Size, linked}), bytes+int(f.Size); len(group) == aheadFiles || bytes >= aheadBytes {
				if !yield(group, bytes) {
					return
				}
				group, bytes = nil, 0
			}
		}
		if group != nil {
			yield(group, bytes)
		}
	}
}

func (a *ahead) run(ctx context.Context, files iter.Seq2[dataset.File, bool]) {
	var idle [][]byte // the buffers of the readers that are not at work
	readers, returned, due := 0, make(chan []byte, aheadReaders), time.Now()
	for group, bytes := range inBatches(files) {
		for readers > 0 && (readers == aheadReaders || time.Now().Before(due)) {
			var behind <-chan time.Time
			if readers < aheadReaders {
				behind = time.After(time.Until(due))
			}
			select {
			case buf := <-returned:
				idle, readers = append(idle, buf), readers-1
			case <-behind:
			}
		}
		if ctx.Err() != nil {
			break
		}
		var buf []byte
		if last := len(idle) - 1; last >= 0 {
			buf, idle = idle[last], idle[:last]
		}
		buf = slices.Grow(buf[:0], bytes)[:bytes]
		b := &batch{first: strings.Clone(group[0].name), at: a.noteReader(1), marked: slices.ContainsFunc(group, func(f wanted) bool { return !f.linked })}
		a.batches, readers, due = append(a.batches, b), readers+1, time.Now().Add(time.Duration(len(group))*filePace)
		go func() {
			b.record = a.spool.put(a.read(group, buf))
			a.noteReader(-1)
			returned <- buf
		}()
	}
	for range readers {
		<-returned
	}
}

func (a *ahead) noteReader(change int) moment {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.clock.now()
	if a.work.note(now, change, 0); a.began == never {
		a.began = now
	}
	return now
}

// rested returns for how long no reader has been at work since the first began. If none has, that is for ever.
func (a *ahead) rested() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.clock.now()
	a.work.note(now, 0, 0)
	return now - a.began - a.work.busy
}

// read returns the record of some files. It leaves out any that it cannot read, or whose pages a program may hold in the cache.
func (a *ahead) read(files []wanted, buf []byte) (record []byte) {
	fsys, release := disk.Keeping(a.fsys)
	defer release()
	reads, keys := make([]disk.BatchRead, len(files)), make([]uint64, len(files))
	for n, f := range files {
		path, mark := disk.Join(a.folder, f.name), tripwire.Mark(0)
		if !f.linked {
			if mark = a.marks.Of(path, false); mark == 0 {
				continue
			}
		}
		info, exists, _ := disk.StatIn(fsys, a.folder, f.name)
		if exists && info.Type == 0 && info.Size == f.size && !(disk.MayBePinned(fsys, info) && fsys.Pinned(path)) {
			reads[n], keys[n], buf = disk.BatchRead{Name: path, Into: buf[:f.size]}, a.key(tripwire.StampFrom(info), mark), buf[f.size:]
		}
	}
	disk.ReadBatch(fsys, reads)
	for n, r := range reads {
		if r.Name != "" && !r.Done {
			data, err := disk.ReadStored(fsys, r.Name, 0, len(r.Into), disk.StoredBuffer(len(r.Into)))
			r.Into, r.Done = data, err == nil
		}
		if r.Done {
			record = a.appendEntry(record, keys[n], r.Into)
		}
	}
	return record
}

// key is the same at two moments only if nobody has written to the file in between. A mark, unless it is zero, takes the place of the change time.
func (a *ahead) key(stamp tripwire.Stamp, mark tripwire.Mark) uint64 {
	var fields [fileBytes]byte
	if mark != 0 {
		stamp.Changed = 0
	}
	return xxh3.HashSeed(appendStamp(fields[:0], stamp), a.seed+uint64(mark))
}

func (a *ahead) appendEntry(record []byte, key uint64, data []byte) []byte {
	root, part := a.hash(data)
	if part == nil {
		part = digest.PartOf(int64(len(data)), 0, data)
	}
	record = append(binary.LittleEndian.AppendUint64(record, key), part...)
	if root == dataset.Hash(part) {
		return append(record, 0)
	}
	return append(append(record, byte(len(root))), root[:]...)
}

// nextEntry splits the first entry off a record.
func nextEntry(record []byte) (key uint64, v voucher, rest []byte) {
	const head = keyBytes + sumBytes + 1
	v.part, rest = record[keyBytes:head-1], record[head+int(record[head-1]):]
	v.root = dataset.Hash(v.part)
	copy(v.root[:], record[head:len(record)-len(rest)])
	return binary.LittleEndian.Uint64(record), v, rest
}

// An aheadFinder looks files up in a read-ahead that has ended. It is quickest in order of name.
type aheadFinder struct {
	*ahead
	batch  *batch
	record []byte // of that
	rest   []byte // of the record, after the last entry that was found
}

// vouch returns the read of a file that has just had this stamp, and lies at a path.
func (f *aheadFinder) vouch(name string, stamp tripwire.Stamp, path func() string) (v voucher, ok bool) {
	nth := sort.Search(len(f.batches), func(n int) bool { return f.batches[n].first > name }) - 1
	if nth < 0 {
		return v, false
	} else if b := f.batches[nth]; b != f.batch {
		if f.record, ok = f.spool.get(b.record, nil); !ok {
			f.record = nil
		}
		f.batch, f.rest = b, f.record
	}
	if v, ok = f.find(f.key(stamp, 0)); !ok && f.batch.marked {
		return f.find(f.key(stamp, f.marks.Of(path(), false)))
	}
	return v, ok
}

func (f *aheadFinder) find(want uint64) (v voucher, ok bool) {
	for rest := f.rest; len(rest) > 0; {
		var key uint64
		if key, v, rest = nextEntry(rest); key == want {
			f.rest, v.at = rest, f.batch.at
			return v, true
		}
	}
	return voucher{}, false
}

// adoptAhead makes the History's read-ahead the beginning of this checker's first pass, unless it has lapsed. It is part of Recall.
func (c *Checker) adoptAhead() {
	if a := c.History.takeAhead(); a == nil || a.rested() >= longestRest {
		a.close()
	} else {
		c.resume()
		c.ahead, c.keptIn, c.aheadIn = a, c.passes, c.passes
	}
}

// HaltAhead has any read-ahead stop soon. What it has read still counts.
func (c *Checker) HaltAhead() {
	if c.ahead != nil {
		c.ahead.stop()
	}
}

// awaitAhead leaves the disk to the read-ahead, until that or the download ends.
func (c *Checker) awaitAhead(d Download) {
	for c.ahead != nil {
		select {
		case <-c.ahead.ended:
			return
		default:
			if !d.Pause(shortPause / 4) {
				return
			}
		}
	}
}

// endAhead comes before any reading of whole pieces.
func (c *Checker) endAhead() {
	c.endingAhead.Do(func() {
		if c.ahead == nil {
			return
		}
		c.ahead.halt()
		c.mu.Lock()
		if c.rested += c.ahead.rested(); c.rested >= longestRest {
			c.aheadIn = 0
		}
		c.mu.Unlock()
		c.rest()
	})
}

// unitsReadAhead guesses how many of the first units the read-ahead has reached, which must have ended. Those cost the processor and
// a small request for each changed file, and the rest cost the disk's bandwidth. So a pass that takes both kinds together ends sooner.
func (c *Checker) unitsReadAhead() int {
	if c.ahead == nil || len(c.ahead.batches) == 0 {
		return 0
	}
	reached := c.ahead.batches[len(c.ahead.batches)-1].first
	return sort.Search(len(c.units), func(i int) bool {
		return c.Layout.Files.At(c.Layout.Piece(int(c.units[i].first)).File).Name > reached
	})
}

// readAhead returns a way to look up the read-ahead's checks of a claimed piece, or nil if none may count. stamps are those of the piece's files.
func (c *Checker) readAhead(was piece, stamps []tripwire.Stamp) func(nth int, e dataset.Extent) (voucher, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if stamps == nil || c.aheadIn == 0 || c.aheadIn != was.pass {
		return nil
	}
	finder := &aheadFinder{ahead: c.ahead}
	return func(nth int, e dataset.Extent) (voucher, bool) {
		f := c.Layout.Files.At(e.File)
		if int64(e.Size) != f.Size || stamps[nth].Size != f.Size {
			return voucher{}, false
		}
		return finder.vouch(f.Name, stamps[nth], func() string { return c.Disk.Path(e.File) })
	}
}
