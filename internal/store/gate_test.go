package store_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

// A stallingDisk stalls inside one of its renames, which is then carried out. As its claim has lapsed, it makes no other.
type stallingDisk struct {
	disk.FS
	renames int // before that one
	stall   func()
}

func (d *stallingDisk) fenced(rename func(a, b string) error, a, b string) error {
	if d.renames < 0 {
		return state.ErrLockLost
	} else if d.renames--; d.renames < 0 {
		d.stall()
	}
	return rename(a, b)
}

func (d *stallingDisk) Move(a, b string) error     { return d.fenced(d.FS.Move, a, b) }
func (d *stallingDisk) Rename(a, b string) error   { return d.fenced(d.FS.Rename, a, b) }
func (d *stallingDisk) Exchange(a, b string) error { return d.fenced(d.FS.Exchange, a, b) }
func (d *stallingDisk) Link(a, b string) error     { return d.fenced(d.FS.Link, a, b) }

func (d *stallingDisk) Remove(name string) error {
	if d.renames < 0 {
		return state.ErrLockLost
	}
	return d.FS.Remove(name)
}

func TestAPauseInsideARenamePublishesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		older, first, second *job
		noExchange           bool
	}{
		"a first file":               {first: oneFile("2"), second: oneFile("3")},
		"a first tree":               {first: tree("2"), second: tree("3")},
		"a tree":                     {older: tree("1"), first: tree("2"), second: tree("3")},
		"a tree without an exchange": {older: tree("1"), first: tree("2"), second: tree("3"), noExchange: true},
		"a file without an exchange": {older: oneFile("1"), first: oneFile("2"), second: oneFile("3"), noExchange: true},
		"a repair":                   {older: tree("2"), first: tree("2"), second: tree("3")},
	} {
		for _, secondIsDone := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/done=", secondIsDone), func(t *testing.T) {
				for renames, stalled := 0, true; stalled; renames++ {
					at, mem := inMemory(trial{t, renames, 0})
					if c.noExchange {
						failOn(mem, "exchange", "", errors.ErrUnsupported)
					}
					if c.older != nil {
						at.finish(c.older)
					}
					stalling := &stallingDisk{FS: mem, renames: 1 << 30}
					first, _ := site{at.t, stalling, at.out}.open(c.first)
					first.AsIfClaimed()
					if c.older != nil && c.older.id == c.first.id {
						first.Drop(1)
						at.write(first, c.first, 1)
					} else {
						at.writeAll(first, c.first)
					}
					at.sync(first)

					var second *store.Store
					var shown string
					stalling.renames, stalling.stall = renames, func() {
						second, _ = at.open(c.second)
						at.write(second, c.second, 1)
						if at.sync(second); secondIsDone {
							at.finish(c.second)
						}
						shown = fmt.Sprint(at.read())
					}
					err := first.Publish()
					if stalled = second != nil; !stalled {
						must(at.t, err)
						continue
					}
					equal(at.t, "the output is as the second machine left it", fmt.Sprint(at.read()) == shown, true)
					lacking := c.second.layout.Pieces() - 1
					if secondIsDone {
						lacking = 0
					}
					equal(at.t, "fetched", at.finish(c.second), lacking)
				}
			})
		}
	}
}

func TestAGateThatABackupBringsBackIsSetAside(t *testing.T) {
	t.Parallel()
	at, mem := inMemory(t)
	s, _ := at.open(tree("1"))
	at.writeAll(s, tree("1"))
	at.sync(s)
	stage := state.Stage.In(at.state(state.GatePrefix + "old"))
	must(t, disk.MakeFolders(mem, "/", stage))
	must(t, disk.WriteFile(mem, filepath.Join(stage, "notes"), []byte("mine")))
	equal(t, "fetched", at.finish(tree("1")), 0)
	equal(t, "the user's file", keeps(mem, "mine"), at.out+store.AsideInfix+"1/data/notes")
}
