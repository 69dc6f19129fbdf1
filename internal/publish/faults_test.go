package publish

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/faketime"
	"mete/internal/repo/storage"
	"mete/internal/testsize"
)

// stride is the distance between the steps at which a command is stopped. The full size takes every step.
var stride = testsize.Pick(3, 1)

// interruptible has each command, with the listed releases before and after it.
var interruptible = []struct {
	word          string
	empty         bool
	before, after string
}{
	{"publish new", true, "", "new*"},
	{"publish new", false, "old base*", "old base new*"},
	{"forget old", false, "old base*", "base*"},
	{"point old", false, "old base*", "old* base"},
	{"repair old", false, "old base*", "old* base"},
}

// recover requires a command to have had all its effect or none, and then to finish when it is run again.
func (c cast) recover(word, before, after string, reported error) {
	c.Helper()
	if got := c.summary(); got != after && (got != before || reported == nil) {
		c.Fatalf("the command gave %v, and the releases are %q", reported, got)
	}
	c.checkWhole()
	must(c, c.commands[word](c.Context(), at(c.store)))
	if got := c.summary(); got != after {
		c.Fatalf("after a second run the releases are %q", got)
	}
	c.publish("last", files{"z": "last"})
	c.publish("later", files{"z": "later"})
	c.forget("last")
	c.checkWhole()
	c.checkTidy()
}

func folderOn(t testing.TB, fsys *memfs.FS) *storage.Folder {
	folder, err := storage.NewFolder(fsys, "/srv/repo")
	must(t, err)
	return folder
}

// A kill loses nothing at once. But the power may go later, after another command has built on what the killed one had not synced.
func TestKillsAndPowerCutsAtEveryStepInAFolder(t *testing.T) {
	t.Parallel()
	for _, c := range interruptible {
		t.Run(fmt.Sprint(c.word, " ", c.empty), func(t *testing.T) {
			t.Parallel()
			start := memfs.New()
			cast := newCast(t, folderOn(t, start), c.empty)
			for ops, stopped := 0, true; stopped; ops += stride {
				for seed := range testsize.Pick(2, 6) {
					fsys, rng := start.Clone(), rand.New(rand.NewPCG(uint64(ops), uint64(seed)))
					fsys.CrashAfter(ops)
					err := cast.commands[c.word](t.Context(), at(folderOn(t, fsys)))
					if stopped = fsys.Stopped(); seed%2 == 1 {
						fsys.Kill()
						err = cast.commands[c.word](t.Context(), at(folderOn(t, fsys)))
						must(t, err)
					}
					fsys.Crash(rng)
					cast.store = folderOn(t, fsys)
					cast.recover(c.word, c.before, c.after, err)
				}
			}
		})
	}
}

// The disk fails one call, or is full from that call on.
func TestFailuresAtEveryCallToADisk(t *testing.T) {
	t.Parallel()
	for _, c := range interruptible {
		for _, fault := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
			t.Run(fmt.Sprint(c.word, " ", c.empty, " ", fault), func(t *testing.T) {
				t.Parallel()
				start := memfs.New()
				cast := newCast(t, folderOn(t, start), c.empty)
				for failAt, reached := int64(1), true; reached; failAt += int64(stride) {
					fsys := start.Clone()
					var calls atomic.Int64
					fsys.SetHook(func(string, string) error {
						if calls.Add(1) != failAt {
							return nil
						} else if fault == syscall.ENOSPC {
							fsys.SetLimit(max(fsys.Used(), 1))
						}
						return fault
					})
					var err error
					faketime.Test(t, func(t *testing.T) { err = cast.commands[c.word](t.Context(), at(folderOn(t, fsys))) })
					reached = calls.Load() >= failAt
					fsys.SetHook(nil)
					fsys.SetLimit(0)
					cast.store = folderOn(t, fsys)
					cast.recover(c.word, c.before, c.after, err)
				}
			})
		}
	}
}

// An earlier mete kept no reserve. The catalogs are far larger than the reserve.
func TestAFullDiskStopsNoForgetAndNoRollback(t *testing.T) {
	t.Parallel()
	start := memfs.New()
	h, kept := newHistory(t, folderOn(t, start)), many("kept", 2000, 20)
	h.publish("old", kept.with(files{"big": large("old")}))
	h.publish("a", kept)
	h.publish("b", kept.with(files{"b": "b"}))
	for _, reserved := range []bool{true, false} {
		for _, free := range []int64{0, 100, 3000, 85_000} {
			fsys := start.Clone()
			if h.store = folderOn(t, fsys); !reserved {
				must(t, h.store.Delete(t.Context(), reserveName))
			}
			if fsys.SetLimit(fsys.Used() + free); reserved {
				must(t, pointing("a")(t.Context(), at(h.store)))
			}
			h.forget("old")
			h.checkWhole()
			h.checkTidy()
			if fsys.SetLimit(0); h.publish("c", kept).Uploaded > 0 {
				t.Errorf("with %d bytes free, the catalog was lost", free)
			}
		}
	}
}

// A cautious disk creates no file unless it has some room to spare, as XFS does.
type cautious struct{ *memfs.FS }

const spareRoom = 100_000

func (c cautious) OpenFile(name string, flag int) (disk.File, error) {
	if free, limited := c.FreeBytes(); flag&os.O_CREATE != 0 && limited && free < spareRoom {
		return nil, syscall.ENOSPC
	}
	return c.FS.OpenFile(name, flag)
}

// Another program takes all free room before each command.
func TestADiskThatNeedsRoomToCreateAFileStopsNoForget(t *testing.T) {
	t.Parallel()
	fsys := memfs.New()
	store, err := storage.NewFolder(cautious{fsys}, "/srv/repo")
	must(t, err)
	store.Headroom = spareRoom
	c := newCast(t, store, false)
	for _, word := range []string{"point old", "point base", "forget old"} {
		fsys.SetLimit(fsys.Used())
		must(t, c.commands[word](t.Context(), at(store)))
	}
	c.checkWhole()

	fsys.SetLimit(0)
	c.publish("later", files{"z": "later"})
	must(t, store.Delete(t.Context(), reserveName))
	fsys.SetLimit(fsys.Used())
	before := c.objects()
	if err := forgetting("base")(t.Context(), at(store)); !disk.Full(err) || !maps.Equal(before, c.objects()) {
		t.Errorf("with no reserve, a forget gives %v, and has changed %v to %v", err, before, c.objects())
	}
}

func TestAKilledPublishLeavesTheRoomToResume(t *testing.T) {
	t.Parallel()
	for _, forgets := range []bool{false, true} { // which gives the object another key
		fsys := memfs.New()
		cast := newCast(t, folderOn(t, fsys), false)
		o := cast.options("big", files{"big": noise("big", 3<<20)})
		fsys.SetLimit(4 << 20)
		fsys.SetHook(func(op, name string) error {
			if op == "sync" && strings.Contains(name, "/data/") {
				fsys.CrashAfter(0)
			}
			return nil
		})
		if err := publishing(o)(t.Context(), at(cast.store)); err == nil || fsys.Used() < 3<<20 {
			t.Fatalf("it was not killed with its file written: %v", err)
		}
		fsys.SetHook(nil)
		if fsys.Kill(); forgets {
			cast.forget("old")
		}
		must(t, publishing(o)(t.Context(), at(cast.store)))
		cast.checkWhole()
	}
}
