package store_test

import (
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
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
