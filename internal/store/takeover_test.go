package store_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/store"
)

// atWork takes the lock that a Slurm job's command holds on the copy.
func (at site) atWork() {
	lock, err := at.fs.Lock(at.state("readers"))
	must(at.t, err)
	at.t.Cleanup(func() { lock.Close() })
}

// again is another job of the same files, as edit leaves them.
func (j *job) again(edit func([]dataset.File) []dataset.File) *job {
	return newJob("again", edit(j.layout.Files.Clone())...)
}

// stage has a job ready to be published, with a link to the output's first file.
func (at site) stage(j *job) *store.Store {
	s, _ := at.open(j)
	_, err := s.Adopt(0, filepath.Join(at.out, j.layout.Files.At(0).Name), true)
	must(at.t, err)
	for i := range j.layout.Pieces() {
		if j.layout.Piece(i).File == 0 {
			s.Record(j.piece(i))
		} else {
			at.write(s, j, i)
		}
	}
	at.sync(s)
	return s
}

func TestACopyThatIsInUseIsTakenOverAsItStands(t *testing.T) {
	t.Parallel()
	for _, first := range []*job{oneFile("1"), tree("1"), withLinks("1")} {
		next := first.again(slices.Clone)
		onBothDisks(t, func(t *testing.T, at site) {
			at.finish(first)
			before, err := at.fs.Stat(at.out)
			must(t, err)
			at.atWork()
			s := at.stage(next)
			must(t, errors.Join(s.Publish(), s.Close()))
			equal(t, "fetched again", at.finish(next), 0)
			after, err := at.fs.Stat(at.out)
			must(t, err)
			after.Changed = before.Changed // which the link from the stage has moved
			equal(t, "the output", after, before)
		})

		at, start := inMemory(t)
		at.finish(first)
		for ops, crashed := 0, true; crashed; ops++ {
			for seed := range 8 {
				disk := start.Clone()
				at := site{trial{t, ops, seed}, disk, at.out}
				at.atWork()
				s := at.stage(next)
				disk.CrashAfter(ops)
				if crashed = s.Publish() != nil; seed == 0 {
					disk.Kill()
				} else {
					disk.Crash(seeded(seed))
				}
				equal(at.t, "shown", at.shows(first), true)
				if seed%2 == 0 {
					at.atWork()
				}
				equal(at.t, "fetched again", at.finish(next), 0)
				disk.Kill()
				at.finish(tree("2"))
				equal(at.t, "set aside", len(at.setAside()), 0)
			}
		}
	}
}

func TestACopyThatIsInUseIsNotTakenForAnother(t *testing.T) {
	t.Parallel()
	first := withLinks("1")
	for name, edit := range map[string]func([]dataset.File) []dataset.File{
		"other bytes":    func(f []dataset.File) []dataset.File { f[2].Version = "2"; return f },
		"another size":   func(f []dataset.File) []dataset.File { f[2].Size--; return f },
		"another mode":   func(f []dataset.File) []dataset.File { f[2].Mode = 0o500; return f },
		"another target": func(f []dataset.File) []dataset.File { f[1].Link = dataset.LinkTo("var"); return f },
		"another name":   func(f []dataset.File) []dataset.File { f[3].Name = "var/tmp"; return f },
		"another type":   func(f []dataset.File) []dataset.File { f[3].Mode = 0; return f },
		"one less":       func(f []dataset.File) []dataset.File { return f[:3] },
		"one more":       func(f []dataset.File) []dataset.File { return append(f, dataset.File{Name: "z", Mode: fs.ModeDir}) },
		"written to":     slices.Clone[[]dataset.File], // the next release must still set it aside
	} {
		t.Run(name, func(t *testing.T) {
			at, _ := inMemory(t)
			at.finish(first)
			at.atWork()
			s := at.stage(first.again(edit))
			if name == "written to" {
				at.scribble(filepath.Join(at.out, "bin/tool"), 0)
			}
			refused(t, s.Publish(), "another job's command is at work")
		})
	}
}

func TestAFileThatACommandHasAddedDoesNotBlockATakeover(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	at.finish(tree("1"))
	at.atWork()
	at.put(at.out+"/a/cache.pyc", "the command's")
	s, _, err := store.Open(store.Options{FS: at.fs, Out: at.out, Job: dataset.Hash{1}, Layout: tree("1").layout, Policy: store.Policy{DeleteForeign: true}})
	must(t, err)
	defer s.Close()
	at.writeAll(s, tree("1"))
	must(t, s.Publish())
	equal(t, "the added file", string(at.read()["a/cache.pyc"]), "the command's")
}
