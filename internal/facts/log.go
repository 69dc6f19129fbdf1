package facts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"sync"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/state"
)

// The log is two files with the same records, so that no one bad block or lost file loses any. A lost fact
// costs only a fetch, so the second file is synced only for a retraction, whose loss could give a wrong copy.
//
// A large log has a base too, which is another such pair. That holds only facts, and is never added to. So a sync that
// changes few files writes few facts, and the versions of an agent share the rest.
var logNames, baseNames = [2]state.Name{state.Facts, state.FactsCopy}, [2]state.Name{state.FactsBase, state.FactsBaseCopy}

var framer = state.NewFramer(dataset.Hash{'f', 'a', 'c', 't', 's', 1})

// flushBytes is how much Add keeps in memory.
const flushBytes = 256 << 10

// A Summary is what a log has besides its facts.
type Summary struct {
	Retractions []Retraction
	// Clock is no earlier than any fact, and later than every retraction.
	Clock int64
	// Compacted means that nothing has been added since Compact.
	Compacted bool
}

// Scan reads the log in a state folder, and changes nothing. It calls visit, unless that is nil, with some facts at a time.
// The slice is only lent. A fact may come more than once. A folder with no log has no facts.
func Scan(folder state.Folder, visit func([]Fact)) (Summary, error) {
	if visit != nil {
		if err := ScanBase(folder, visit); err != nil {
			return Summary{}, err
		}
	}
	return ScanTail(folder, visit)
}

// ScanBase is Scan for the base alone, and ScanTail for all the rest.
func ScanBase(folder state.Folder, visit func([]Fact)) error {
	_, err := scan(folder, baseNames, visit)
	return err
}

func ScanTail(folder state.Folder, visit func([]Fact)) (Summary, error) {
	return scan(folder, logNames, visit)
}

// BaseID identifies the base of a log, wherever it is linked. It is zero if there is none.
func BaseID(folder state.Folder) (id uint64) {
	for _, name := range baseNames {
		info, _, _ := disk.Stat(folder.FS, folder.Path(name))
		id = (id+uint64(info.Size))*0x9e3779b97f4a7c15 + info.ID
	}
	return id
}

// TakeBase gives a log that has no base that of another. The log must have the other's retractions and its clock.
func (l *Log) TakeBase(from state.Folder) error {
	l.mark(clockRecord, l.Now())
	if err := l.Sync(); err != nil {
		return err
	}
	for _, name := range baseNames {
		was, to := from.Path(name), l.folder.Path(name)
		if err := l.folder.FS.Link(was, to); err == nil || disk.Missing(err) {
			continue
		} else if err = disk.Replace(l.folder.FS, to, to+disk.TempSuffix, func(f disk.File) error { return disk.CopyInto(l.folder.FS, f, was) }); err != nil {
			return disk.Explain(err)
		}
	}
	return disk.Fatal(l.folder.FS.SyncDir(l.folder.Dir))
}

// mark adds a record that has only a time, and that both files get.
func (l *Log) mark(kind byte, at int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frames, l.urgent = framer.Append(l.frames, binary.AppendUvarint([]byte{kind}, uint64(at)), nil), true
}

// A decoder turns records into facts on several cores, and visits them in order.
type decoder struct {
	visit   func([]Fact)
	records [][]byte
}

func (d *decoder) add(record []byte) {
	if d.records = append(d.records, bytes.Clone(record)); len(d.records) == 256 {
		d.flush()
	}
}

func (d *decoder) flush() {
	for list := range background.Ahead(len(d.records), func(n int, spare []Fact) []Fact { return decodeFacts(spare[:0], d.records[n]) }) {
		d.visit(list)
	}
	d.records = d.records[:0]
}

func scan(folder state.Folder, names [2]state.Name, visit func([]Fact)) (s Summary, err error) {
	facts := decoder{visit: visit}
	defer facts.flush()
	var sizes [len(names)]int64
	for n, name := range names {
		info, _, err := disk.Stat(folder.FS, folder.Path(name))
		if sizes[n] = info.Size; err != nil {
			return s, err
		}
	}
	for _, name := range names {
		var intact int64
		_, err = framer.ScanFile(folder.FS, folder.Path(name), maxRecord, func(record []byte) {
			intact += framer.Size(record)
			at, _ := binary.Uvarint(record[1:])
			s.Compacted = record[0] == compactedRecord && name == names[0]
			if record[0] == retractionRecord {
				s.Retractions, at = appendRetraction(s.Retractions, decodeRetraction(record[1:])), at+1
			} else if record[0] == factsRecord && visit != nil {
				facts.add(record[1:])
			}
			s.Clock = max(s.Clock, int64(at))
		})
		if err != nil || intact == sizes[0] && intact == sizes[1] {
			break
		} else if intact >= max(sizes[0], sizes[1]) { // the copy is shorter, but may have a retraction that a lost tail has taken from the first
			visit = nil
		}
	}
	s.Compacted = s.Compacted && sizes[0] == sizes[1]
	return s, err
}

// A Log is open for adding to. The caller holds the output's lock. Its methods may be called concurrently.
type Log struct {
	folder state.Folder
	names  [len(logNames)]state.Name
	census *Census // see UseCensus

	syncing sync.Mutex // taken before writing, and held during a sync
	writing sync.Mutex // taken before mu
	files   [len(logNames)]logFile
	written []byte // the buffer of the last Flush, for the next to reuse

	mu      sync.Mutex // never held during I/O
	summary Summary
	batches map[batchKey]*batch
	latest  *batch // the one that was last added to, if that is still open
	frames  []byte // that have yet to be written
	urgent  bool   // they have a retraction
}

