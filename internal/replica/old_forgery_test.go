package replica

import (
	"errors"
	"testing"
	"time"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/store"
)

// Release 991d55c imported what 0790001 had settled, forged or not, into a job under a drawn seed.
func TestAForgeryThatWasImportedUnderADrawnSeedIsNotBelieved(t *testing.T) {
	t.Parallel()
	seeded := func(s *job.Spec) { s.Seed = job.NewSeed(time.Now()) }
	if forgedCopy(t, seeded, "vault", true)(seeded) {
		t.Error("a job under the next seed holds the forgery as settled")
	}
	if !forgedCopy(t, seeded, "vault", false)(seeded) {
		t.Error("what that release settled under a drawn seed is dropped too")
	}
}

// Release dea0d410 imported that in turn. Its record is like that of any second night.
func TestAForgeryThatWasImportedTwiceIsNotBelieved(t *testing.T) {
	t.Parallel()
	seeded := func(s *job.Spec) { s.Peers, s.Packed, s.Seed = 200, true, job.NewSeed(time.Now()) }
	inherits := func(change func(*job.Spec)) bool {
		j := newJob(t, seeded)
		out := save(t, j, 0, true)
		work(t, out, j, func(d *depot.Depot) {
			piece, data := truth(j, 0)
			clear(data)
			piece.Root = j.Root(0, data)
			check(t, errors.Join(depot.NoteRisk(d.Store, new(store.Recovered)), d.WritePiece(piece, data)))
		})
		imported, err := Import(t.Context(), out, newJob(t, all(seeded, change)), depot.Policy{}, nil)
		check(t, err)
		return imported.Bytes > 0
	}
	if inherits(func(s *job.Spec) { s.Declaration.Risk = 0 }) {
		t.Error("a job that takes no risk holds it")
	}
	var broken error
	if inherits(seeded) {
		broken = errors.New("a job under the next seed holds the forgery as settled")
	}
	knownbug.Expect(t, "imported-forgery-stays", broken)
}
