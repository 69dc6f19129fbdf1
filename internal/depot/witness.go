package depot

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/state"
	"mete/internal/store"
)

// This file writes down, in the output's log of facts, why the job's bytes are right. The running job never reads that log.

// A witness turns what happens in a job into facts.
type witness struct {
	log    *facts.Log // nil in the simulator, which has no later jobs
	terms  facts.Terms
	common facts.Evidence // what all the job's evidence has
	risky  bool           // its own quorums rest on the reader orders

	judged    func() Judgement // the terms of this run
	published atomic.Bool
	last      atomic.Pointer[template] // see factAbout
	recovered []facts.Fact             // from the unsynced log, until Witness
	census    *facts.Census            // see Legacy

	mu      sync.Mutex
	marks   Marks
	settles []settle               // that the next sync turns into facts
	members shrinking[MemberRoots] // of the packs that are still to gain evidence
	proven  bitset.Set             // see Legacy
	idle    bool                   // the copy was finished before this run, and no piece has been written since
}

type settle struct {
	step.Settle
	at int64
}

// Evidence returns what all the evidence of a job has in common.
func Evidence(j *job.Job, p Policy) facts.Evidence {
	return facts.Evidence{Job: facts.IDOf(j.ID), Seal: facts.SealOf(j), Origin: facts.Origin{Host: p.Host, Mount: p.Mount.ID, OwnTop: j.OwnTop}}
}

// Witness has the depot keep facts from now on. They are durable before the journal calls their pieces settled.
func (d *Depot) Witness(p Policy) (err error) {
	w := &d.witness
	if w.log, err = facts.Open(d.Folder()); err != nil {
		return err
	} else if err = d.noteFirstMount(p.Mount.ID); err != nil {
		return err
	}
	w.terms, w.common, w.risky, w.idle = p.Terms(), Evidence(d.job, p), d.job.RestsOnOrders(), d.IsPublished()
	w.published.Store(w.idle)
	retractions := w.log.Retractions()
	w.judged = sync.OnceValue(func() Judgement { return JudgementOf(d.job, p, retractions) })
	listed, _ := state.Bytes(state.Job).Written(d.Folder().Out) // if that is unknown, nothing is older
	w.common.Listed = listed / 1e9
	_ = w.log.Add(w.recovered...) // the next sync tells
	w.recovered = nil
	d.SyncFirst(d.syncFacts)
	return nil
}

// noteFirstMount ties the facts that name no mount to this one, unless an earlier run has tied them. A full disk leaves that to the next run.
func (d *Depot) noteFirstMount(mount uint64) (err error) {
	log := d.witness.log
	if mount == 0 || slices.ContainsFunc(log.Retractions(), func(r facts.Retraction) bool { return r.Why == facts.FirstMounted }) {
		return nil
	}
	log.Retract(facts.Retraction{Why: facts.FirstMounted, Job: facts.ID(mount)})
	if err = log.Sync(); disk.Full(err) {
		log.Close()
		d.witness.log, err = facts.Open(d.Folder())
	}
	return err
}

// Close releases the store and the log. It does not sync.
func (d *Depot) Close() error {
	if d.witness.log != nil {
		defer d.witness.log.Close() // which has nothing unwritten that a sync has reported
	}
	return d.Store.Close()
}

// evidence returns that of a kind for a file, as things stand.
func (d *Depot) evidence(kind facts.Kind, file int, at int64) *facts.Evidence {
	j, w := d.job, &d.witness
	why, marks := w.common, d.Marks()
	hashed := j.Files.At(file).Checksum.Trusted()
	why.Kind, why.At, why.Exposed = kind, at, marks.Exposed
	why.ExactReads = j.Declaration.ExactReads
	why.Guarded = !j.Unguarded(file) && !(j.LeftToReader(file) && why.Seal == 0)
	if kind == facts.Read || kind == facts.Unopposed {
		why.Reader = w.terms.Self
	}
	if kind != facts.Read {
		guessed := hashed && marks.Guessed.Has(j.Files.At(file).Name)
		why.Mirrored, why.Forgeable = (j.Mirrored || guessed) && hashed && why.Seal == 0, j.HasherOf(file).Kind == job.XXH3
		why.Rostered = facts.Credulous(j) && !facts.TakesAnyWord(j) && !marks.Open
		why.Forgeable = why.Forgeable || kind == facts.Told && !why.Rostered
		why.Guessed = guessed && kind == facts.Told
	}
	if kind == facts.Voted || kind == facts.Unopposed {
		if why.Liars = j.Declaration.Liars; w.risky || marks.Risky {
			why.Risk, why.OrdersKnown = j.Declaration.Risk, j.TrustOrders
		}
	}
	return &why
}

