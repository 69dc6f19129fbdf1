package replica

import (
	"crypto/sha256"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// The first job read once, as a hash or a seal was to check it. It is stopped, and the next has neither.
func TestAReadThatNothingHasCheckedIsNotInheritedWhereReadsAreMadeTwice(t *testing.T) {
	plain := func(s *job.Spec) { s.Rule, s.Declaration = job.Crash, job.Declaration{Beta: 0.3, Risk: 1e-9} }
	sealed := func(s *job.Spec) {
		s.Rule, s.SealPages = job.Seal, make([]dataset.Hash, 7)
		s.Files = append(s.Files, dataset.File{Size: 21 * sha256.Size, Seal: true})
	}
	const pieces, size = 10, 100 // of the first file
	for name, c := range map[string]struct {
		guard              func(*job.Spec)
		saved, pages, want int
		flipped, once      bool
	}{
		"part of a hashed file":          {guard: withHashes, saved: 5, flipped: true},
		"all of one that fails":          {guard: withHashes, saved: pieces, flipped: true},
		"all of one that matches":        {guard: withHashes, saved: pieces, want: pieces},
		"reads are trusted":              {guard: withHashes, saved: 5, once: true, want: 5},
		"it was read twice":              {guard: plain, saved: 5, want: 5},
		"the table had not come":         {guard: sealed, saved: 5, flipped: true},
		"the table bears most of it out": {guard: sealed, saved: 5, flipped: true, pages: 7, want: 4},
	} {
		t.Run(name, func(t *testing.T) {
			was, out := newJob(t, all(c.guard, func(s *job.Spec) {
				if s.Rule != job.Seal {
					plain(s)
				}
			})), filepath.Join(t.TempDir(), "out")
			st, _, err := node.OpenStore(out, was, store.Policy{})
			check(t, err)
			var table []byte
			first, _ := was.Pages()
			for piece := range first {
				p, data := truth(was, piece)
				if table = append(table, p.Root[:]...); piece == 0 && c.flipped {
					data = slices.Clone(data)
					data[0] ^= 1
					p.Root = was.Root(piece, data)
				}
				if piece < c.saved {
					check(t, st.WritePiece(p, data))
					depot.KeepRecord(st, verify.OwnRead(piece, p.Root))
				}
			}
			for n, page := range slices.Collect(slices.Chunk(table, size))[:c.pages] {
				check(t, st.WritePiece(store.Piece{Index: first + n, Root: was.Root(first+n, page), Settled: true}, page))
			}
			_, err = st.Sync()
			check(t, err)
			check(t, st.Close())

			is := newJob(t, all(plain, func(s *job.Spec) { s.Seed = "next" }))
			e, err := Inherit(t.Context(), out, is, store.Policy{ReadTwice: !c.once}, nil)
			if check(t, err); e.Bytes != int64(c.want*size) {
				t.Errorf("it took %d pieces, not %d", e.Bytes/size, c.want)
			}
		})
	}
}

func TestCorrectingAHashInMidSyncKeepsWhatWasSaved(t *testing.T) {
	for _, mtime := range []bool{false, true} {
		dated := func(s *job.Spec) { s.Files[0].Dated = mtime }
		stale := func(s *job.Spec) { s.Files[0].Checksum.Sum = "aa" }
		out, want := save(t, newJob(t, all(withHashes, dated, stale)), 5, true), 500
		if mtime { // then the hash is all that shows a change
			want = 0
		}
		e, err := Inherit(t.Context(), out, newJob(t, all(withHashes, dated)), store.Policy{}, nil)
		if check(t, err); e.Bytes != int64(want) {
			t.Errorf("where the ETag is an mtime is %t, it kept %d bytes, not %d", mtime, e.Bytes, want)
		}
	}
}
