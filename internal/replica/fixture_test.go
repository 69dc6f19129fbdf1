package replica

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/state"
	"mete/internal/store"
)

// This file stands in for a node: it gives a depot the effects that a core would.

// asMember is a policy for the member that the tests play, unless it names another.
func asMember(p depot.Policy) depot.Policy {
	if p.Self == (facts.Reader{}) {
		p.Self = facts.Reader{Name: "self"}
	}
	return p
}

func takeUp(ctx context.Context, out string, j *job.Job, p depot.Policy, others []*Replica) (Imported, error) {
	return Import(ctx, out, j, asMember(p), others)
}

func serves(t *testing.T, out string, j *job.Job) bool {
	return Serves(t.Context(), out, j, asMember(depot.Policy{}))
}

// work opens a job at an output, does something there, and makes that durable.
func work(t *testing.T, out string, j *job.Job, do func(*depot.Depot)) {
	workUnder(t, out, j, depot.Policy{}, do)
}

func workUnder(t *testing.T, out string, j *job.Job, p depot.Policy, do func(*depot.Depot)) {
	t.Helper()
	d, _ := openDepot(t, out, j, p)
	do(d)
	_, err := d.Sync()
	check(t, errors.Join(err, d.Close()))
}

func openDepot(t *testing.T, out string, j *job.Job, p depot.Policy) (*depot.Depot, *store.Recovered) {
	st, recovered, err := depot.OpenStore(out, j, asMember(p))
	check(t, err)
	if judged, _ := depot.Judged(recovered.Records); judged == (depot.Judgement{}) { // as if there had been nothing to import
		depot.NoteJudged(st, depot.JudgementOf(j, asMember(p), nil), depot.Marks{})
		_, err = st.Sync()
		check(t, err)
		check(t, st.Close())
		return openDepot(t, out, j, p)
	}
	d := depot.New(st, recovered, &protocol.Config{Job: j})
	check(t, d.Witness(asMember(p)))
	return d, recovered
}

func truth(j *job.Job, piece int) (store.Piece, []byte) {
	var data []byte
	for e := range j.Layout.Extents(piece) {
		data = append(data, content(j.Files.At(e.File))[e.Offset:][:e.Size]...)
	}
	return store.Piece{Index: piece, Root: j.Root(piece, data), Settled: true}, data
}

// settle saves bytes as a piece that the job's rule has settled.
func settle(t *testing.T, d *depot.Depot, j *job.Job, piece int, data []byte) {
	why := step.Voted
	if j.Rule == job.Direct || j.Alone() {
		readAs(t, d, j, piece, data)
		return
	} else if j.Rule == job.Seal {
		why = step.Sealed
	}
	check(t, d.Put(step.Store{Held: step.Held{Index: piece, Root: j.Root(piece, data), Settled: true}, Data: data, Why: why}))
}

// write settles the pieces from first to end-1.
func write(t *testing.T, d *depot.Depot, j *job.Job, first, end int) {
	for piece := first; piece < end; piece++ {
		_, data := truth(j, piece)
		settle(t, d, j, piece, data)
	}
}

// readAs fills a piece as the pipeline does, from a vault that has these bytes, and returns the chunks that the vault served.
func readAs(t *testing.T, d *depot.Depot, j *job.Job, piece int, data []byte) (served []int64) {
	r := &depot.Reading{Piece: piece}
	check(t, d.Prepare(r))
	d.BeginIn(r, make([]byte, len(data)))
	defer d.End(r)
	for from, to := d.Missing(r); from < to; from, to = d.Missing(r) {
		for at := from; at < to; at += j.ChunkSize {
			served = append(served, j.Layout.Piece(piece).FirstChunk+int64(at/j.ChunkSize))
		}
		copy(r.Data[from:to], data[from:])
		r.Arrived(to)
	}
	s := step.Store{Held: step.Held{Index: piece, Root: j.Root(piece, r.Data), Settled: !r.Unproved()}, Data: r.Data}
	if d.NoteOwnRead(r, r.Data, s.Root); r.Unproved() {
		d.EndUnproved(r, r.Data)
	} else if facts.Credulous(j) {
		s.Why = step.Told
	} else if j.Rule.Signed() {
		depot.KeepRecord(d.Store, verify.OwnRead(piece, s.Root))
	}
	check(t, d.Put(s))
	return served
}