// kindOf returns the kind of fact that the core's evidence makes in this job, or zero.
func (d *Depot) kindOf(why step.Evidence) facts.Kind {
	switch {
	case why == step.Sealed:
		return facts.Sealed
	case why == step.Summed:
		return facts.Summed
	case why != step.NoEvidence && facts.Credulous(d.job):
		return facts.Told
	case why == step.Voted:
		return facts.Voted
	case why == step.Unopposed:
		return facts.Unopposed
	}
	return 0
}

// testify adds a fact for each extent of a piece, given their roots.
func (d *Depot) testify(piece int, kind facts.Kind, at int64, root func(nth int) dataset.Hash) {
	nth := 0
	for e := range d.job.Layout.Extents(piece) {
		f := d.job.Files.Ref(e.File)
		if !f.Seal && !d.isProven(e.File) && (kind != facts.Summed || f.Checksum.Known() && !d.job.LeftToReader(e.File)) {
			fact := d.factAbout(grounds{e.File, kind, at, d.Marks()})
			fact.Off, fact.Len, fact.Hash = e.Offset, int64(e.Size), root(nth)
			_ = d.witness.log.Add(fact) // the next sync tells
		}
		nth++
	}
}

// grounds are all that a fact's file and evidence depend on.
type grounds struct {
	file  int
	kind  facts.Kind
	at    int64
	marks Marks
}

type template struct {
	grounds
	facts.Fact
}

// factAbout returns a fact that lacks only its range and hash. The pieces of a large file mostly share one.
func (d *Depot) factAbout(g grounds) facts.Fact {
	last := d.witness.last.Load()
	if last == nil || last.grounds != g {
		last = &template{g, facts.Fact{File: facts.Key(d.job.Files.At(g.file)), Hasher: d.job.HasherOf(g.file), Why: d.evidence(g.kind, g.file, g.at)}}
		d.witness.last.Store(last)
	}
	return last.Fact
}

// Inherit takes over what an import has found. Call it before any piece is read or written.
func (d *Depot) Inherit(l Legacy) {
	d.witness.proven, d.stays, d.copies = slices.Clone(l.Proven), l.Stays, l.Copies
	d.witness.census = l.Census
	d.witness.marks = d.witness.marks.Or(l.Marks)
}

// IsProvenPack reports whether a piece is a pack whose files have all come unread from a finished copy, with their facts.
func (d *Depot) IsProvenPack(piece int) bool {
	for e := range d.job.Layout.Extents(piece) {
		if !d.isProven(e.File) {
			return false
		}
	}
	return d.job.Layout.Piece(piece).Pack && d.job.Rule == job.Seal
}

func (d *Depot) isProven(file int) bool {
	d.witness.mu.Lock()
	defer d.witness.mu.Unlock()
	return d.witness.proven != nil && d.witness.proven.Has(file)
}

// witnessWrite comes before a piece is written. members is nil unless it is a pack.
func (d *Depot) witnessWrite(p store.Piece, why step.Evidence, stamp int64, members MemberRoots) {
	w := &d.witness
	if w.log == nil {
		return
	}
	asClaimed := d.InPlace(p.Index) != nil
	w.mu.Lock()
	for e := range d.job.Layout.Extents(p.Index) {
		if w.proven != nil && !asClaimed {
			w.proven.Remove(e.File)
		}
	}
	if w.idle { // a full disk may have kept the import from saying on whose terms this repair is made
		w.idle = false
		NoteJudged(d.Store, w.judged(), w.marks)
	}
	w.mu.Unlock()
	kind := d.kindOf(why)
	if d.keepRootsFor(p.Index, kind, members); kind != 0 {
		d.testify(p.Index, kind, d.timeOf(stamp), d.rootsIn(p.Root, members))
	}
}

