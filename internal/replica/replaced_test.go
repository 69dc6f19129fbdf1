package replica

import (
	"fmt"
	"os"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

// The seal may want an unfinished version's bytes under another name, so the next version must not be written over them.
func TestAnUnfinishedVersionIsNotWrittenOver(t *testing.T) {
	t.Parallel()
	was, is := newJob(t, underSeal(20, "1")), newJob(t, underSeal(20, "2"))
	out := save(t, was, 2, true)
	work(t, out, was, func(d *depot.Depot) { begin(d, 2, content(was.Files.At(0))[400:450]) })
	_, err := takeUp(t.Context(), out, is, depot.Policy{}, nil)
	check(t, err)
	work(t, out, is, func(d *depot.Depot) { write(t, d, is, 0, 5) })
	jobs, err := store.Archived(out)
	check(t, err)
	if got, _ := os.ReadFile(open(t, jobs[0].Out).path(0)); string(got[:400]) != string(content(was.Files.At(0))[:400]) {
		t.Error("the saved pieces of the last version are gone")
	}
}

func TestARestartedImportStillLeadsToTheBytesOfAProvisionalPiece(t *testing.T) {
	t.Parallel()
	was := newJob(t, underSeal(20, "1"))
	is := newJob(t, func(s *job.Spec) { underSeal(20, "1")(s); s.SealPages = []dataset.Hash{{2}} })
	out := save(t, was, 5, true)
	for run := range 2 {
		imported, err := takeUp(t.Context(), out, is, depot.Policy{}, nil)
		check(t, err)
		piece, _ := truth(was, 3)
		if _, provisional := open(t, out).provisional[3]; !provisional {
			t.Fatal("the piece does not wait for the seal")
		} else if run > 0 && (imported.Earlier == nil || !imported.Earlier.Has(3, []dataset.Hash{piece.Root})) {
			t.Error("nothing could be found again if the seal refuted the piece")
		}
	}
}

func TestAnImportKeepsOneFactOfEachVersionThatIsOfNoUse(t *testing.T) {
	t.Parallel()
	var kept []*Replica
	for version := range 5 {
		kept = append(kept, open(t, save(t, newJob(t, underSeal(20, fmt.Sprint(version))), 6, true)))
	}
	out := t.TempDir() + "/out"
	h := newImporter(newJob(t, underSeal(20, "9")), depot.Policy{}, out, placesOf(out, nil, kept, false), false)
	defer h.close()
	check(t, h.learn())
	if known, err := h.known.foreign.Of(0); err != nil || len(known) > len(kept) {
		t.Errorf("%d facts are held, and %v", len(known), err)
	}
}

func TestReadsUnderAnotherHashAreReadAgainBeforeAnyOthers(t *testing.T) {
	t.Parallel()
	kinds := jobKinds()
	was, is := newJob(t, all(kinds["checksum+stale"], byDirectRule)), newJob(t, all(kinds["checksum"], byDirectRule))
	out := t.TempDir() + "/out"
	stopped(t, out, was, 5, false, false)
	imported, err := takeUp(t.Context(), out, is, depot.Policy{}, nil)
	check(t, err)
	if p := imported.Private; open(t, out).hasSettled(0) || len(p) != 1 || len(p[0].Roots) != 5 || p[0].Sum != is.Files.At(0).Checksum {
		t.Errorf("the reads are settled, or %+v wait for the new hash", p)
	}
}

func TestAReadThatNamesNobodyBelongsToTheFirstMemberOnItsDisk(t *testing.T) {
	t.Parallel()
	j, out := newJob(t, oneFile), t.TempDir()+"/out"
	workUnder(t, out, j, depot.Policy{Self: facts.FirstOwner}, func(d *depot.Depot) { readOwn(t, d, j, 0, 1) })
	for _, member := range []string{"first", "second"} {
		_, err := takeUp(t.Context(), out, j, depot.Policy{Self: facts.Reader{Name: member}}, nil)
		if check(t, err); open(t, out).hasSettled(0) != (member == "first") {
			t.Errorf("the %s member takes the read for its own: %t", member, member != "first")
		}
	}
}
