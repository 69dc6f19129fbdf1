package state

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/disk"
	"mete/internal/faketime"
)

// claimFrom takes an output as a process does on a machine whose locks no other sees.
func claimFrom(t *testing.T, machine, out string) (*heldLock, error) {
	s, err := FolderOf(nil, out)
	if err = errors.Join(err, s.Create()); err != nil {
		t.Fatal(err)
	}
	file, err := s.takeLock()
	if err != nil {
		t.Fatal(err)
	}
	file.Close()
	l := &heldLock{Folder: s, file: file}
	if err := l.addClaim(t.Context(), claimant{machine, machine, os.Getpid()}, func() {}); err != nil {
		return nil, err
	}
	t.Cleanup(func() { l.Close() })
	return l, nil
}

func TestOnlyOneMachineHasAnOutputOnASharedDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first         func(*heldLock)
		second        string
		refused, slow bool
	}{
		"the first is at work":           {first: func(*heldLock) {}, second: "b", refused: true},
		"the first has ended":            {first: func(l *heldLock) { l.Close() }, second: "b"},
		"the first is paused, or dead":   {first: func(l *heldLock) { l.stopRenewing() }, second: "b", slow: true},
		"the first died on this machine": {first: func(l *heldLock) { l.stopRenewing() }, second: "a"},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				out := filepath.Join(t.TempDir(), "out")
				first, err := claimFrom(t, "a", out)
				if err != nil {
					t.Fatal(err)
				}
				c.first(first)
				began := time.Now()
				_, err = claimFrom(t, c.second, out)
				if errors.Is(err, disk.ErrLocked) != c.refused || (time.Since(began) >= claimLife) != c.slow {
					t.Errorf("the second got %v after %v", err, time.Since(began))
				}
				if err := first.check(); errors.Is(err, ErrLockLost) == c.refused {
					t.Errorf("the first's check gives %v", err)
				}
			})
		})
	}
}

// pausedHolder returns the state folder of a process that has a stage, and a function that has another machine take over from it.
func pausedHolder(t *testing.T) (s Folder, takeOver func()) {
	first, err := claimFrom(t, "a", filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	heldLocks.Store(first.Out, first)
	if err := first.FS.Mkdir(first.Path(Stage)); err != nil {
		t.Fatal(err)
	}
	return first.Folder, func() {
		first.stopRenewing()
		heldLocks.Delete(first.Out) // as the other is no part of this process
		if _, err := claimFrom(t, "b", first.Out); err != nil {
			t.Fatal(err)
		}
		heldLocks.Store(first.Out, first)
	}
}

func TestAMachineThatWasPausedMovesAndRemovesNothing(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		s, takeOver := pausedHolder(t)
		takeOver()
		stage := s.Path(Stage)
		for i, err := range []error{s.FS.Move(stage, s.Out), s.FS.Rename(stage, s.Out), s.FS.Exchange(stage, s.Out), s.FS.Remove(stage)} {
			if !errors.Is(err, ErrLockLost) {
				t.Errorf("call %d gave %v", i, err)
			}
		}
	})
}