func (d *Depot) rootsIn(root dataset.Hash, members MemberRoots) func(nth int) dataset.Hash {
	if members == nil {
		return func(int) dataset.Hash { return root }
	}
	return func(nth int) dataset.Hash { return members.Root(d.job, nth) }
}

// keepRootsFor keeps the roots of a pack's files if it will gain more evidence than it has, and otherwise lets go of them.
func (d *Depot) keepRootsFor(piece int, has facts.Kind, members MemberRoots) {
	if members == nil {
		return
	}
	more := has == 0 && d.job.Rule != job.Direct
	for e := range d.job.Layout.Extents(piece) {
		more = more || has != facts.Summed && d.job.Rule != job.Seal && d.job.Files.At(e.File).Checksum.Known()
	}
	w := &d.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.members.delete(piece); more {
		w.members.set(piece, members)
	}
}

// Settle carries out a step.Settle. It does not wait for the disk.
func (d *Depot) Settle(e step.Settle) {
	if w := &d.witness; w.log != nil && d.kindOf(e.Why) != 0 {
		at := d.timeOf(e.Stamp)
		w.mu.Lock()
		if !w.idle || !d.Saved(e.Piece) {
			w.settles = append(w.settles, settle{e, at})
		}
		w.mu.Unlock()
	}
	d.Store.Settle(e.Piece)
}

func (d *Depot) syncFacts() error {
	w := &d.witness
	w.mu.Lock()
	settles := w.settles
	w.settles = nil
	w.mu.Unlock()
	for _, s := range settles {
		members, known := d.membersOf(s.Piece, s.Root)
		if kind := d.kindOf(s.Why); known {
			d.keepRootsFor(s.Piece, kind, members)
			d.testify(s.Piece, kind, s.at, d.rootsIn(s.Root, members))
		}
	}
	return w.log.Sync()
}

// membersOf returns the roots of the files in a pack that has this root. It reads the pack if they are no longer in memory.
func (d *Depot) membersOf(piece int, root dataset.Hash) (members MemberRoots, known bool) {
	at := d.job.Layout.Piece(piece)
	if !at.Pack {
		return nil, true
	}
	d.witness.mu.Lock()
	members = d.witness.members.byPiece[piece]
	d.witness.mu.Unlock()
	roots := make([]dataset.Hash, len(members)/d.job.RootSize())
	for nth := range roots {
		roots[nth] = members.Root(d.job, nth)
	}
	if members != nil && job.JoinRoots(roots) == root {
		return members, true
	}
	data := make([]byte, at.Size)
	err := d.ReadPiece(piece, data)
	roots = d.job.ExtentRoots(piece, data)
	return EncodeMembers(d.job, roots), err == nil && job.JoinRoots(roots) == root
}

// witnessRead adds and returns the fact that the vault gave this peer data, which lies at an offset in a file. root is its root, or zero if that is not known.
func (d *Depot) witnessRead(file int, offset int64, data []byte, root dataset.Hash, partial, twice bool) []facts.Fact {
	if d.witness.log == nil || len(data) == 0 || d.job.Files.At(file).Seal {
		return nil
	}
	f := facts.Fact{File: facts.Key(d.job.Files.At(file)), Off: offset, Len: int64(len(data)), Hasher: d.job.HasherOf(file), Hash: root, Why: d.evidence(facts.Read, file, d.witness.log.Now())}
	f.Why.Partial, f.Why.Twice = partial, twice
	f.Why.Unpinned = f.Why.Seal != 0 // under a seal only the table says which version a read was of
	if root == (dataset.Hash{}) || f.Hasher.Kind == job.XXH3 {
		f.Hasher = job.Hasher{Kind: job.BLAKE3}
		f.Hash = f.Hasher.Sum(f.File.Size, offset, data)
	}
	_ = d.witness.log.Add(f) // the next sync tells
	return []facts.Fact{f}
}

