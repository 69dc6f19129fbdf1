package store_test

import (
	"testing"

	"mete/internal/disk"
	"mete/internal/knownbug"
)

// On a pinningDisk a program has the output mapped, and there is no other way past the page cache.
type pinningDisk struct {
	disk.FS
	out string
}

func (d pinningDisk) Pinned(name string) bool { return name == d.out }

func TestASoundFileThatIsMappedNeverLeavesTheOutput(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := oneFile("1")
	at.finish(j)
	at.fs = pinningDisk{mem, at.out}
	s, _ := at.open(j)

	mem.SetLimit(mem.Used() + 100)
	equal(t, "full", disk.Full(s.Unpin(0)), true)
	equal(t, "shown with no room", at.shows(j), true)

	mem.SetLimit(0)
	must(t, s.Unpin(0))
	equal(t, "pinned", at.fs.Pinned(s.Path(0)), false)
	equal(t, "shown with room", at.shows(j), true)
}

func TestASoundFileThatIsMappedNeedsNoRoom(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	j := oneFile("1")
	at.finish(j)
	at.fs = pinningDisk{mem, at.out}
	s, _ := at.open(j)
	mem.SetLimit(mem.Used() + 100)
	knownbug.Expect(t, "mapped-file-is-taken-away", s.Unpin(0))
}
