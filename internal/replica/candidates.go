package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"sort"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

// This file finds the bytes that the facts about one file name, and has the judge give each chunk its verdict.

// A fileImport is one of the job's files, with all that is known of it.
type fileImport struct {
	*importer
	file       int
	is         *dataset.File
	first, end int          // its pieces
	facts      []facts.Fact // in order of offset
	longest    int64        // of their ranges
	versions   []string     // that they are about, the oldest first

	replaces bool // the seal may want the bytes of another version of the file somewhere, so those must not be written over

	former *string // see formerVersion

	candidates []*candidate // nil until they have been looked for
	adopted    *candidate
	target     uint64 // the inode that the job's store has for the file, if any
}

// A candidate is a file on this disk that may have some of the bytes.
type candidate struct {
	*place
	name  string
	info  disk.Info
	file  *store.SavedFile // nil if there are only loose bytes
	loose []depot.Loose    // which lie over the file's

	summed *facts.Fact        // if not nil, the whole file has just matched a checksum, and this says so of no range
	failed []facts.Retraction // the checksums that it, or a newer candidate, has just failed
	spoilt bool               // it failed that with no doubt to blame, or is an older part of what did
	wary   bool               // it has failed the job's checksum, so only what is beyond doubt is taken
}

func (c *candidate) path() string { return disk.Join(c.root, c.name) }

// ReadAt puts zeros in place of what is lost. Its only error is an outage.
func (c *candidate) ReadAt(buf []byte, offset int64) (int, error) {
	if clear(buf); c.file != nil {
		if err := c.file.ReadAround(buf, offset, func(_, _ int64) {}); err != nil {
			return 0, err
		}
	}
	for _, run := range c.loose {
		if at := run.Offset - offset; at < int64(len(buf)) && at+int64(len(run.Data)) > 0 {
			copy(buf[max(at, 0):], run.Data[max(-at, 0):])
		}
	}
	return len(buf), nil
}

// newFileImport gathers a file's facts. Those that the job's own log lacks are added to it.
func (h *importer) newFileImport(file int) (*fileImport, error) {
	b := &fileImport{importer: h, file: file, is: h.job.Files.Ref(file)}
	b.first, b.end = h.job.Layout.FilePieces(file)
	foreign, err1 := h.known.foreign.Of(file)
	own, err2 := h.known.own.Of(file)
	if err := cmp.Or(err1, err2); err != nil {
		return nil, err
	}
	all := slices.Concat(foreign, own)
	foreign = append(foreign, b.restateAll(all)...)
	b.replaces = slices.ContainsFunc(all, func(f facts.Fact) bool {
		return f.File.Name == b.is.Name && !f.Why.Partial && h.known.judge.Replaced(file, f)
	})
	superseded, overtaken := h.superseded(file, all), h.known.judge.Overtaken(file, all)
	unrelated := func(f facts.Fact) bool {
		return !h.known.judge.Related(file, f) || superseded(f) || overtaken(f) || h.known.stale.Has(file) && !h.known.judge.Same(file, f)
	}
	foreign, own = slices.DeleteFunc(foreign, unrelated), slices.DeleteFunc(own, unrelated)
	all = append(append(all[:0], foreign...), own...)
	age := func(f facts.Fact) int64 { // what is known under a former name is older than all the rest
		if f.File.Name != b.is.Name {
			return f.Why.At - math.MaxInt64
		}
		return f.Why.At
	}
	slices.SortStableFunc(all, func(f, g facts.Fact) int { return cmp.Compare(age(f), age(g)) }) // the records of one write are in no order
	for _, f := range all {
		if !slices.Contains(b.versions, f.File.Version) && !f.Why.Guessed {
			b.versions = append(b.versions, f.File.Version)
		}
		if f.Why.Kind == facts.Read && !h.known.judge.Same(file, f) {
			foreign = append(foreign, facts.Restated(h.job, file, f))
		}
	}
	// The direct rule has no use for what another peer gave, and would write a guess from an older version over it.
	b.replaces = b.replaces || h.job.Rule == job.Direct && len(h.job.SealPages) > 0 && len(b.versions) > 1
	b.facts = own
	err := b.note(h.known.judge.Prune(file, foreign))
	slices.SortStableFunc(b.facts, func(f, g facts.Fact) int { return cmp.Compare(f.Off, g.Off) })
	for _, f := range b.facts {
		b.longest = max(b.longest, f.Len)
	}
	return b, err
}

// note adds some facts to the file's, and to the job's log, unless it has them.
func (b *fileImport) note(more []facts.Fact) error {
	if len(b.facts) > 0 && len(more) > 0 {
		type value struct {
			file dataset.File
			off  int64
			hash dataset.Hash
			why  facts.Evidence
		}
		has := make(map[value]bool, len(b.facts))
		for _, f := range b.facts {
			has[value{*f.File, f.Off, f.Hash, *f.Why}] = true
		}
		more = slices.DeleteFunc(more, func(f facts.Fact) bool { return has[value{*f.File, f.Off, f.Hash, *f.Why}] })
	}
	b.facts = append(b.facts, more...)
	return b.record(more...)
}

