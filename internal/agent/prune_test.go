package agent

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/disk"
	"mete/internal/state"
)

func choiceOf(v version) choice {
	return choice{Version: v.String(), Content: contentID{Digest: v.data}}
}

func pruner(s *versions, keep int) *target {
	return &target{release: new(observation), agent: &agent{Config: Config{Room: new(Room), Keep: Keep{Count: keep}, Log: slog.Default()}, versions: s, hook: &hook{versions: s}}}
}

// showEmpty makes a version that has no files, and switches to it.
func showEmpty(t *testing.T, s *versions, serial int) version {
	t.Helper()
	v := version{serial, fmt.Sprintf("%012x", serial), "01234567"}
	err := os.MkdirAll(s.path(v), 0o755)
	lock, locking := state.Lock(nil, s.path(v)) // which makes its state folder
	if err := errors.Join(err, locking, s.show(choiceOf(v))); err != nil {
		t.Fatal(err)
	}
	lock.Close()
	return v
}

func TestTheLatestPruningDecidesOnASlowHooksVersion(t *testing.T) {
	for switches, kept := range map[string]bool{"abc": false, "abca": true, "abcad": true, "abcade": false} {
		t.Run(switches, func(t *testing.T) {
			s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
			if err != nil {
				t.Fatal(err)
			}
			defer s.close()
			a := pruner(s, 2)
			var hooked version
			for i, release := range switches {
				a.working = showEmpty(t, s, int(release-'a')+1)
				if a.prune(t.Context(), true); i == 0 {
					hooked = a.hook.enterCurrent()
				}
			}
			if gone(s.path(hooked)) {
				t.Fatal("it was pruned under the hook")
			}
			a.hook.running = version{}
			if a.pruneSpared(t.Context()); gone(s.path(hooked)) == kept {
				t.Errorf("it should be kept: %t, but is gone: %t", kept, gone(s.path(hooked)))
			}
		})
	}
}

func TestAHoldThatRacesWithPruningKeepsItsVersion(t *testing.T) {
	s, err := openVersions(t.Context(), t.TempDir(), slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	a := pruner(s, 1)
	showEmpty(t, s, 1)
	var jobs sync.WaitGroup
	var over atomic.Bool
	for range 3 {
		jobs.Go(func() {
			for !over.Load() {
				hold, err := TakeHold(t.Context(), s.dir, Current)
				if err != nil {
					t.Error(err)
					return
				}
				for range 20 {
					if gone(hold.Path) {
						t.Errorf("%s was pruned under a hold", hold.Path)
					}
				}
				hold.Release()
			}
		})
	}
	for serial := 2; serial < 40 && !t.Failed(); serial++ {
		a.working = showEmpty(t, s, serial)
		a.prune(t.Context(), true)
	}
	over.Store(true)
	jobs.Wait()
	if a.pruneSpared(t.Context()); len(a.spared) > 0 {
		t.Errorf("with no holds it still keeps %v", a.spared)
	}
}

func TestTheFormsOfKeep(t *testing.T) {
	for text, want := range map[string]Keep{
		"3": {3, 0}, "3,14d": {3, 14 * day}, "2w, 5": {5, 14 * day}, "1h30m": {1, 90 * time.Minute}, "1,1.5d": {1, 36 * time.Hour},
		"": {}, "0": {}, "-1": {}, "0,1d": {}, "3,": {}, "3,14": {}, "1d,2d": {}, "3,0d": {}, "3,-1d": {}, "1h2d": {}, "d": {}, "200000d": {},
	} {
		var got, again Keep
		if err := got.Set(text); got != want || (err != nil) != (want == Keep{}) {
			t.Errorf("%q gives %v (%v)", text, got, err)
		} else if err == nil && (again.Set(got.String()) != nil || again != got) {
			t.Errorf("%q is printed as %q", text, got.String())
		}
	}
}

func TestWhoGetsTheRoomOfADisk(t *testing.T) {
	for unit, tenth := range map[string]disk.Space{"blocks": {Bytes: 1}, "inodes": {Inodes: 1}} {
		out := filepath.Join(t.TempDir(), "out")
		needs := func(tenths, published int64, turn claimTurn) tenant {
			need := disk.Space{Bytes: tenth.Bytes * tenths, Inodes: tenth.Inodes * tenths}
			return tenant{claim: claim{published: published, total: need, need: need, turn: turn, moved: time.Now().Add(time.Hour), out: out}}
		}
		stalled := needs(7, 1, hasTurn)
		stalled.claim.moved = time.Now().Add(-stallsAfter)
		for name, c := range map[string]struct {
			self, other    tenant
			goes, loseTurn bool
		}{
			"both fit":                             {needs(3, 2, waitsForTurn), needs(3, 1, hasTurn), true, false},
			"a later release is running":           {needs(7, 1, waitsForTurn), needs(7, 2, hasTurn), false, false},
			"an earlier release is waiting":        {needs(7, 2, waitsForTurn), needs(7, 1, waitsForTurn), false, false},
			"the other has taken all its room":     {needs(20, 1, waitsForTurn), needs(0, 2, hasTurn), false, false},
			"a later release is waiting":           {needs(7, 1, waitsForTurn), needs(7, 2, waitsForTurn), true, false},
			"an earlier release cannot fit":        {needs(7, 2, waitsForTurn), needs(20, 1, waitsForTurn), true, false},
			"it cannot fit, and another can":       {needs(20, 1, waitsForTurn), needs(7, 2, waitsForTurn), false, false},
			"it may not fit, and nobody else asks": {needs(20, 1, waitsForTurn), tenant{}, true, false},
			"the other is switching":               {needs(20, 1, waitsForTurn), tenant{busy: true}, false, false},
			"the other is on another disk":         {needs(7, 2, waitsForTurn), tenant{device: 1, claim: needs(7, 1, hasTurn).claim}, true, false},
			"the other has stalled":                {needs(7, 2, waitsForTurn), stalled, true, true},
			"it has stalled, and both fit":         {needs(3, 2, waitsForTurn), stalled, true, false},
		} {
			a, other := new(agent), new(agent)
			room := Room{tenants: map[*agent]tenant{a: c.self, other: c.other}}
			if goes := room.grant(a, disk.Space{Bytes: 10, Inodes: 10}) == nil; goes != c.goes {
				t.Errorf("%s, in %s: the sync goes: %t", name, unit, goes)
			}
			if room.moved(other); (room.checkTurn(other) != nil) != c.loseTurn {
				t.Errorf("%s, in %s: the other should stop once it moves: %t", name, unit, c.loseTurn)
			}
		}
	}
}
