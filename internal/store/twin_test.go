package store_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

var copyAll = store.TwinPlan{Copy: func(string, int64) bool { return true }, Step: func() error { return nil }}

// patchedTrees returns two versions of a tree. The second changes one piece of "big" and cuts it, keeps "a/same", and drops the folder "gone".
func patchedTrees() (older, newer *job) {
	same := dataset.File{Name: "a/same", Size: 100, Version: "1"}
	older = newJob("1", same, dataset.File{Name: "big", Size: 400, Version: "1"}, dataset.File{Name: "gone/file", Size: 10, Version: "1"})
	newer = newJob("2", same, dataset.File{Name: "big", Size: 320, Version: "2"}, dataset.File{Name: "gone", Size: 10, Version: "2"})
	copy(newer.contents[1], older.contents[1])
	newer.contents[1][130]++
	return older, newer
}

// patchTwin makes the newer tree of the twin. It gives the store zeros for each piece that should have stayed.
func (at site) patchTwin(newer *job) error {
	s, _, err := at.tryOpen(newer)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.TakeTwin(); err != nil {
		return err
	}
	kept, err := s.Adopt(0, filepath.Join(s.LastCopy(), "a/same"), false)
	if err != nil {
		return err
	}
	begun, err := s.BeginAsLast(at.fs, 1, 400)
	if err == nil {
		err = s.ReleaseTwin()
	}
	for i := 0; i < newer.layout.Pieces() && err == nil; i++ {
		data, p := newer.data(i), newer.layout.Piece(i)
		var ranges []store.Range
		if p.File == 0 && kept || p.File == 1 && begun && p.Offset != 128 {
			data, ranges = make([]byte, len(data)), []store.Range{}
		} else if p.File == 1 && begun {
			ranges = []store.Range{{From: 2, To: 3}} // the byte that has changed
		}
		err = s.WriteRanges(newer.piece(i), data, ranges)
	}
	if err != nil {
		return err
	}
	return s.Publish()
}

func TestATwinBecomesTheNextCopy(t *testing.T) {
	onBothDisks(t, func(t *testing.T, at site) {
		older, newer := patchedTrees()
		at.finish(older)
		must(t, buildTwin(at.fs, at.out, copyAll))
		twin, err := at.fs.Stat(filepath.Join(at.state("twin"), "big"))
		must(t, err)
		must(t, at.patchTwin(newer))
		if now, _ := at.fs.Stat(filepath.Join(at.out, "big")); !at.shows(newer) || now.ID != twin.ID {
			t.Fatalf("the output is %q, and big is inode %d and not the twin's %d", at.read(), now.ID, twin.ID)
		}
	})
}

// Whatever a power cut leaves of a twin, the output is one whole version, and the next run sets nothing aside.
func TestAPowerCutAtEveryStepOfATwinLosesNothing(t *testing.T) {
	older, newer := patchedTrees()
	for ops, stopped := 0, true; stopped; ops++ {
		for seed := range uint64(4) {
			at, mem := inMemory(trial{t, ops, int(seed)})
			at.finish(older)
			mem.CrashAfter(ops)
			if err := errors.Join(buildTwin(mem, at.out, copyAll), at.patchTwin(newer)); !mem.Stopped() {
				must(at.t, err)
			}
			stopped = mem.Stopped()
			if mem.Crash(rand.New(rand.NewPCG(seed, uint64(ops)))); !at.shows(older) && !at.shows(newer) {
				at.t.Fatalf("the output is %q", at.read())
			}
			for name, data := range (site{at.t, mem, at.state("twin")}).read() {
				if !bytes.Equal(data, older.output()[name]) {
					at.t.Fatalf("the twin's %s has %q", name, data)
				}
			}
			at.finish(newer)
			if beside, _ := mem.ReadDir(filepath.Dir(at.out)); len(beside) != 2 {
				at.t.Fatalf("beside the output lie %q", beside)
			}
		}
	}
}

func buildTwin(fsys disk.FS, out string, plan store.TwinPlan) error {
	_, err := store.BuildTwin(fsys, out, plan)
	return err
}
