package facts

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"

	"mete/internal/background"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/state"
)

// To drop a fact is always safe, and costs at most a fetch. This file drops those that add nothing, so that the log does not grow from sync to sync.

// keptWide is how many of the retractions that name no file are kept once they have been applied. They may still cover facts in the logs of older copies.
const keptWide = 64

// Compact follows the publishing of a job's copy. It keeps only the facts about that copy, and makes them Final.
// Any other facts go to the heirs, which are the logs of unfinished jobs whose files are still kept.
func (l *Log) Compact(j *job.Job, t Terms, read ReadFunc, heirs []*Log) error {
	if err := l.Sync(); err != nil {
		return err
	}
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	summary := l.summary
	l.mu.Unlock()
	if summary.Compacted {
		return nil
	}
	c := compaction{Log: l, judge: NewJudge(j, t, summary.Retractions), read: read, was: summary, heirs: heirs}
	tail, _, _ := disk.Stat(l.folder.FS, l.folder.Path(state.Facts))
	base, _, _ := disk.Stat(l.folder.FS, l.folder.Path(state.FactsBase))
	if c.large = tail.Size >= leastBase || BaseID(l.folder) != 0; tail.Size < base.Size/worthRewriting {
		if err := c.run(true); err != errStaleBase {
			return err
		}
	}
	return c.run(false)
}

// A log gets a base once it has leastBase bytes. The base is written anew when the rest of the log, or the facts in
// the base that are of no more use, have come to its size divided by worthRewriting.
const leastBase, worthRewriting = 64 << 10, 4

var errStaleBase = errors.New("the base must be written anew")

// A compaction is one call of Compact, whose caller holds syncing and writing.
type compaction struct {
	*Log
	judge   *Judge
	read    ReadFunc
	was     Summary
	heirs   []*Log
	large   bool
	reading sync.Mutex
}

// concluded is what is kept of some files.
type concluded struct {
	facts       []Fact
	retractions []Retraction
	err         error
}

func (c *compaction) readInTurn(file int, offset int64, buf []byte) error {
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.read(file, offset, buf)
}

// run concludes the facts of every file, or with keepBase only of those that have any outside the base.
func (c *compaction) run(keepBase bool) error {
	j := c.judge.job
	base, tail, find := NewIndexOf(j), NewIndexOf(j), dataset.NewIndex(j.Files).Finder()
	defer base.Close()
	defer tail.Close()
	var counted tally
	into := func(index *Index) func([]Fact) {
		return func(record []Fact) {
			for facts := range ByFile(record) {
				file, keeps := find(facts[0].File.Name)
				open, stays := false, keepBase && index == base
				if keeps {
					keeps, open = c.judge.keeps(file, facts[0])
				}
				switch {
				case !keeps:
					for _, heir := range c.heirs {
						_ = heir.Add(facts...) // its Sync tells
					}
					if stays {
						counted.dead++
					}
				case stays && !tail.Has(file):
					counted.kept, counted.open = counted.kept+1, counted.open || open
				default:
					index.Add(file, facts)
				}
			}
		}
	}
	_, err := ScanTail(c.folder, into(tail))
	if keepBase && c.sparesBase(tail) {
		counted = c.census.tally
	} else {
		found, unread := scan(c.folder, baseNames, into(base))
		counted.whole, err = found.Compacted, cmp.Or(err, unread)
	}
	for _, heir := range c.heirs {
		for _, r := range c.was.Retractions {
			heir.Retract(r)
		}
		err = cmp.Or(err, heir.Sync())
	}
	if err != nil {
		return err
	} else if keepBase && counted.stale() {
		return errStaleBase
	}
	return c.replace(base, tail, keepBase)
}

// mayBeOtherwiseNamed reports whether a fact may be about a file's very bytes, under the other kind of version. A seal's
// own versions and the vault's tell nothing of each other, and a later job may go by either again.
func (j *Judge) mayBeOtherwiseNamed(file int, f Fact) bool {
	is := j.job.Files.Ref(file)
	if is.Object != "" {
		return madeBySeal(f) && f.File.Size == is.Size && f.Why.Kind == Read
	}
	return j.seal != 0 && f.File.Object != "" && j.Related(file, f)
}

// draft returns an empty log that will take the place of two files.
func (c *compaction) draft(names [2]state.Name) (*Log, error) {
	next := &Log{folder: c.folder, names: [...]state.Name{names[0] + disk.TempSuffix, names[1] + disk.TempSuffix}, batches: map[batchKey]*batch{}}
	return next, c.folder.Remove(next.names[:]...)
}

