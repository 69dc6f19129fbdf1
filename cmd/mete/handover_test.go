package main

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/vault"
)

// These tests are about a get that only waits, and the next one on its output. See also get-handover.txtar.

// next starts another get for a peer, beside the one that it has.
func (s *site) next(name string, args ...string) *process {
	p := spawn(s, s.dir, name+"-next", slices.Concat([]string{"get"}, args, peerArgs(name))...)
	s.Cleanup(p.kill)
	return p
}

func (s *site) isExact(name string) bool {
	sum, _ := treeSum(filepath.Join(s.dir, "out", name))
	return sum == s.truth()
}

// A straggler whose fleet has gone would wait for good, and its lock would refuse every later night.
func TestAGetThatWaitsGivesWay(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.put("a", 300*chunkSize, "")
	v, metrics := s.vault(vault.Config{}), freeAddress()
	s.start("p0", "get", v.url("p0"), "--beta", "0", "--patience", "0s", "--linger", "1h", "--metrics", metrics) // so no later read ends its wait
	s.peers["p0"].await(t, `"waiting"`, 1)

	next := s.next("p0", v.url("p0"), "--metrics", metrics)
	s.peers["p0"].exits(t, 4)
	s.peers["p0"] = next
	s.start("p1", "get", v.url("p1"))
	s.start("p2", "get", v.url("p2"))
	for _, name := range s.names {
		if s.peers[name].exits(t, 0); !s.isExact(name) {
			t.Errorf("%s has a wrong copy", name)
		}
	}
}

func TestAGetThatWaitsForTheVaultGivesWay(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.put("a", 10*chunkSize, "")
	down := startVault(t, s.data, vault.Config{}, func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	})
	defer down.stop()
	s.start("p0", "get", down.url("p0"))
	if !until(s.offers) {
		t.Fatalf("it never offered its output:\n%s", s.peers["p0"].output())
	}
	s.next("p0", s.vault(vault.Config{}).url("p0")).exits(t, 0)
	s.peers["p0"].exits(t, 4)
}

// offers reports whether p0 would give way.
func (s *site) offers() bool {
	_, err := os.Stat(filepath.Join(s.dir, "out/.p0.mete/offered"))
	return err == nil
}

func TestAGetThatHasStoppedWaitingKeepsItsOutput(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	s.put("a", 100*chunkSize, "")
	v := s.vault(vault.Config{})
	flags := []string{"--linger", "1h", "--beta", "0.5", "--patience", "1s"}
	s.start("p0", append([]string{"get", v.url("p0"), "--max-reads", "1"}, flags...)...)
	s.peers["p0"].await(t, `"waiting"`, 1)
	s.start("p1", append([]string{"get", v.url("p1")}, flags...)...)
	s.peers["p0"].await(t, `"done"`, 1)
	if !until(func() bool { return !s.offers() }) {
		t.Fatal("the offer stands")
	}
	next := s.next("p0", v.url("p0"))
	next.exits(t, 1)
	next.await(t, "in use by another mete process", 1)
}

// Were two servers ousted by a slip, the late peer would have nobody to ask.
func TestARunWithNoJobTakesNothingOver(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.put("a", 300*chunkSize, "")
	check(t, os.Mkdir(filepath.Join(s.data, "empty"), 0o755))
	v := s.vault(vault.Config{})
	flags := []string{"--beta", "0.34", "--patience", "1s"}
	start := func(name string) { s.start(name, append([]string{"get", v.url(name)}, flags...)...) }
	start("p0")
	start("p1")
	for _, name := range s.names[:2] {
		s.peers[name].await(t, `"done"`, 1)
		for _, slip := range [][]string{{v.url(name) + "typo/"}, {v.url(name) + "empty/"}, {v.url(name), "--rule", "seal"}} {
			s.next(name, append(slip, flags...)...).exits(t, 1)
		}
	}
	start("p2")
	for _, name := range s.names {
		if s.peers[name].exits(t, 0); bytes.Contains(s.peers[name].output(), []byte("another run wants")) {
			t.Errorf("%s gave way", name)
		}
	}
}