// witnessServed is witnessRead for the chunks from one offset of an extent to another that the vault gave a Reading. data is the piece's.
func (d *Depot) witnessServed(r *Reading, e *filling, from, to int, data []byte, root dataset.Hash, partial, twice bool) (reads []facts.Fact) {
	for from, end := range d.runsOf(e, from, to, func(offset int) bool { return r.served(e, offset) }) {
		if end-from < e.Size {
			root = dataset.Hash{}
		}
		reads = append(reads, d.witnessRead(e.File, e.Offset+int64(from), e.Of(data)[from:end], root, partial, twice)...)
	}
	return reads
}

// witnessArrived is for a Reading that is not whole yet. The depot's lock is held.
func (d *Depot) witnessArrived(r *Reading) {
	for i := range r.extents {
		e := &r.extents[i]
		if arrived := int(e.arrived.Load()); arrived > e.witnessed {
			d.witnessServed(r, e, max(e.witnessed, e.begun), arrived, r.Data, dataset.Hash{}, true, false)
			e.witnessed = arrived
		}
	}
}

// NoteOwnRead follows a Reading that has given these bytes, which have this root, and have passed every check that their reader makes.
// It returns the facts, for LogPiece.
func (d *Depot) NoteOwnRead(r *Reading, data []byte, root dataset.Hash) (reads []facts.Fact) {
	w := &d.witness
	if w.log == nil {
		return nil
	}
	roots := []dataset.Hash{root}
	if d.job.Layout.Piece(r.Piece).Pack {
		roots = d.rootsOf(r, data)
	}
	d.mu.Lock()
	if r.unread != nil && !d.earlier.Refuses(r.Piece, root) {
		d.beside[r.Piece] = besideClaims{root, r.unread}
	}
	for i := range r.extents {
		r.extents[i].witnessed = r.extents[i].Size
	}
	d.mu.Unlock()
	for i := range r.extents {
		e := &r.extents[i]
		var root dataset.Hash
		if !r.gapped {
			root = roots[e.nth]
		}
		reads = append(reads, d.witnessServed(r, e, 0, e.Size, data, root, false, e.twice)...)
		// The kept chunks' facts may have no hash. The weakest kind of fact lets that lead to them, should the file be renamed.
		if f := d.job.Files.At(e.File); e.resumed && !r.unproved && w.common.Seal == 0 && facts.Proves(f.Checksum) {
			why := d.evidence(facts.Told, e.File, w.log.Now())
			why.Guessed, why.Forgeable = true, true
			_ = w.log.Add(facts.Fact{File: facts.Key(f), Off: e.Offset, Len: int64(e.Size), Hasher: d.job.HasherOf(e.File), Hash: root, Why: why}) // the next sync tells
		}
	}
	if d.job.Rule == job.Direct && w.common.Seal != 0 { // which holds each read to its table
		d.testify(r.Piece, facts.Sealed, w.log.Now(), func(nth int) dataset.Hash { return roots[nth] })
	}
	return reads
}

// flushFacts keeps a kill from losing the facts about what has just been put in the unsynced log.
func (d *Depot) flushFacts() {
	if d.witness.log != nil {
		_ = d.witness.log.Flush() // the next sync tells
	}
}

// NoteSummed records that a file has matched a checksum that an earlier job had for it, with these roots.
func (d *Depot) NoteSummed(file int, sum dataset.Checksum, roots map[int]dataset.Hash) {
	key := facts.Key(d.job.Files.At(file))
	key.Checksum = sum
	for piece, root := range roots {
		e := d.job.Layout.Extent(file, piece)
		_ = d.witness.log.Add(facts.Fact{File: key, Off: e.Offset, Len: int64(e.Size), Hasher: d.job.HasherOf(file), Hash: root, Why: d.evidence(facts.Summed, file, d.witness.log.Now())})
	}
}