// replace writes the files anew. A new base comes first, so that a crash leaves some facts twice, and loses none.
func (c *compaction) replace(base, tail *Index, keepBase bool) error {
	next, err := c.draft(logNames)
	bulk, drafts := next, []*Log{next}
	if c.large && !keepBase && err == nil {
		bulk, err = c.draft(baseNames)
		drafts = []*Log{bulk, next}
	}
	for _, d := range drafts {
		defer c.folder.Remove(d.names[:]...)
		defer d.Close()
	}
	if err != nil {
		return err
	}
	files := c.judge.job.Files
	names, wide := dataset.NewIndex(files), 0
	var kept []Retraction
	for _, r := range slices.Backward(c.was.Retractions) {
		if r.File == nil {
			wide++
		}
		if keepBase || r.File == nil && wide <= keptWide || r.File != nil && names.Has(r.File.Name) {
			kept = append(kept, r)
		}
	}
	for _, r := range slices.Backward(kept) {
		next.frames = append(next.frames, retractionFrame(r)...)
	}
	const run = 256 // files
	for done := range background.Ahead((files.Len()+run-1)/run, func(n int, done concluded) concluded {
		done = concluded{facts: done.facts[:0]}
		for file := n * run; file < min(n*run+run, files.Len()); file++ {
			older, err1 := base.Of(file)
			newer, err2 := tail.Of(file)
			if done.err = cmp.Or(done.err, err1, err2); len(older)+len(newer) > 0 {
				facts, more := c.judge.conclude(file, slices.Insert(newer, 0, older...), c.readInTurn, c.was.Clock)
				if facts = c.judge.Prune(file, facts); len(done.facts) == 0 && len(facts) > cap(done.facts) { // a large file's are not copied
					done.facts = facts
				} else {
					done.facts = append(done.facts, facts...)
				}
				done.retractions = append(done.retractions, more...)
			}
		}
		return done
	}) {
		for _, r := range done.retractions {
			next.Retract(r)
		}
		bulk.urgent = true // the second file must be whole, and durable
		if err = cmp.Or(err, done.err, bulk.Add(done.facts...)); err != nil {
			return err
		}
	}
	clock := max(c.was.Clock, next.summary.Clock)
	if clock > c.was.Clock && bulk != next && err == nil { // the old files may outlast a crash, and a retraction must then cover the new base
		frame := framer.Append(nil, binary.AppendUvarint([]byte{clockRecord}, uint64(clock)), nil)
		if err = c.write(0, frame); err == nil {
			err = disk.Fatal(c.files[0].Sync())
		}
	}
	for _, d := range drafts {
		d.urgent = true
		err = cmp.Or(err, d.Flush())
		d.mark(compactedRecord, clock)
		err = cmp.Or(err, d.Sync())
	}
	if err = cmp.Or(err, c.folder.CheckLock(), c.closeFiles()); err != nil {
		return err
	}
	for _, d := range drafts {
		for _, name := range d.names {
			err = cmp.Or(err, c.folder.FS.Rename(c.folder.Path(name), strings.TrimSuffix(c.folder.Path(name), disk.TempSuffix)))
		}
		if err = cmp.Or(err, disk.Fatal(c.folder.FS.SyncDir(c.folder.Dir))); err != nil {
			break
		}
	}
	c.mu.Lock()
	c.summary.Clock, c.summary.Retractions = max(c.summary.Clock, clock), append(c.summary.Retractions, next.summary.Retractions...)
	c.summary.Compacted = err == nil && len(c.frames)+len(c.batches) == 0
	c.mu.Unlock()
	return err
}

// conclude returns a file's facts as they stand once the job has published it, and retractions at a time for any that its bytes belie.
func (j *Judge) conclude(file int, facts []Fact, read ReadFunc, at int64) ([]Fact, []Retraction) {
	facts = slices.DeleteFunc(facts, func(f Fact) bool { return j.void(f) && j.void(j.finish(file, f)) })
	extents := j.unsure(file, facts)
	var last Fact
	for n, f := range facts {
		if f.File == last.File && f.Why == last.Why && len(j.wide)+len(j.byName) == 0 { // only a retraction tells one range from another
			facts[n].Why = facts[n-1].Why
		} else {
			last, facts[n] = f, j.finish(file, f)
		}
	}
	return j.displace(file, facts, extents, read, at)
}

// finish makes a fact Final if the job may have finished with it.
func (j *Judge) finish(file int, f Fact) Fact {
	if why := *f.Why; !why.Final && !why.Partial && j.Same(file, f) {
		d := j.doubts(file, f, same, checks{}, nil)
		why.Final = why.Kind == Summed || why.Kind == Sealed && why.Seal == j.seal || !j.void(f) && !d.failed && !d.disputed
		f.Why = &why
	}
	return f
}

// Derive returns what some facts, which all name the same bytes, say of a range of those that has another hash. whole has that range and hash.
func (j *Judge) Derive(whole Fact, named []Fact) []Fact {
	derived, isRead := derive(whole, named)
	if isRead {
		return derived
	}
	// Reads of several kinds may cover it between them. Together they are as weak as the weakest.
	reads := slices.DeleteFunc(slices.Clone(named), func(f Fact) bool { return f.Why.Kind != Read })
	partial, twice, final := false, true, true
	for _, f := range reads {
		partial, twice, final = partial || f.Why.Partial, twice && f.Why.Twice, final && f.Why.Final
	}
	for n, f := range reads {
		why := *f.Why
		why.Job, why.Listed, why.Partial, why.Twice, why.Final = 0, 0, partial, twice, final
		reads[n].Why = &why
	}
	joined, _ := derive(whole, reads)
	return append(derived, joined...)
}

// derive takes each kind of evidence by itself. It also reports whether one kind of Read covers the range.
func derive(whole Fact, named []Fact) (derived []Fact, isRead bool) {
	type class struct {
		file dataset.File
		why  Evidence
	}
	covered, oldest, done := map[class]Runs{}, map[class]int64{}, map[class]bool{}
	var classes []class
	for _, f := range named {
		c := class{*f.File, *f.Why}
		c.why.At = 0
		runs, seen := covered[c]
		if runs.Add(f.Off, f.End()); !seen {
			classes, oldest[c] = append(classes, c), f.Why.At
		}
		covered[c], oldest[c] = runs, min(oldest[c], f.Why.At)
		done[c] = done[c] || f.Hasher == whole.Hasher && f.Off == whole.Off && f.Len == whole.Len
	}
	for _, c := range classes {
		covers := covered[c].Cover(whole.Off, whole.End())
		if isRead = isRead || covers && c.why.Kind == Read; covers && !done[c] {
			c.why.At, c.why.Forgeable = oldest[c], c.why.Forgeable || whole.Hasher.Kind == job.XXH3
			whole.File, whole.Why = &c.file, &c.why
			derived = append(derived, whole)
		}
	}
	return derived, isRead
}
