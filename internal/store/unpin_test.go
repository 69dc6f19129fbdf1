package store_test

import (
	"testing"

	"mete/internal/knownbug"
	"mete/internal/store"
)

// On a pinningDisk a program has the output mapped, and there is no other way past the page cache.
type pinningDisk struct {
	store.FS
	out string
}

func (d pinningDisk) Pinned(name string) bool { return name == d.out }

func TestASoundFileThatIsMappedNeverLeavesTheOutput(t *testing.T) {
	at, disk := inMemory(t)
	j := oneFile("1")
	at.finish(j)
	at.fs = pinningDisk{disk, at.out}
	s, _ := at.open(j)

	disk.SetLimit(disk.Used() + 100)
	equal(t, "full", store.Full(s.Unpin(0)), true)
	equal(t, "shown with no room", at.shows(j), true)

	disk.SetLimit(0)
	must(t, s.Unpin(0))
	equal(t, "pinned", at.fs.Pinned(s.Path(0)), false)
	equal(t, "shown with room", at.shows(j), true)
}

func TestASoundFileThatIsMappedNeedsNoRoom(t *testing.T) {
	at, disk := inMemory(t)
	j := oneFile("1")
	at.finish(j)
	at.fs = pinningDisk{disk, at.out}
	s, _ := at.open(j)
	disk.SetLimit(disk.Used() + 100)
	knownbug.Expect(t, "mapped-file-is-taken-away", s.Unpin(0))
}