// record adds facts to the job's log, unless a copy is only being judged.
func (h *importer) record(more ...facts.Fact) error {
	if h.log == nil || len(more) == 0 {
		return nil
	}
	return h.log.Add(more...)
}

func (b *fileImport) close() {
	for _, c := range b.candidates {
		if c.file != nil {
			c.file.Close()
		}
	}
}

func (b *fileImport) judge(named []facts.Fact, failed []facts.Retraction) facts.Verdict {
	return b.known.judge.Judge(b.file, named, failed...)
}

// around returns the first of the facts that may overlap a range, and the end of them.
func (b *fileImport) around(from, to int64) (first, end int) {
	first = sort.Search(len(b.facts), func(n int) bool { return b.facts[n].Off+b.longest > from })
	return first, sort.Search(len(b.facts), func(n int) bool { return b.facts[n].Off >= to })
}

// rootFacts returns the facts whose hashes are roots that the job could have for an extent.
func (b *fileImport) rootFacts(e dataset.Extent) (found []facts.Fact) {
	first, end := b.around(e.Offset, e.Offset+1)
	for _, f := range b.facts[first:end] {
		if f.Off == e.Offset && facts.IsRoot(b.job, b.file, f) {
			found = append(found, f)
		}
	}
	return found
}

// needsSum reports whether the job has a checksum for the file that some bytes have yet to be tried by.
func (b *fileImport) needsSum(v facts.Verdict) bool {
	want := b.is.Checksum
	if !want.Known() || v.Summed || len(b.job.SealPages) > 0 {
		return false
	} else if !want.Presumed() {
		return true
	}
	// Only its reader tries the presumed checksum of a file of one piece, and a file that is saved already has no reader.
	return b.job.LeftToReader(b.file) && !slices.ContainsFunc(b.facts, func(f facts.Fact) bool {
		return f.File.Checksum == want && f.Len == b.is.Size && !f.Why.Partial && (f.Why.Final || !f.Why.Guarded)
	})
}

// newestCandidate returns the file of the newest place, if that is on record as the very file and has no checksum to pass.
// Unless it turns out to be wanting, no other place need be looked at.
func (b *fileImport) newestCandidate(fsys disk.FS) *candidate {
	if len(b.places) == 0 || !b.places[0].record().listed.Has(b.file) || b.untriedSum().File != nil {
		return nil
	}
	c, there := &candidate{place: b.places[0], name: b.is.Name}, false
	if c.info, there, _ = disk.StatIn(fsys, c.root, c.name); !there || !store.OwnToRead(c.info) || c.info.Type != 0 || !b.isListed(c) {
		return nil
	}
	return c
}

// findCandidates looks in each place, under each name that the file has had.
func (b *fileImport) findCandidates(ctx context.Context, fsys disk.FS) error {
	if b.candidates != nil {
		return nil
	}
	b.candidates = []*candidate{}
	names := []string{b.is.Name}
	for _, f := range b.facts {
		if !slices.Contains(names, f.File.Name) {
			names = append(names, f.File.Name)
		}
	}
	for _, p := range b.places {
		for _, name := range names {
			if err := b.addCandidate(fsys, p, name); err != nil {
				return err
			} else if loose := p.loose[name]; len(loose) > 0 {
				c := &candidate{place: p, name: name, loose: loose}
				if info, there, _ := present(c.path()); there { // a fact may name both its bytes and loose ones
					c.file, _ = store.OpenSavedLater(b.out, c.path(), info)
				}
				b.candidates = append(b.candidates, c)
			}
		}
	}
	return b.trySums(ctx)
}

func (b *fileImport) addCandidate(fsys disk.FS, p *place, name string) (err error) {
	c, there := &candidate{place: p, name: name}, false
	if c.info, there, err = presentIn(fsys, c.path()); there {
		twin := slices.IndexFunc(b.candidates, func(other *candidate) bool { return other.info.ID == c.info.ID })
		if twin >= 0 {
			if other := b.candidates[twin]; b.isListed(c) && !b.isListed(other) {
				other.place, other.name = p, name
			}
			return nil
		} else if c.file, err = store.OpenSavedLater(b.out, c.path(), c.info); err == nil {
			b.candidates = append(b.candidates, c)
		}
	}
	if p.Published() && errors.Is(err, fs.ErrPermission) { // that does not pass by itself, as other errors may
		b.mu.Lock()
		defer b.mu.Unlock()
		b.denied = append(b.denied, c.path())
		return nil
	}
	return err
}

// isListed reports whether a candidate is published, and its record says that it is the very file.
func (b *fileImport) isListed(c *candidate) bool {
	r := c.record()
	return r.listed.Has(b.file) && c.name == cmp.Or(r.moved[b.file], b.is.Name) && c.info.Size == b.is.Size
}