// To give up on a run that is slow to stop would leave the output with neither.
func TestTheNextRunWaitsForOneThatIsSlowToStop(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	s.put("a", 10*chunkSize, "")
	url := s.vault(vault.Config{}).url("p0")
	s.start("p0", "get", url, "--beta", "0.5", "--patience", "0s")
	s.peers["p0"].await(t, `"done"`, 1)
	s.peers["p0"].signal(syscall.SIGSTOP)
	next := s.next("p0", url, "--beta", "0.5", "--linger", "0s")
	next.await(t, "taking over once it has stopped", 1)
	s.peers["p0"].signal(syscall.SIGCONT)
	s.peers["p0"].exits(t, 4)
	next.exits(t, 0)
}

// The early peers have read their shares, so no read can tell them that the version is gone.
func TestAGetThatWaitsForAReplacedVersionStops(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.put("a", 400*chunkSize, "")
	v := s.vault(vault.Config{})
	start := func(name string) { s.start(name, "get", v.url(name), "--beta", "0.25", "--patience", "1s") }
	for _, name := range s.names[:2] {
		start(name)
	}
	for _, name := range s.names[:2] {
		s.peers[name].await(t, `"waiting".*seem to be gone`, 1)
	}
	s.put("a", 401*chunkSize, "second")
	for _, name := range s.names[2:] {
		start(name)
	}
	for _, name := range s.names[:2] {
		s.peers[name].exits(t, 1)
		s.peers[name].await(t, "the dataset changed in the vault", 1)
	}
	for _, name := range s.names[:2] {
		start(name)
	}
	for _, name := range s.names {
		if s.peers[name].exits(t, 0); !s.isExact(name) {
			t.Errorf("%s has a wrong copy", name)
		}
	}
}

// cloned has p0, p1 and a copy of p2's machine, which has another address, work on a file. before comes first.
func cloned(t *testing.T, before func(s *site, get []string)) (s *site, clone *process) {
	s = newSite(t, 3)
	s.put("a", 300*chunkSize, "")
	v := s.vault(vault.Config{})
	get := func(name string) []string { return []string{"get", v.url(name), "--beta", "0.34", "--patience", "1s"} }
	before(s, get("p2"))
	s.start("p0", get("p0")...)
	s.start("p1", get("p1")...)
	clone = spawn(t, s.dir, "clone", slices.Concat(get("p2"), peerArgs("p2"), []string{"--out", "out/clone", "--listen", freeAddress()})...)
	t.Cleanup(clone.kill)
	return s, clone
}

func TestTheFleetWaitsForAPausedOriginalThoughItsCloneIsDone(t *testing.T) {
	t.Parallel()
	s, clone := cloned(t, func(s *site, get []string) {
		s.start("p2", get...)
		s.peers["p2"].await(t, `"start"`, 1)
		s.peers["p2"].signal(syscall.SIGSTOP)
	})
	left := func() bool { return s.peers["p0"].gone() || s.peers["p1"].gone() }
	if !until(func() bool { return left() || bytes.Contains(clone.output(), []byte("its own key")) }) || left() {
		t.Fatal("the fleet has left the member at p2's address without a copy, or the clone has not noticed that one")
	}
	s.peers["p2"].signal(syscall.SIGCONT)
	for _, name := range s.names {
		if s.peers[name].exits(t, 0); !s.isExact(name) {
			t.Errorf("%s has a wrong copy", name)
		}
	}
}

// Nothing is at the original's address, so the clone is just like a member whose port cannot be reached.
func TestACloneStrandsAnOriginalThatHasYetToStart(t *testing.T) {
	t.Parallel()
	s, _ := cloned(t, func(*site, []string) {})
	var broken error
	if until(func() bool { return s.peers["p0"].gone() && s.peers["p1"].gone() }) {
		broken = errors.New("the fleet has left, and the member at p2's address has no copy")
	}
	knownbug.Expect(t, "clone-strands-original", broken)
}
