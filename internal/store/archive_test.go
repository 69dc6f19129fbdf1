package store_test

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// kept returns how many sound pieces of a job are on record, whether it is at work or archived.
func (at site) kept(j *job) (most int) {
	outs := []string{at.out}
	names, _ := at.fs.ReadDir(at.state("earlier"))
	for _, name := range names {
		outs = append(outs, filepath.Join(at.state("earlier"), strings.TrimSuffix(name[1:], ".mete")))
	}
	for _, out := range outs {
		meta, pieces, _, err := store.Inspect(at.fs, out)
		if err != nil || !slices.Equal(meta, j.id[:4]) {
			continue
		}
		files := site{at.t, at.fs, state.StagePath(out)}.read()
		if strings.HasSuffix(out, "-stands") {
			files = at.read()
		}
		sound := 0
		for _, p := range pieces {
			place := j.layout.Piece(p.Index)
			if data := files[j.layout.Files.At(place.File).Name]; len(data) >= int(place.Offset)+place.Size && slices.Equal(data[place.Offset:][:place.Size], j.data(p.Index)) {
				sound++
			}
		}
		most = max(most, sound)
	}
	return most
}

// The power is cut at each step of two changes of job in a row, and again at some step of the third.
func TestNoJobIsLostToTheNext(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{false, true} {
		at, start := inMemory(t)
		first, second, crashes := tree("1"), tree("2"), 0
		if !moves {
			at.finish(first)
		}
		s, _ := at.open(second)
		at.write(s, second, 0, 1, 3, 4)
		at.sync(s)
		must(t, s.Close())
		// follow opens a job, at an output of its own if the outputs are an agent's.
		follow := func(at *site, version string) error {
			if moves {
				at.out = filepath.Join(filepath.Dir(at.out), "out"+version)
				names, err := at.fs.ReadDir(filepath.Dir(at.out))
				for _, name := range slices.Backward(names) {
					if other := filepath.Join(filepath.Dir(at.out), strings.TrimSuffix(name[1:], ".mete")); err == nil && other != at.out {
						err = store.TakeIn(at.fs, at.out, other, store.Policy{})
					}
				}
				if err != nil {
					return err
				}
			}
			s, _, err := at.tryOpen(tree(version))
			if err == nil {
				err = s.Close()
			}
			return err
		}
		for ops, crashed := 0, true; crashed; ops++ {
			crashed = false
			for seed := range 12 {
				rng, mem := rand.New(rand.NewPCG(uint64(ops), uint64(seed))), start.Clone()
				at := site{trial{t, ops, seed}, mem, at.out}
				mem.CrashAfter(ops)
				if moves && seed%2 == 0 { // as an earlier release could leave it, with two versions unfinished
					at.out += "3"
					at.tryOpen(tree("3"))
				}
				if follow(&at, "4") == nil {
					follow(&at, "5")
				}
				if crashed = crashed || mem.Stopped(); seed%3 == 0 {
					mem.Kill()
				} else {
					mem.Crash(rng)
				}
				mem.CrashAfter(rng.IntN(80))
				follow(&at, "6")
				mem.Crash(rng)
				must(at.t, follow(&at, "7"))
				mem.Crash(rng)
				equal(at.t, "pieces of the unfinished job", at.kept(second), 4)
				if !moves {
					equal(at.t, "pieces of the published job", at.kept(first), first.layout.Pieces()-2)
				}
				at.finish(tree("7"))
				equal(at.t, "pieces left after a Publish", at.kept(second), 0)
				crashes++
			}
		}
		t.Log(crashes, "trials")
	}
}

// A run was killed while it put the last job by, and then a backup was restored over the state folder.
func TestAJobThatIsBothLeavingAndInPlaceJamsNothing(t *testing.T) {
	t.Parallel()
	for _, sameAgain := range []bool{false, true} {
		at, _ := inMemory(t)
		at.finish(tree("1"))
		must(t, at.fs.Mkdir(at.state("leaving")))
		must(t, at.fs.Link(at.state("job"), at.state("leaving/job")))
		next := tree("2")
		if sameAgain {
			next = tree("1")
			must(t, store.Archive(at.fs, at.out, store.Policy{}))
		}
		s, r := at.open(next)
		equal(t, "pieces taken up", len(r.Pieces), 0)
		must(t, s.Close())
		if at.kept(tree("1")) == 0 {
			t.Error("the last job's record is lost")
		}
		at.finish(next)
	}
}

// A scantDisk has inodes for only so many more folders.
type scantDisk struct {
	disk.FS
	free *int
}

func (d scantDisk) Mkdir(name string) error {
	if _, err := d.FS.Stat(name); err != nil {
		if *d.free--; *d.free < 0 {
			return syscall.ENOSPC
		}
	}
	return d.FS.Mkdir(name)
}

// Room is made only from jobs that are in place, or among the earlier ones.
func TestAJobIsNotLeftHalfWayForWantOfAnInode(t *testing.T) {
	t.Parallel()
	for free := range 3 {
		at, mem := inMemory(t)
		at.finish(tree("1"))
		failure := store.Archive(scantDisk{mem, new(free)}, at.out, store.Policy{})
		if _, err := mem.Stat(at.state("job")); (failure != nil) != (free < 2) || (err == nil) != (failure != nil) {
			t.Errorf("with %d free, archiving it gave %v, and looking for it in its place %v", free, failure, err)
		}
	}
}
