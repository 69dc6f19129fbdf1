package store_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/store"
)

// setAside returns what has been set aside beside the output.
func (at site) setAside() []string {
	names, err := at.fs.ReadDir(filepath.Dir(at.out))
	must(at.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, "set-aside") })
}

// After a kill in the midst of a Publish, one receipt describes the output and another what has left it.
func TestReclaimAfterAKilledPublishSetsNothingAside(t *testing.T) {
	t.Parallel()
	at, start := inMemory(t)
	at.finish(tree("1"))
	next := tree("2")
	for ops, killed := 0, true; killed; ops++ {
		disk := start.Clone()
		at := site{trial{t, ops, 0}, disk, at.out}
		s, _ := at.open(next)
		at.writeAll(s, next)
		at.sync(s)
		disk.CrashAfter(ops)
		s.Publish()
		killed = disk.Stopped()
		disk.Kill()
		must(at.t, store.Reclaim(disk, at.out, store.Checking(func(string) bool { return true })))
		at.finish(tree("3"))
		equal(at.t, "set aside", len(at.setAside()), 0)
	}
}
