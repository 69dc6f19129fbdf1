package replica

import (
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/job"
)

// A job that signs may not be sure of what was read only once, so the base's sure offer lacks even this peer's own reads.
func TestAFirstLiarKeepsOwnReadsThatWereMadeOnceInAPartialPiece(t *testing.T) {
	t.Parallel()
	two, c := newJob(t, func(s *job.Spec) { byHashes(s); s.Peers = 2 }), &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	work(t, c.out, two, func(d *depot.Depot) { c.read(d, two, 0) })
	more := newJob(t, func(s *job.Spec) { byHashes(s); s.PieceChunks = 20 })
	_, err := takeUp(t.Context(), c.out, more, depot.Policy{ReadTwice: true}, nil)
	check(t, err)
	work(t, c.out, more, func(d *depot.Depot) {
		r := &depot.Reading{Piece: 0}
		if check(t, d.Prepare(r)); len(d.Salvaged(0)) != 10 || !r.Unproved() {
			t.Errorf("%d chunks of 10 are kept; as unproved: %t", len(d.Salvaged(0)), r.Unproved())
		}
	})
}

func TestOwnReadsBesideUnprovedChunksOutlastAMoveToTheDirectRule(t *testing.T) {
	t.Parallel()
	c := &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	two := newJob(t, func(s *job.Spec) { byHashes(s); s.Peers, s.PieceChunks = 2, 5 })
	work(t, c.out, two, func(d *depot.Depot) { c.read(d, two, 0); write(t, d, two, 1, 2) })
	more := newJob(t, func(s *job.Spec) { byHashes(s); s.PieceChunks = 20 })
	inherit(t, c.out, more)
	work(t, c.out, more, func(d *depot.Depot) {
		p, data := truth(more, 0)
		r := &depot.Reading{Piece: 0}
		if check(t, d.Prepare(r)); !r.Unproved() {
			t.Fatal("the other peer's chunks are not kept as unproved")
		}
		d.BeginIn(r, data)
		r.Arrived(len(data))
		d.NoteOwnRead(r, data, p.Root)
		d.EndUnproved(r, data)
		p.Settled = false
		check(t, d.WritePiece(p, data))
	})
	direct := newJob(t, func(s *job.Spec) { byHashes(s); byDirectRule(s); s.PieceChunks = 20 })
	inherit(t, c.out, direct)
	work(t, c.out, direct, func(d *depot.Depot) {
		if served := c.read(d, direct, 0); !slices.Equal(served, []int64{5, 6, 7, 8, 9}) {
			t.Errorf("it reads chunks %v, where only 5 to 9 came from another peer", served)
		}
	})
}

// A peer has read chunks 0 to 4 of a piece for an earlier job, and has 5 to 9 from a peer that it no longer trusts.
func TestAPieceThatBeganUnprovedCostsEachChunkOnce(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restart, refused, forged, spotCheck, forget bool
		want                                        []int64
	}{
		"in one run":                   {want: []int64{5, 6, 7, 8, 9}},
		"after a restart":              {restart: true, want: []int64{5, 6, 7, 8, 9}},
		"though the core refused it":   {restart: true, refused: true, want: []int64{5, 6, 7, 8, 9}},
		"though a forgery replaced it": {restart: true, forged: true, want: []int64{5, 6, 7, 8, 9}},
		"beside a spot check":          {restart: true, spotCheck: true, want: []int64{5, 6, 8, 9}},
		"unless its reads were wrong":  {restart: true, forget: true, want: []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
			two := newJob(t, func(s *job.Spec) { byHashes(s); s.Peers, s.PieceChunks = 2, 5 })
			work(t, c.out, two, func(d *depot.Depot) { c.read(d, two, 0); write(t, d, two, 1, 2) })
			more := newJob(t, func(s *job.Spec) { byHashes(s); s.PieceChunks = 20 })
			inherit(t, c.out, more)
			p, data := truth(more, 0)
			readAgain := func(d *depot.Depot) {
				if served := c.read(d, more, 0); !slices.Equal(served, test.want) {
					t.Errorf("the second read buys chunks %v, want %v", served, test.want)
				}
			}
			work(t, c.out, more, func(d *depot.Depot) {
				if test.spotCheck {
					d.KeepChunk(7, slices.Clone(data[7*more.ChunkSize:8*more.ChunkSize]))
				}
				r := &depot.Reading{Piece: 0}
				check(t, d.Prepare(r))
				d.BeginIn(r, slices.Clone(data))
				r.Arrived(len(data))
				if d.NoteOwnRead(r, data, p.Root); test.forget {
					d.Forget(0, 1)
				}
				d.EndUnproved(r, data)
				if p.Settled = false; !test.refused {
					check(t, d.WritePiece(p, data))
				}
				if forgery := make([]byte, len(data)); test.forged {
					p.Root = more.Root(0, forgery)
					check(t, d.WritePiece(p, forgery))
				}
				if !test.restart {
					readAgain(d)
				}
			})
			if test.restart {
				inherit(t, c.out, more)
				work(t, c.out, more, readAgain)
			}
		})
	}
}

// A peer has read all of a small file, but was stopped before it had written that. Its next run is given a wrong hash.
func TestAWrongHashCostsNoReadThatWasNotWrittenYet(t *testing.T) {
	t.Parallel()
	c := &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	small := func(s *job.Spec) { s.Files.Slice()[0].Size = 25 }
	right := newJob(t, small)
	work(t, c.out, right, func(d *depot.Depot) {
		_, data := truth(right, 0)
		r := d.Begin(0)
		r.Arrived(copy(r.Data, data))
		d.Abandon(r)
	})
	wrong := newJob(t, func(s *job.Spec) {
		small(s)
		byHashes(s)
		s.Files.Slice()[0].Checksum = s.Files.At(1).Checksum
	})
	inherit(t, c.out, wrong)
	work(t, c.out, wrong, func(d *depot.Depot) {
		if d.Saved(0) { // the core would hash it, and give it a second try
			d.RetractFile(facts.HashFailed, 0)
			d.Forget(0, 1)
		}
	})
	p := depot.Policy{HashWasWrong: true}
	_, err := takeUp(t.Context(), c.out, right, p, nil)
	check(t, err)
	workUnder(t, c.out, right, p, func(d *depot.Depot) {
		if !d.Saved(0) {
			t.Error("the right job has to buy the file again")
		}
	})
}

// A peer has read chunks 0 to 4 of a piece for an earlier job, and has all the rest from peers that it no longer trusts.
func TestOwnReadsInAWholeProvisionalPieceAreNotBoughtAgain(t *testing.T) {
	t.Parallel()
	c := &chain{T: t, out: filepath.Join(t.TempDir(), "out")}
	two := newJob(t, func(s *job.Spec) { byHashes(s); s.Peers, s.PieceChunks = 2, 5 })
	work(t, c.out, two, func(d *depot.Depot) { c.read(d, two, 0); write(t, d, two, 1, 2) })
	more := newJob(t, byHashes)
	inherit(t, c.out, more)
	work(t, c.out, more, func(d *depot.Depot) {
		if served := c.read(d, more, 0); !slices.Equal(served, []int64{5, 6, 7, 8, 9}) {
			t.Errorf("it reads chunks %v, where only 5 to 9 came from another peer", served)
		}
	})
}