// A logFile is opened when it is first written, so that a finished copy can be served from a full disk.
type logFile struct {
	disk.File
	size     int64
	unsynced bool
	named    bool // its name is durable
}

type batchKey struct {
	why    Evidence
	hasher job.Hasher
}

// Open reads the log of a state folder, which must exist.
func Open(folder state.Folder) (*Log, error) {
	summary, err := Scan(folder, nil)
	return &Log{folder: folder, names: logNames, summary: summary, batches: map[batchKey]*batch{}}, err
}

// Folder returns the state folder that has the log.
func (l *Log) Folder() state.Folder { return l.folder }

// Now returns the At of evidence that is gained now.
func (l *Log) Now() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.summary.Clock
}

// Advance moves the clock up to that of another log, whose facts the retractions from now on are to cover too.
func (l *Log) Advance(clock int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.summary.Clock = max(l.summary.Clock, clock)
}

// Retractions returns all that the log has. The caller must not change them.
func (l *Log) Retractions() []Retraction {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.summary.Retractions
}

// Add keeps facts as of the next Sync. They need not wait for their bytes to be durable. It may write to the disk,
// and after an error the next Sync tries again.
func (l *Log) Add(facts ...Fact) error {
	l.mu.Lock()
	for _, f := range facts {
		b := l.latest
		if b == nil || b.last.Hasher != f.Hasher || b.last.Why != f.Why && *b.last.Why != *f.Why {
			key := batchKey{*f.Why, f.Hasher}
			if b = l.batches[key]; b == nil {
				b = newBatch(f.Why, f.Hasher)
				l.batches[key] = b
			}
			l.latest = b
		}
		if b.add(f); len(b.bytes) >= recordTarget {
			l.endBatch(batchKey{*f.Why, f.Hasher})
		}
		l.summary.Clock, l.summary.Compacted = max(l.summary.Clock, f.Why.At), false
	}
	full := len(l.frames) >= flushBytes
	l.mu.Unlock()
	if full {
		return l.Flush()
	}
	return nil
}

func (l *Log) endBatch(key batchKey) {
	l.frames = framer.Append(l.frames, l.batches[key].bytes, nil)
	delete(l.batches, key)
	l.latest = nil
}

// Retract keeps a retraction as of the next Sync, and moves the clock past it. It does not wait for the disk.
func (l *Log) Retract(r Retraction) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frames, l.urgent = append(l.frames, retractionFrame(r)...), true
	l.summary = Summary{Retractions: append(l.summary.Retractions, r), Clock: max(l.summary.Clock, r.At+1)}
}

// Flush writes what has been added, so that a kill does not lose it. It does not wait for a Sync that is under way.
func (l *Log) Flush() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	for key := range l.batches {
		l.endBatch(key)
	}
	frames, urgent := l.frames, l.urgent
	l.frames, l.urgent, l.written = l.written, false, nil
	l.mu.Unlock()
	if len(frames) == 0 {
		return nil
	}
	err := l.write(0, frames)
	if err == nil {
		if err = l.write(1, frames); !urgent && !errors.Is(err, disk.ErrBroken) {
			err = nil
		}
	}
	l.files[0].unsynced, l.files[1].unsynced = true, l.files[1].unsynced || urgent
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.frames, l.urgent = append(frames, l.frames...), l.urgent || urgent
	} else if len(frames) <= 2*flushBytes {
		l.written = frames[:0]
	}
	return disk.Explain(err)
}

func (l *Log) write(n int, frames []byte) error {
	f := &l.files[n]
	if f.File == nil {
		name := l.folder.Path(l.names[n]) // which lists a folder
		if err := disk.Unshare(l.folder.FS, name); err != nil {
			return err
		}
		file, err := l.folder.FS.OpenFile(name, os.O_RDWR|os.O_CREATE)
		if err != nil {
			return err
		} else if f.size, err = file.Size(); err != nil {
			return errors.Join(err, file.Close())
		}
		f.File = file
	}
	if _, err := f.WriteAt(frames, f.size); err != nil {
		return errors.Join(err, disk.Fatal(f.Truncate(f.size)))
	}
	f.size += int64(len(frames))
	return nil
}

// Sync makes durable all that has been added. It does no I/O if there is nothing.
func (l *Log) Sync() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	unwritten := l.Flush()
	for n := range l.files {
		l.writing.Lock()
		f := l.files[n]
		l.files[n].unsynced, l.files[n].named = false, f.named || f.File != nil && f.unsynced
		l.writing.Unlock()
		if f.File == nil || !f.unsynced {
			continue
		}
		err := f.Sync()
		if err == nil && !f.named {
			err = l.folder.FS.SyncDir(l.folder.Dir)
		}
		if err != nil {
			return disk.Fatal(err)
		}
	}
	return unwritten
}

// Close does not sync.
func (l *Log) Close() (err error) {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.closeFiles()
}

func (l *Log) closeFiles() (err error) {
	for n, f := range l.files {
		if l.files[n] = (logFile{}); f.File != nil {
			err = cmp.Or(err, f.Close())
		}
	}
	return err
}
