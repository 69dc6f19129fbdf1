package publish

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"mete/internal/disk/memfs"
	"mete/internal/faketime"
	"mete/internal/repo/storage"
	"mete/internal/source/backend"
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

// From some call on, a bucket fails for good, or it fails once. The failed call may have had its effect.
func TestFailuresAtEveryCallToABucket(t *testing.T) {
	t.Parallel()
	for _, c := range interruptible {
		for _, fault := range []string{"killed", "refused once", "answer lost"} {
			t.Run(fmt.Sprint(c.word, " ", c.empty, " ", fault), func(t *testing.T) {
				t.Parallel()
				start := newMemory()
				cast := newCast(t, start, c.empty)
				for failAt, reached := int64(1), true; reached; failAt += int64(stride) {
					cast.store = start.clone()
					var calls atomic.Int64
					var err error
					faketime.Test(t, func(t *testing.T) {
						err = cast.commands[c.word](t.Context(), at(hooked{cast.store, func(_ call, do func() error) error {
							switch n := calls.Add(1); {
							case n >= failAt && fault == "killed":
								return errors.New("killed")
							case n != failAt:
								return do()
							case fault == "answer lost":
								_ = do()
							}
							return backend.Mark(errors.New("503"), storage.ErrTransient)
						}}))
					})
					if reached = calls.Load() >= failAt; err != nil && fault != "killed" {
						t.Fatalf("one failure, at call %d, ended the command: %v", failAt, err)
					}
					cast.recover(c.word, c.before, c.after, err)
				}
			})
		}
	}
}
