package nightly

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
	"mete/internal/state"
)

// leavesAfterAKill kills a get some time after it is done, and runs it again while the other member is paused and unfinished.
func leavesAfterAKill(f *Fleet, after time.Duration) error {
	nodes, flags := f.Joiners(2), []string{"--members", "2", "--beta", "0"}
	var once sync.Once
	roles := make(chan Peers, 1)
	f.Vault.Config.OnRead = func(reader, _ string, _ int64) { // the seats decide who reads the only piece
		once.Do(func() {
			order := slices.Clone(nodes)
			if order[0].Name != reader {
				slices.Reverse(order)
			}
			f.Net.Pause(order[1].Name)
			roles <- order
		})
	}
	f.Vault.Put("a", Chunks(1, "a"))
	nodes.Get(flags...)
	if !Until(func() bool { return len(roles) > 0 }) {
		f.Fatal("nobody reads")
	}
	order := <-roles
	quick, slow := order[0], order[1]
	quick.AwaitDone()
	time.Sleep(after)

	synctest.Wait()
	note := state.Holders.In(state.Dir(quick.Out))
	_, err := os.Stat(note)
	if quick.Kill(); errors.Is(err, fs.ErrNotExist) { // Kill undoes only what is written inside the output
		f.Must(os.RemoveAll(note))
	}
	f.Net.Pause(slow.Name)
	quick.Get(flags...)
	quick.AwaitDone()
	if time.Sleep(45 * time.Second); quick.Exited() {
		return errors.New("it has left without the paused member")
	}
	return nil
}

func TestWithNoRosterAKilledGetStaysForAMemberThatItHadMet(t *testing.T) {
	t.Parallel()
	t.Run("seconds before", func(t *testing.T) {
		Run(t, 0, func(f *Fleet) { f.Must(leavesAfterAKill(f, 2*time.Second)) })
	})
	t.Run("a moment before", func(t *testing.T) {
		Run(t, 0, func(f *Fleet) { knownbug.Expect(f, "early-kill-forgets-holder", leavesAfterAKill(f, 0)) })
	})
}