// readOwn is readAs for the true bytes of the pieces from first to end-1.
func readOwn(t *testing.T, d *depot.Depot, j *job.Job, first, end int) {
	for piece := first; piece < end; piece++ {
		_, data := truth(j, piece)
		readAs(t, d, j, piece, data)
	}
}

// publish ends a job whose checksums have all matched.
func publish(t *testing.T, d *depot.Depot, j *job.Job) {
	for piece, root := range d.Roots(0, j.Layout.Pieces()) {
		if j.Rule != job.Seal {
			d.Settle(step.Settle{Piece: piece, Root: root, Why: step.Summed})
		}
	}
	_, err := d.Sync()
	check(t, errors.Join(err, d.Publish(), d.CompactFacts()))
}

// save leaves the first pieces of a job on disk, and publishes it if they are all.
func save(t *testing.T, j *job.Job, pieces int, settled bool) (out string) {
	return saveUnder(t, j, depot.Policy{}, pieces, settled)
}

func saveUnder(t *testing.T, j *job.Job, p depot.Policy, pieces int, settled bool) (out string) {
	out = filepath.Join(t.TempDir(), "out")
	workUnder(t, out, j, p, func(d *depot.Depot) {
		for piece := 0; piece < pieces && !settled; piece++ {
			held, data := truth(j, piece)
			held.Settled = false
			check(t, d.WritePiece(held, data))
		}
		if settled {
			write(t, d, j, 0, pieces)
		}
		if settled && pieces == j.Layout.Pieces() {
			publish(t, d, j)
		}
	})
	return out
}

func (r *Replica) hasSettled(piece int) bool {
	_, settled := r.settled[piece]
	return settled
}

func (r *Replica) holds(piece int) bool {
	_, provisional := r.provisional[piece]
	return provisional || r.hasSettled(piece) || len(r.remnants[piece]) > 0
}

// factsAt returns all that an output's log has.
func factsAt(t *testing.T, out string) (all []facts.Fact) {
	folder, err := state.FolderOf(nil, out)
	check(t, err)
	_, err = facts.Scan(folder, func(some []facts.Fact) { all = append(all, some...) })
	check(t, err)
	return all
}

// jot leaves an own read as a kill in a slow sync would: in its place and in the unsynced log, but not in the journal.
func jot(t *testing.T, d *depot.Depot, j *job.Job, piece int, data []byte, written bool) {
	r := d.Begin(piece)
	r.Arrived(copy(r.Data, data))
	d.NoteOwnRead(r, r.Data, j.Root(piece, data))
	d.LogPiece(piece, j.Root(piece, data))
	if d.End(r); written {
		check(t, d.WriteRemnant(piece, 0, data))
	}
}

// begin leaves the beginning of a piece, as a read that was called off would.
func begin(d *depot.Depot, piece int, data []byte) {
	r := d.Begin(piece)
	r.Arrived(copy(r.Data, data))
	d.Abandon(r)
}

// has reports whether a job need not pay for a chunk.
func has(d *depot.Depot, j *job.Job, chunk int64) bool {
	piece, _ := j.Layout.Locate(chunk)
	return d.Chunk(chunk) != nil || d.Roots(piece, piece+1)[0] != dataset.Hash{}
}

// anotherTree makes a job that no finished copy can serve in place.
func anotherTree(s *job.Spec) {
	s.Seed, s.Files = "next", dataset.ListOf(append(s.Files.Slice(), dataset.File{Name: "new and empty"}))
}
