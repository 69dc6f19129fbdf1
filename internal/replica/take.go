package replica

import (
	"context"
	"crypto/sha256"
	"slices"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/protocol/verify"
	"mete/internal/tripwire"
)

// This file brings a file's bytes to the job's stage, and puts them on its record as their verdicts allow.

// smallFile is the size up to which all workers may have a file in memory at once.
const smallFile = 512 << 10

func (h *importer) importFile(ctx context.Context, fsys disk.FS, file int) error {
	if !h.known.own.Has(file) && !h.known.foreign.Has(file) {
		return nil
	}
	b, err := h.newFileImport(file)
	if err != nil || len(b.facts) == 0 {
		return err
	}
	defer b.close()
	t := &taking{fileImport: b, fsys: fsys}
	if whole, err := t.takeNewest(); whole || err != nil {
		return err
	} else if err := b.findCandidates(ctx, fsys); err != nil || len(b.candidates) == 0 {
		return err
	}
	if b.begun[file] {
		own, _, _ := present(b.store.Path(file))
		b.target = own.ID
	}
	t.preferUntouched()
	if c := t.candidates[0]; t.mayTakeUnread(c) {
		if err := t.takeUnread(c, t.unreadExtents()); err != nil {
			return err
		}
	}
	// The first candidate that has anything becomes the job's file, so spans take turns until there is one.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for first := b.first; first < b.end && ctx.Err() == nil; first += b.spanPieces() {
		end := min(first+b.spanPieces(), b.end)
		if !b.lacks(file, first, end) {
			continue
		} else if b.begun[file] && b.end-b.first > b.spanPieces() {
			group.Go(func() error { return t.takeSpan(first, end) })
		} else if err := t.takeSpan(first, end); err != nil {
			return err
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	t.keepIntact()
	return nil
}

// A taking is a fileImport that changes the job's store.
type taking struct {
	*fileImport
	fsys    disk.FS
	staged  disk.Info // how the adopted file stands on the stage
	patched bool      // some of the file's bytes have come from another candidate; under mu
	recut   int64     // the bytes that have a root that no fact had; under mu
}

// preferUntouched puts first a copy of the very file that nobody has written to, if the newest may have been. Only such a copy hands on its digest.
func (t *taking) preferUntouched() {
	if len(t.candidates) < 2 || !t.isListed(t.candidates[0]) {
		return
	}
	if at := slices.IndexFunc(t.candidates, func(c *candidate) bool { return t.isListed(c) && !t.seemsTouched(c) }); at > 0 {
		t.candidates[0], t.candidates[at] = t.candidates[at], t.candidates[0]
	}
}

// takeNewest takes the whole file unread from the newest place, or else nothing. Most files of a later sync are such, and cost one look.
func (t *taking) takeNewest() (whole bool, err error) {
	if t.begun[t.file] {
		return false, nil
	}
	c := t.newestCandidate(t.fsys)
	if c == nil || t.seemsTouched(c) {
		return false, nil
	}
	extents := t.unreadExtents()
	if len(extents) < t.end-t.first {
		return false, nil
	} else if err := t.takeUnread(c, extents); err != nil {
		return false, err
	}
	t.keepIntact()
	return true, nil
}

// mayTakeUnread reports whether the first of all candidates is a published file with nothing against it.
func (t *taking) mayTakeUnread(c *candidate) bool {
	if t.begun[t.file] || !t.isListed(c) || c.wary || c.spoilt || c.failed != nil {
		return false
	}
	return !t.job.Layout.Packed(t.file) || len(t.candidates) == 1 || !t.seemsTouched(c) // or else it is read now, while another copy can still make up for any damage
}

// An unreadExtent is one whose root the facts have, in a way that the job may record.
type unreadExtent struct {
	piece   int
	root    dataset.Hash
	verdict facts.Verdict
	proven  bool
}

func (t *taking) unreadExtents() (extents []unreadExtent) {
	for piece := t.first; piece < t.end; piece++ {
		roots := t.rootFacts(t.job.Layout.Extent(t.file, piece))
		if t.has(t.file, piece) || len(roots) == 0 || slices.ContainsFunc(roots, func(f facts.Fact) bool { return f.Hash != roots[0].Hash }) {
			continue
		}
		v := t.judge(roots, nil)
		if sealJudges := t.job.Rule == job.Seal && v.Standing == facts.Provisional; (v.Standing == facts.Settled || sealJudges) && !v.Doubted && !t.needsSum(v) {
			extents = append(extents, unreadExtent{piece, roots[0].Hash, v, t.proves(roots, v)})
		}
	}
	return extents
}

// takeUnread takes some extents of a published file. It reads nothing, since a node checks each piece on record before it uses it.
func (t *taking) takeUnread(c *candidate, extents []unreadExtent) error {
	proven := 0
	for _, e := range extents {
		if err := t.adopt(c); err != nil {
			return err
		} else if t.arrive(e.piece, e.root, e.verdict); e.proven {
			proven++
		}
	}
	if proven == t.end-t.first {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.proven.Add(t.file)
	}
	return nil
}

// proves reports whether some facts about an extent are as strong as any that the job could add. One seal's word is as good as another's.
func (t *taking) proves(roots []facts.Fact, v facts.Verdict) bool {
	return !v.Guess && slices.ContainsFunc(roots, func(f facts.Fact) bool {
		if !f.Why.Final || facts.Doubts(t.job, f.Why) || *f.File != *facts.Key(*t.is) || !t.known.judge.Unchallenged(f) {
			return false
		} else if t.job.Rule == job.Seal {
			return f.Why.Kind == facts.Sealed
		}
		return facts.Credulous(t.job) && f.Why.Kind == facts.Told && !f.Why.Guessed && f.Why.Host == t.policy.Host && !t.is.Checksum.Known()
	})
}

func (t *taking) seemsTouched(c *candidate) bool {
	if intact.Needs(t.job, t.file) {
		_, untouched := t.untouched(c)
		return !untouched
	}
	return t.is.ModTime != 0 && c.info.Modified/1e9 != t.is.ModTime/1e9
}

// adopt makes a candidate the job's file, by a clone, a link or a copy, unless the job has one.
func (t *taking) adopt(c *candidate) error {
	if t.begun[t.file] {
		return nil
	} else if t.begun[t.file] = true; c.loose != nil || c.info.Size != t.is.Size {
		return nil
	}
	link := c.linkable && c.Published() && !c.record().otherMode.Has(t.file) // two names of one file have one mode
	t.mu.Lock()
	link = t.taken.add(c.info.ID) && link
	t.mu.Unlock()
	staged, _, err := t.store.AdoptIn(t.fsys, t.file, c.path(), c.info, link)
	t.adopted, t.staged = c, staged
	return err
}

func (t *taking) untouched(c *candidate) (intact.File, bool) {
	was, ok := c.intact().Get(c.name)
	return was, ok && was.Stamp == tripwire.StampFrom(c.info)
}

// keepIntact hands on the digest of a file that has come over whole, and untouched since it was hashed.
func (t *taking) keepIntact() {
	c := t.adopted
	if c == nil || t.staged.ID == 0 || t.patched || t.lacksFile(t.file) || !intact.Needs(t.job, t.file) {
		return
	}
	checked, untouched := t.untouched(c)
	original := t.staged
	if original.ID != c.info.ID { // a clone or a copy has a stamp of its own, which is good if the original's still is
		original, _ = t.fsys.Stat(c.path())
	}
	if checked, still := checked.Relinked(tripwire.StampFrom(original)); untouched && still {
		checked.Stamp = tripwire.StampFrom(t.staged)
		if t.importer.intact.Set(t.is.Name, checked); t.recut > 0 {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.importer.recut += t.recut
		}
	}
}

func (t *taking) takeSpan(first, end int) error {
	if t.is.Size > smallFile {
		t.hashing <- struct{}{}
		defer func() { <-t.hashing }()
	}
	s := t.newSpan(first, end)
	for piece := first; piece < end; piece++ {
		if t.has(t.file, piece) {
			continue
		}
		x, err := t.assemble(s, t.job.Layout.Extent(t.file, piece))
		if err == nil {
			err = t.refusal(x)
		}
		if err == nil && x.chunks != nil {
			err = t.take(piece, x)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// take records an extent if all of it will do, and otherwise those of its chunks that will.
func (t *taking) take(piece int, x assembly) error {
	v := x.weakest()
	if v.Standing < facts.Quarantined {
		return t.keepChunks(piece, x)
	}
	root := t.job.ExtentRoot(x.Extent, x.data)
	if v.Standing == facts.Quarantined {
		t.quarantine(piece, x, root, v.Sum)
		return t.keepChunks(piece, x)
	}
	// A wrong guess is dropped whole, so the chunks that are more likely right are recorded by themselves too.
	if v.Guess && len(t.job.SealPages) > 0 && slices.ContainsFunc(x.chunks, func(c chunk) bool { return !c.Guess || c.rank != x.chunks[0].rank }) {
		if err := t.keepChunks(piece, x); err != nil {
			return err
		}
	}
	// The job may yet read a provisional piece, and must not then buy the chunks that are settled.
	if v.Standing == facts.Provisional && len(t.job.SealPages) == 0 {
		if err := t.keepChunks(piece, x.onlySettled()); err != nil {
			return err
		}
	}
	found := t.derive(x, root)
	if v.Standing == facts.Settled && !v.Summed && facts.Proves(t.is.Checksum) { // so that the hash leads to these bytes, should the file be renamed
		why := t.evidence(facts.Told)
		why.Guessed, why.Forgeable, why.Mirrored = true, true, why.Mirrored || v.ByHash
		found = append(found, t.rootFact(x, root, why))
	}
	if t.policy.SealEntries != nil {
		if !t.fitsTable(x.Extent, x.data) {
			return nil
		}
		v.Standing, v.Guess = facts.Settled, false
		found = append(found, t.rootFact(x, root, t.evidence(facts.Sealed)))
	}
	if err := t.bring(piece, x, x.chunks); err != nil {
		return err
	}
	t.arrive(piece, root, v)
	t.mu.Lock()
	t.known.keepRest(factLog{own: true}, found) // the new roots lead to these bytes too
	t.mu.Unlock()
	return t.record(found...)
}

func (t *taking) rootFact(x assembly, root dataset.Hash, why *facts.Evidence) facts.Fact {
	return facts.Fact{File: facts.Key(*t.is), Off: x.Offset, Len: int64(x.Size), Hasher: t.job.HasherOf(t.file), Hash: root, Why: why}
}

// derive returns facts that say of an extent's root what others say of its bytes, so that the next job need not read them.
func (t *taking) derive(x assembly, root dataset.Hash) (derived []facts.Fact) {
	c := x.source()
	if c == nil {
		return nil
	}
	named := slices.Clip(x.chunks[0].namedBy)
	whole := t.rootFact(x, root, nil)
	if c.summed != nil {
		why := *c.summed.Why
		why.Mirrored = why.Mirrored || x.weakest().ByHash
		named = append(named, facts.Fact{File: c.summed.File, Off: whole.Off, Len: whole.Len, Hasher: job.Hasher{Kind: job.BLAKE3}, Why: &why})
	}
	if !slices.ContainsFunc(named, func(f facts.Fact) bool { return facts.IsRoot(t.job, t.file, f) }) {
		t.mu.Lock()
		t.recut += int64(x.Size)
		t.mu.Unlock()
	}
	return t.known.judge.Derive(whole, named)
}

// bring puts some chunks in their place, unless they are there.
func (t *taking) bring(piece int, x assembly, chunks []chunk) error {
	if c := chunks[0]; (c.Guess || t.job.Rule == job.Direct) && t.replaces && !c.source.Published() && !t.begun[t.file] { // the store would write that very file in place
		t.begun[t.file] = true
	} else if err := t.adopt(c.source); err != nil {
		return err
	}
	inPlace := func(c chunk) bool {
		return c.source == t.adopted || c.source.loose == nil && c.source.info.ID == t.target
	}
	for len(chunks) > 0 {
		n := 1
		for n < len(chunks) && inPlace(chunks[n]) == inPlace(chunks[0]) {
			n++
		}
		if from, to := chunks[0].from, chunks[n-1].to; !inPlace(chunks[0]) {
			t.mu.Lock()
			t.patched = true
			t.mu.Unlock()
			if err := t.store.WriteRemnant(piece, x.At+from, x.data[from:to]); err != nil {
				return err
			}
		}
		chunks = chunks[n:]
	}
	return nil
}

// keepChunks records runs of an extent's chunks, so that reading its piece will not pay for them.
func (t *taking) keepChunks(piece int, x assembly) error {
	sealed := len(t.job.SealPages) > 0
	for chunks := x.chunks; len(chunks) > 0 && !t.kept(piece); {
		c, n := chunks[0], 1
		for n < len(chunks) && c.Standing != facts.FirstRead && chunks[n].Standing == c.Standing && chunks[n].Guess == c.Guess && (!c.Guess || chunks[n].rank == c.rank) {
			c.Verdict, n = weaker(c.Verdict, chunks[n].Verdict), n+1
		}
		run := chunks[:n]
		chunks = chunks[n:]
		data := x.data[c.from:run[n-1].to]
		if c.Standing == facts.FirstRead && c.from%t.job.ChunkSize == 0 {
			depot.KeepFirstRead(t.store, x.FirstChunk+int64(c.from/t.job.ChunkSize), data)
		}
		unproved := c.Standing == facts.Provisional && !sealed
		if c.Standing < facts.Provisional || unproved && (!facts.AwaitsHash(t.job, t.file) || t.job.Layout.Packed(t.file)) {
			continue
		} else if err := t.bring(piece, x, run); err != nil {
			return err
		}
		switch from, to, sum := x.At+c.from, x.At+c.from+len(data), sha256.Sum256(data); {
		case unproved:
			depot.KeepRecord(t.store, verify.Unsampled(piece))
			depot.KeepUnproved(t.store, piece, from, to, sum)
		case sealed && c.Guess:
			depot.KeepGuess(t.store, piece, from, to, sum, c.rank)
		default:
			depot.KeepRemnant(t.store, piece, from, to, sum)
		}
		t.inherit(c.Verdict)
	}
	return nil
}

// inherit marks the job with whatever weakens some bytes that it has taken.
func (b *fileImport) inherit(v facts.Verdict) {
	if v.Exposed || v.Guess || v.ByHash || v.Risky || v.Open {
		b.mu.Lock()
		defer b.mu.Unlock()
		marks := depot.Marks{Exposed: v.Exposed, Risky: v.Risky, Open: v.Open}
		if v.Guess && v.Standing == facts.Settled || v.ByHash {
			marks.Guessed = depot.NamesOf(b.is.Name)
		}
		if b.marks = b.marks.Or(marks); v.Guess {
			b.guessed.Add(b.file)
		}
	}
}

// arrive takes over the file's extent in a piece, whose bytes are in their place.
func (t *taking) arrive(piece int, root dataset.Hash, v facts.Verdict) {
	t.inherit(v)
	if a := (arrival{root, v.Standing == facts.Settled, v.Own, v.Confirmed, v.Guess}); t.job.Layout.Packed(t.file) {
		t.members.set(t.file, a)
	} else {
		t.hold(piece, a)
	}
}

// quarantine leaves a piece where it is, for the node to try by an earlier job's checksum. A packed file is whole, so that has been tried.
func (t *taking) quarantine(piece int, x assembly, root dataset.Hash, sum dataset.Checksum) {
	c := x.source()
	if c == nil || c.loose != nil || t.job.Layout.Packed(t.file) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.IndexFunc(t.private, func(p depot.Private) bool { return p.File == t.file })
	if at < 0 {
		at, t.private = len(t.private), append(t.private, depot.Private{File: t.file, Path: c.path(), Sum: sum, Roots: map[int]dataset.Hash{}})
	}
	if t.private[at].Path == c.path() {
		t.private[at].Roots[piece] = root
	}
}
