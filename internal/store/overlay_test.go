package store_test

import (
	"cmp"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/knownbug"
	"mete/internal/store"
)

// An overlayDisk has the output in a lower layer.
type overlayDisk struct{ disk.FS }

func (overlayDisk) Exchange(a, b string) error { return syscall.EXDEV }

func TestAFolderThatCannotBeRenamedIsKeptAndTheWayOnIsNamed(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.finish(tree("1"))
	at.fs = overlayDisk{mem}
	s, _ := at.open(tree("2"))
	at.writeAll(s, tree("2"))
	at.sync(s)
	refused(t, s.Publish(), "move it away with mv")
	must(t, s.Close())
	equal(t, "the last copy is shown", at.shows(tree("1")), true)
	must(t, mem.Move(at.out, "/srv/old"))
	equal(t, "fetched", at.finish(tree("2")), 0)
}

func TestAFolderInALowerLayerIsReplaced(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	at.finish(tree("1"))
	at.fs = overlayDisk{mem}
	s, _ := at.open(tree("2"))
	at.writeAll(s, tree("2"))
	at.sync(s)
	knownbug.Expect(t, "overlay-copy-never-replaced", s.Publish())
}

// An imageDisk renames none of the folders that it came with.
type imageDisk struct {
	disk.FS
	lower map[uint64]bool
}

func imageOf(t *testing.T, mem *memfs.FS) imageDisk {
	d := imageDisk{mem, map[uint64]bool{}}
	must(t, disk.Walk(mem, "/srv", func(_ string, info disk.Info) error {
		d.lower[info.ID] = info.Type.IsDir()
		return nil
	}))
	return d
}

func (d imageDisk) Move(from, to string) error {
	if info, _ := d.Stat(from); d.lower[info.ID] {
		if _, taken, _ := disk.Stat(d, to); !taken {
			return syscall.EXDEV
		}
	}
	return d.FS.Move(from, to)
}

func TestASyncThatAnImageLeftUnfinishedGoesOn(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"the same job", "another job", "an agent's next version"} {
		begun, start := inMemory(t)
		s, _ := begun.open(tree("1"))
		begun.writeAll(s, tree("1"))
		begun.sync(s)
		for ops, crashed := 0, true; crashed; ops++ {
			mem, j := start.Clone(), tree("1")
			at := site{trial{t, ops, 0}, imageOf(t, mem), begun.out}
			takeIn := func() error { return nil }
			if next == "another job" {
				j = tree("2")
			} else if next == "an agent's next version" {
				at.out += "2"
				takeIn = func() error { return store.TakeIn(at.fs, at.out, begun.out, store.Policy{}) }
			}
			mem.CrashAfter(ops)
			err := cmp.Or(takeIn(), at.force(j))
			if crashed = mem.Stopped(); crashed {
				mem.Crash(seeded(ops))
				err = takeIn()
			}
			mem.Kill()
			must(at.t, err)
			if fetched := at.finish(j); fetched > 0 && next != "another job" {
				at.t.Fatalf("%s fetched %d pieces again", next, fetched)
			}
		}
	}
}
