package evidence

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// alter returns the night's job with a change that leaves its ID as it is.
func (n night) alter(t *testing.T, change func(*job.Spec)) *job.Job {
	spec := n.job.Spec
	spec.Files = dataset.ListOf(spec.Files.Clone())
	change(&spec)
	j, err := job.New(spec)
	if err != nil || j.ID != n.job.ID {
		t.Fatalf("the test needs a change that keeps the job's ID (%v)", err)
	}
	return j
}

// A marker is kept out of its pack, so naming one renumbers the pieces after it.
func TestAnAlteredJobFramesNobody(t *testing.T) {
	n := newNight(t, 0, "")
	spec := n.job.Spec
	spec.Files, spec.Packed, spec.PackChunks = dataset.List{}, true, 4
	for i, size := range append(slices.Repeat([]int64{3}, 8), 40, 40) {
		spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: fmt.Sprint("f", i), Size: size, Object: fmt.Sprint("/f", i), Version: "1"}))
	}
	var err error
	if n.job, err = job.New(spec); err != nil {
		t.Fatal(err)
	}
	for _, notary := range n.notaries {
		notary.Job = n.job
	}
	altered := n.job
	for f := range spec.Files.Values() {
		if j := n.alter(t, func(s *job.Spec) { s.Marker = f.Name }); j.Layout.Pieces() == n.job.Layout.Pieces()+1 {
			altered = j
		}
	}
	last := n.job.Layout.Pieces() - 1
	if altered.Layout.Piece(last).File == n.job.Layout.Piece(last).File {
		t.Fatal("the test needs pieces that are renumbered")
	}
	// Ann signs the true bytes of the last file, and they are held against the file before it.
	read, chunk := []byte(strings.ToUpper(string(truth))), altered.Layout.Piece(last).FirstChunk
	leaves := n.job.Leaves(last, read)
	claims := n.notaries[0].SignClaims(0, []wire.Claim{{Piece: last, Root: n.job.Root(last, read)}})
	path, err := Write(t.TempDir(), altered, "ann", &wire.Evidence{Offence: wire.Forgery, Claims: []wire.Claims{*claims},
		Leaf: leaves[0], Proof: altered.Prove(chunk, leaves), Truth: n.notaries[1].Testify(chunk, altered.Leaf(chunk, truth[:10]))})
	if err != nil {
		t.Fatal(err)
	}
	court := Court{Roster: n.roster, Vault: vault(n.job.Files.Slice())}
	if verdict, err := court.Check(t.Context(), path); err == nil {
		t.Errorf("the court finds that %s", verdict)
	}
}

func TestOnlyTheVaultSaysWhetherAnETagIsAnMtime(t *testing.T) {
	n, forged := newNight(t, 0, ""), slices.Clone(truth)
	forged[25]++
	path, err := Write(t.TempDir(), n.job, "ann", n.charge(forged, truth))
	if err != nil {
		t.Fatal(err)
	}
	dated := n.alter(t, func(s *job.Spec) { s.Files.Slice()[0].Dated = true })
	court := Court{Roster: n.roster, Vault: vault(dated.Files.Slice())}
	if verdict, err := court.Check(t.Context(), path); err == nil || !strings.Contains(err.Error(), "--trust-mtime") {
		t.Errorf("the court says %q, %v", verdict, err)
	}
}