// trySums holds each candidate that may be whole to the job's checksum, or else to one that an unfinished job was waiting for.
func (b *fileImport) trySums(ctx context.Context) error {
	summed := b.untriedSum()
	key := summed.File
	var failed []facts.Retraction
	tried := false
	for n, c := range b.candidates {
		mayBeWhole := c.info.Size == b.is.Size || c.loose != nil && !tried // or else the job would try it, and forget its reads if the hash is wrong
		if c.failed = failed; key == nil || c.spoilt || !mayBeWhole || b.hasSummedRoots(c, key) {
			continue
		}
		whole, clean, err := b.isWhole(ctx, c)
		if err != nil {
			return err
		} else if !whole {
			continue
		}
		tried = true
		match, proof, err := b.matches(c, key)
		if match && proof {
			c.summed = &summed
		}
		if match || err != nil {
			return err
		} else if key.Checksum != b.is.Checksum { // that checksum may be wrong, so each fact's own doubts decide
			why := facts.SumFailed
			if key.Checksum.Trusted() {
				why = facts.HashFailed
			}
			failed = append(failed, facts.Retraction{Why: why, At: b.common.At, File: key})
			c.failed = failed
		} else if c.wary = true; clean { // older jobs' parts of it would fail again
			for _, older := range b.candidates[n:] {
				whole, _, _ := b.isWhole(ctx, older)
				older.spoilt = older == c || older.loose != nil || !whole
			}
		}
	}
	return nil
}

// untriedSum returns what a match would show, for the checksum that is worth a pass over a whole candidate. It has no File if there is none.
func (b *fileImport) untriedSum() (summed facts.Fact) {
	if len(b.job.SealPages) > 0 {
		return summed
	}
	var (
		covered facts.Runs
		latest  int64 // an earlier checksum may have failed, and been corrected
	)
	for _, f := range b.facts {
		covered.Add(f.Off, f.End())
		if sum := f.File.Checksum; f.Why.At >= latest && !facts.IsRestated(f) && b.known.judge.Same(b.file, f) && sum.Known() && !sum.Presumed() &&
			(!f.Why.Final || f.Why.Forgeable && sum.Trusted() && facts.Signs(b.job)) {
			summed, latest = facts.Fact{File: f.File, Why: b.evidence(facts.Summed)}, f.Why.At
			summed.Why.Origin, summed.Why.Mirrored = f.Why.Origin, f.Why.Mirrored
		}
	}
	switch {
	case !covered.Cover(0, b.is.Size):
		return facts.Fact{}
	case b.needsSum(facts.Verdict{}):
		return facts.Fact{File: facts.Key(*b.is), Why: b.evidence(facts.Summed)}
	}
	return summed
}

// hasSummedRoots reports whether a finished copy's file is on record as having matched a checksum, in a way that the job believes.
func (b *fileImport) hasSummedRoots(c *candidate, key *dataset.File) bool {
	var summed facts.Runs
	for _, f := range b.facts {
		if f.Why.Kind == facts.Summed && f.Why.Final && f.File.Checksum == key.Checksum && !facts.Doubts(b.job, f.Why) {
			summed.Add(f.Off, f.End())
		}
	}
	return b.isListed(c) && summed.Cover(0, b.is.Size)
}

// isWhole reports whether facts name every byte of a candidate, and whether the job would settle them all with no doubt.
func (b *fileImport) isWhole(ctx context.Context, c *candidate) (whole, clean bool, err error) {
	whole, clean = true, true
	for first := b.first; first < b.end && whole && ctx.Err() == nil; first += b.spanPieces() {
		s := b.newSpan(first, min(first+b.spanPieces(), b.end))
		for piece := s.first; piece < s.end && whole; piece++ {
			chunks, _, err := s.examine(c, b.job.Layout.Extent(b.file, piece))
			if err != nil {
				return false, false, err
			}
			for _, chunk := range chunks {
				whole, clean = whole && chunk.named, clean && chunk.Standing == facts.Settled && !chunk.Guess
			}
		}
	}
	return whole, clean, ctx.Err()
}

// matches tries a checksum on a candidate. If that was only presumed from an ETag, the vault has the last word, and it may have none to prove anything by.
func (b *fileImport) matches(c *candidate, key *dataset.File) (match, proof bool, err error) {
	try := func(sum dataset.Checksum) (bool, error) {
		return checksum.Matches(sum, io.NewSectionReader(c, 0, b.is.Size))
	}
	if match, err = try(key.Checksum); match || err != nil || !key.Checksum.Presumed() {
		return match, true, err
	}
	actual, err := b.policy.ConfirmSum(*b.is)
	if err != nil || !actual.Known() {
		return err == nil, false, err
	}
	match, err = try(actual)
	return match, true, err
}