// Retract carries out a step.Retract. It does not wait for the disk.
func (d *Depot) Retract(e step.Retract) {
	switch e.What {
	case step.Misread:
		d.retractPieces(facts.Misread, e.Piece, e.Piece+1)
	case step.Refuted:
		d.retract(facts.Retraction{Why: facts.Refuted})
	case step.Outvoted:
		d.retract(facts.Retraction{Why: facts.Outvoted})
	case step.Contradicted:
		for _, file := range e.Files {
			d.RetractFile(facts.Contradicted, file)
		}
	}
}

// RetractFile takes back what is known of one of the job's files. It does not wait for the disk.
func (d *Depot) RetractFile(why facts.Reason, file int) {
	d.retract(facts.Retraction{Why: why, File: facts.Key(d.job.Files.At(file))})
}

func (d *Depot) retractPieces(why facts.Reason, from, to int) {
	layout := d.job.Layout
	if to-from == layout.Pieces() && why == facts.Forgotten {
		d.retract(facts.Retraction{Why: why})
		return
	}
	for piece := from; piece < to; piece++ {
		for e := range layout.Extents(piece) {
			_, end := layout.FilePieces(e.File)
			piece = min(end, to) - 1
			last := layout.Extent(e.File, piece)
			d.retract(facts.Retraction{Why: why, File: facts.Key(d.job.Files.At(e.File)), Off: e.Offset, Len: last.Offset + int64(last.Size) - e.Offset})
		}
	}
}

func (d *Depot) retract(r facts.Retraction) {
	if w := &d.witness; w.log != nil {
		r.At, r.Job, r.Seal = w.log.Now(), w.common.Job, w.common.Seal
		if r.Why == facts.Refuted && w.published.Load() { // it speaks against the whole copy, whichever jobs voted on that
			r.Job = 0
		}
		w.log.Retract(r)
	}
}

// CompactFacts follows the publishing of the copy.
func (d *Depot) CompactFacts() error {
	if d.witness.log == nil {
		return nil
	}
	d.witness.published.Store(true)
	archived, err := store.Archived(d.Folder().Out)
	var heirs []*facts.Log
	for _, earlier := range archived {
		if folder := state.At(d.Folder().FS, earlier.Out); earlier.Spared && err == nil {
			var heir *facts.Log
			if heir, err = facts.Open(folder); err == nil {
				defer heir.Close()
				heirs = append(heirs, heir)
			}
		}
	}
	if err = cmp.Or(err, d.syncFacts()); err != nil {
		return err
	}
	d.witness.log.UseCensus(d.witness.census)
	return d.witness.log.Compact(d.job, d.witness.terms, d.fileReader(), heirs)
}

// fileReader reads files a piece at a time, and keeps the last piece.
func (d *Depot) fileReader() facts.ReadFunc {
	layout, last := d.job.Layout, -1
	var data []byte
	return func(file int, offset int64, buf []byte) error {
		for first, _ := layout.FilePieces(file); len(buf) > 0; {
			piece := first + int(offset/int64(layout.PieceSize()))
			if piece != last {
				last, data = -1, make([]byte, layout.Piece(piece).Size)
				if err := d.ReadPiece(piece, data); err != nil {
					return err
				}
				last = piece
			}
			e := layout.Extent(file, piece)
			n := copy(buf, e.Of(data)[offset-e.Offset:])
			offset, buf = offset+int64(n), buf[n:]
		}
		return nil
	}
}

// Stamp returns the time for a step.Store or step.Settle that the core has just emitted.
func (d *Depot) Stamp() int64 {
	if d.witness.log == nil {
		return 0
	}
	return d.witness.log.Now() + 1
}

// timeOf returns the log's clock when an effect was emitted, since a retraction may have overtaken it.
func (d *Depot) timeOf(stamp int64) int64 { return cmp.Or(stamp, d.Stamp()) - 1 }
