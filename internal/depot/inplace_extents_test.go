package depot

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

// claiming returns the depot of a pack of the files a and b. Its disk has these bytes for a, and the import has said that they are "aaa".
func claiming(t *testing.T, onDisk string, begun bool) (*Depot, []dataset.Hash) {
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 4, PieceChunks: 64, Rule: job.Crash, Packed: true, Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 3}, {Name: "b", Size: 2}})})
	if err != nil {
		t.Fatal(err)
	}
	s, r, err := store.Open(store.Options{FS: memfs.New(), Out: "/out", Job: j.ID, Layout: j.Layout})
	if err == nil {
		err = s.WriteRemnant(0, 0, []byte(onDisk))
	}
	if err != nil {
		t.Fatal(err)
	}
	d, claims := New(s, r, &protocol.Config{Job: j}), []dataset.Hash{j.ExtentRoots(0, []byte("aaabb"))[0], {}}
	if d.Expect(InPlace{0: EncodeMembers(j, claims)}); begun {
		d.partials.add(partialOf(0, 3, 5))
	}
	return d, claims
}

func partialOf(piece, from, to uint32) partial {
	return partial{run: run{Piece: piece, From: from, To: to}, kind: partialRecord}
}

func (d *Depot) storing(data string, settled bool) step.Store {
	return step.Store{Held: step.Held{Root: d.job.Root(0, []byte(data)), Settled: settled}, Data: []byte(data)}
}

func (d *Depot) mustHave(t *testing.T, want string, saved ...int) {
	t.Helper()
	buf := make([]byte, len(want))
	if err := d.ReadPiece(0, buf); err != nil || string(buf) != want {
		t.Errorf("the disk has %q, and should have %q: %v", buf, want, err)
	}
	if got, err := d.Sync(); err != nil || !slices.Equal(got, saved) {
		t.Errorf("Sync calls %v saved, and should call %v: %v", got, saved, err)
	}
}

func TestAPieceThatRestsOnAClaimIsSavedOnlyOnceItHasBeenRead(t *testing.T) {
	d, claims := claiming(t, "aaa", false)
	e := d.storing("aaabb", true)
	e.Data = []byte("???bb")
	if err := d.PutUnread(e, claims); err != nil {
		t.Fatal(err)
	}
	d.mustHave(t, "aaabb")
	d.PassUnread()
	d.mustHave(t, "aaabb", 0)
}

func TestAClaimIsWithdrawnOnceItsBytesMayBeGone(t *testing.T) {
	for name, c := range map[string]struct {
		onDisk string
		end    func(*Depot)
	}{
		"a forgery is written": {"aaa", func(d *Depot) { _ = d.Put(d.storing("xxxbb", false)) }},
		"the piece is dropped": {"rot", func(d *Depot) { d.Drop(0) }},
		"the file is read":     {"rot", func(d *Depot) { d.ReadKept(0) }},
	} {
		d, _ := claiming(t, c.onDisk, false)
		if c.end(d); d.InPlace(0) != nil {
			t.Errorf("the claim stands after %s", name)
		}
		if err := d.Put(d.storing("aaabb", true)); err != nil {
			t.Fatal(err)
		}
		d.mustHave(t, "aaabb", 0)
	}
}

func TestNothingIsClaimedOfAPackThatHasAPartOfARead(t *testing.T) {
	if d, _ := claiming(t, "aaa", true); d.InPlace(0) != nil || d.ReadKept(0) != nil {
		t.Error("a write that went by the claim could destroy that part")
	}
}
