package facts

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/state"
)

// To drop a fact is always safe, and costs at most a fetch. This file drops those that add nothing, so that the log does not grow from sync to sync.

// keptWide is how many of the retractions that name no file are kept once they have been applied. They may still cover facts in the logs of older copies.
const keptWide = 64

// Prune returns a file's facts without those that are void, and those whose bytes have a later or handier fact of the same strength.
func (j *Judge) Prune(file int, facts []Fact) (kept []Fact) {
	if facts = slices.DeleteFunc(facts, j.void); len(facts) < 2 {
		return facts
	}
	type class struct {
		file dataset.File
		why  Evidence
	}
	type extent struct {
		off, len int64
		hasher   job.Hasher
	}
	proved := map[extent]dataset.Hash{}
	for _, f := range facts {
		if (f.Why.Kind == Sealed || f.Why.Kind == Summed) && j.Same(file, f) {
			proved[extent{f.Off, f.Len, f.Hasher}] = f.Hash
		}
	}
	handiness := func(f Fact) (n int) {
		for _, good := range []bool{j.Unchallenged(f), !f.Why.Partial, f.Why.Twice, IsRoot(j.job, file, f)} {
			if n *= 2; good {
				n++
			}
		}
		return n
	}
	slices.Reverse(facts)
	slices.SortStableFunc(facts, func(a, b Fact) int { return handiness(b) - handiness(a) })
	covered := map[class]Runs{}
	for _, f := range facts {
		if hash, ok := proved[extent{f.Off, f.Len, f.Hasher}]; ok && hash != f.Hash && f.Why.Guessed {
			continue
		}
		c := class{*f.File, *f.Why}
		c.file.ModTime, c.why.At, c.why.Job, c.why.Seal, c.why.Origin = 0, 0, 0, 0, Origin{}
		c.why.Partial, c.why.Twice, c.why.Final = false, false, false
		if runs := covered[c]; !runs.Cover(f.Off, f.End()) {
			runs.Add(f.Off, f.End())
			covered[c], kept = runs, append(kept, f)
		}
	}
	slices.Reverse(kept)
	return kept
}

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
	judge, index, find := NewJudge(j, t, summary.Retractions), NewIndex(len(j.Files)), dataset.NewIndex(j.Files).Finder()
	defer index.Close()
	_, err := Scan(l.folder, func(record []Fact) {
		for facts := range ByFile(record) {
			file, ok := find(facts[0].File.Name)
			if ok && (judge.Same(file, facts[0]) || judge.mayBeOtherwiseNamed(file, facts[0])) {
				index.Add(file, facts)
				continue
			}
			for _, heir := range heirs {
				_ = heir.Add(facts...) // its Sync tells
			}
		}
	})
	for _, heir := range heirs {
		for _, r := range summary.Retractions {
			heir.Retract(r)
		}
		err = cmp.Or(err, heir.Sync())
	}
	if err != nil {
		return err
	}
	return l.replace(judge, index, read, summary)
}

// mayBeOtherwiseNamed reports whether a fact may be about a file's very bytes, under the other kind of version. A seal's
// own versions and the vault's tell nothing of each other, and a later job may go by either again.
func (j *Judge) mayBeOtherwiseNamed(file int, f Fact) bool {
	is := &j.job.Files[file]
	if is.Object != "" {
		return madeBySeal(f) && f.File.Size == is.Size && f.Why.Kind == Read
	}
	return j.seal != 0 && f.File.Object != "" && j.Related(file, f)
}

// replace writes both files anew. The caller holds syncing and writing.
func (l *Log) replace(judge *Judge, index *Index, read ReadFunc, was Summary) error {
	next := &Log{folder: l.folder, names: [...]state.Name{state.Facts + disk.TempSuffix, state.FactsCopy + disk.TempSuffix}, batches: map[batchKey]*batch{}}
	defer l.folder.Remove(next.names[:]...)
	defer next.Close()
	err := l.folder.Remove(next.names[:]...)
	names, wide := dataset.NewIndex(judge.job.Files), 0
	for _, r := range slices.Backward(was.Retractions) {
		if r.File == nil {
			wide++
		}
		if r.File == nil && wide <= keptWide || r.File != nil && names.Has(r.File.Name) {
			next.frames = append(retractionFrame(r), next.frames...)
		}
	}
	for file := 0; file < len(judge.job.Files) && err == nil; file++ {
		var facts []Fact
		if facts, err = index.Of(file); err == nil {
			facts, more := judge.conclude(file, facts, read, was.Clock)
			for _, r := range more {
				next.Retract(r)
			}
			err = next.Add(judge.Prune(file, facts)...)
		}
		next.urgent = true // the second file must be whole, and durable
	}
	if err == nil {
		err = next.Flush()
	}
	next.frames, next.urgent = framer.Append(nil, binary.AppendUvarint([]byte{compactedRecord}, uint64(max(was.Clock, next.summary.Clock))), nil), true
	if err = cmp.Or(err, next.Sync(), l.folder.CheckLock(), l.closeFiles()); err != nil {
		return err
	}
	for n, name := range next.names {
		err = errors.Join(err, l.folder.FS.Rename(l.folder.Path(name), l.folder.Path(l.names[n])))
	}
	l.mu.Lock()
	l.summary.Clock, l.summary.Retractions = max(l.summary.Clock, next.summary.Clock), append(l.summary.Retractions, next.summary.Retractions...)
	l.summary.Compacted = err == nil && len(l.frames)+len(l.batches) == 0
	l.mu.Unlock()
	return cmp.Or(err, disk.Fatal(l.folder.FS.SyncDir(l.folder.Dir)))
}

// conclude returns a file's facts as they stand once the job has published it, and retractions at a time for any that its bytes belie.
func (j *Judge) conclude(file int, facts []Fact, read ReadFunc, at int64) ([]Fact, []Retraction) {
	facts = slices.DeleteFunc(facts, func(f Fact) bool { return j.void(f) && j.void(j.finish(file, f)) })
	extents := j.unsure(file, facts)
	for n, f := range facts {
		facts[n] = j.finish(file, f)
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
