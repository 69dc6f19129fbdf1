package nightly

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

// These tests are of ordinary faults after which a live node could be left to wait for ever.

var thinLink = []string{"--download-limit", "10kB"}

// stranded returns an error unless all these gets say done.
func stranded(peers ...*Peer) error {
	for _, p := range peers {
		if !Until(func() bool { return p.Count(DoneEvent) > 0 }) {
			return fmt.Errorf("%s still waits", p.Name)
		}
	}
	return nil
}

func TestAGetStaysForABorrowerThatStalls(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		r, follower := releaser{Fleet: f}, f.Followers(1)[0]
		r.publish("A", "A")
		follower.Get(append(thinLink, "--release", "current", "--include", "/large")...)
		f.Peers.Get("--release", "current")
		f.Peers.Await(DoneEvent)
		time.Sleep(5 * time.Second)
		f.Net.Pause(follower.Name)
		time.Sleep(15 * time.Second)
		f.Net.Heal()
		knownbug.Expect(f, "gets-leave-borrowing-follower", stranded(follower))
	})
}

func TestABorrowerLooksBeyondTheNodeThatItJoinedBy(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		r, nodes := releaser{f, []string{"--release", "current", "--members", "3", "--beta", "0.4", "--every", "2s"}}, f.Joiners(3)
		r.publish("A", "A")
		nodes.Agent(r.flags...)
		r.reach("A", nodes...)
		entry := nodes[0]
		follower := f.Follower("f0", "--secret", filepath.Join(f.Dir, "secret"), "--join", entry.Name+":7946")
		f.Net.Refuse(follower.Name) // so it learns of no node by being called
		follower.Agent(append(r.flags, "--include", "/large")...)
		r.reach("A", follower)
		time.Sleep(20 * time.Second)
		entry.Stop()
		r.publish("B", "B")
		r.reach("B", nodes[1:]...)
		var broken error
		if !Until(func() bool { return isOn(follower, "B") }) {
			broken = errors.New("it lacks a release that two agents have")
		}
		knownbug.Expect(f, "borrower-asks-only-join-node", broken)
	})
}

func TestALenderRepairsARottenPieceThatABorrowerAsksFor(t *testing.T) {
	runReleases(t, 1, nil, func(r releaser) {
		follower := r.Followers(1)[0]
		large, err := os.OpenFile(filepath.Join(r.Peers[0].Out, "current/large"), os.O_WRONLY, 0)
		r.Must(err)
		before, err := large.Stat()
		r.Must(err)
		_, err = large.WriteAt([]byte("rot"), releaseChunks*ChunkSize/2)
		r.Must(errors.Join(err, large.Close(), os.Chtimes(large.Name(), time.Time{}, before.ModTime())))
		follower.Get("--release", "current", "--include", "/large")
		knownbug.Expect(r, "rotten-lender-is-never-told", stranded(follower))
	})
}

func TestEveryGetStopsIfItsReleaseHasLostAnObject(t *testing.T) {
	Run(t, 6, func(f *Fleet) {
		const text = "the lost file"
		r := releaser{Fleet: f}
		r.publish("A", "A")
		f.WriteFile("src/small", []byte(text))
		r.publish("B", "A")
		f.Must(filepath.WalkDir(r.repository(), func(path string, _ fs.DirEntry, err error) error {
			if stored, _ := os.ReadFile(path); strings.Contains(string(stored), text) {
				return os.Remove(path)
			}
			return err
		}))
		f.Peers.Get("--release", "B")
		var broken error
		if !Until(func() bool { return !slices.ContainsFunc(f.Peers, func(p *Peer) bool { return !p.Exited() }) }) {
			broken = errors.New("some members still wait for those that have failed")
		}
		knownbug.Expect(f, "lost-object-strands-fleet", broken)
	})
}

// awaitLastHolder starts four gets with no roster, and returns once all but the first have finished. That one holds a seat.
func awaitLastHolder(f *Fleet) (last *Peer, rest Peers, flags []string) {
	f.Vault.Put("a", Chunks(600, "a"))
	nodes, flags := f.Joiners(4), []string{"--members", "4"}
	last, rest = nodes[0], nodes[1:]
	last.Get(append(flags, thinLink...)...)
	rest.Get(flags...)
	rest.AwaitDone()
	last.Await(`"role":"member"`)
	time.Sleep(10 * time.Second)
	return last, rest, flags
}

// leftEarly returns an error if any of these gets has exited.
func leftEarly(peers Peers) error {
	if at := slices.IndexFunc(peers, func(p *Peer) bool { return p.Exited() }); at >= 0 {
		return fmt.Errorf("%s has left", peers[at].Name)
	}
	return nil
}

func TestGetsStayForAHolderThatIsSlowToStartAgain(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		last, rest, flags := awaitLastHolder(f)
		f.Vault.Refuse(http.StatusServiceUnavailable)
		last.Stop()
		last.Get(flags...)
		time.Sleep(time.Minute)
		knownbug.Expect(f, "gets-leave-restarting-holder", leftEarly(rest))
	})
}

func TestRestartedGetsStayForAPausedHolder(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		last, rest, flags := awaitLastHolder(f)
		f.Net.Pause(last.Name)
		for _, p := range rest {
			p.Stop()
			p.Get(flags...)
			p.AwaitDone()
		}
		time.Sleep(2 * time.Minute)
		knownbug.Expect(f, "restarted-gets-forget-paused-holder", leftEarly(rest))
	})
}
