package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

// A copy was finished, and it or its first file was deleted. The same job is stopped with half of that file again.
func TestWhatAJobTakesOfACopyThatWasBeingFetchedAgain(t *testing.T) {
	t.Parallel()
	kinds := jobKinds()
	for _, c := range []struct {
		was, is              string
		flipped, same        bool
		settled, provisional int
	}{
		{was: "crash+hash", is: "crash", settled: 5},
		{was: "crash+hash", is: "crash", flipped: true, settled: 4},
		{was: "crash+weak", is: "crash", flipped: true, same: true, settled: 4},
		{was: "checksum", is: "quorum", flipped: true, settled: 4},
		{was: "crash", is: "crash+hash", settled: 5},
		{was: "checksum", is: "checksum", settled: 5},
		{was: "checksum+stale", is: "checksum", provisional: 5},
	} {
		for _, all := range []bool{true, false} {
			t.Run(fmt.Sprintf("%+v, all deleted is %t", c, all), func(t *testing.T) {
				t.Parallel()
				was, is := newJob(t, kinds[c.was]), newJob(t, func(s *job.Spec) {
					if kinds[c.is](s); !c.same {
						anotherTree(s)
					}
				})
				out := save(t, was, was.Layout.Pieces(), true)
				if all {
					check(t, os.RemoveAll(out))
				} else {
					check(t, os.Remove(filepath.Join(out, was.Files.At(0).Name)))
				}
				stopped(t, out, was, 5, c.flipped, false)
				for range 2 { // a restart changes nothing
					_, err := takeUp(t.Context(), out, is, depot.Policy{ReadTwice: true, SumsWaived: c.same}, nil)
					check(t, err)
					r, settled, provisional := open(t, out), 0, 0
					for piece, end := is.Layout.FilePieces(0); piece < end; piece++ {
						want, _ := truth(is, piece)
						if root, ok := r.settled[piece]; ok && root != want.Root {
							t.Fatalf("piece %d is settled with a wrong root", piece)
						} else if ok {
							settled++
						} else if _, ok := r.provisional[piece]; ok {
							provisional++
						}
					}
					if settled != c.settled || provisional != c.provisional {
						t.Fatalf("%d pieces are settled and %d provisional, not %d and %d", settled, provisional, c.settled, c.provisional)
					}
				}
			})
		}
	}
}

// A guest would take up the repairs as they are, and may have no sum to judge them by.
func TestACopyWithARepairThatDiffersTakesNoGuest(t *testing.T) {
	t.Parallel()
	kinds := jobKinds()
	was, is := newJob(t, kinds["crash+weak"]), newJob(t, all(kinds["crash"], func(s *job.Spec) { s.Seed = "next" }))
	for _, flipped := range []bool{false, true} {
		out := save(t, was, was.Layout.Pieces(), true)
		check(t, os.Remove(filepath.Join(out, was.Files.At(0).Name)))
		stopped(t, out, was, 5, flipped, false)
		if guest := serves(t, out, is); guest == flipped {
			t.Errorf("where a repair is flipped is %t, the next job is a guest is %t", flipped, guest)
		}
	}
}
