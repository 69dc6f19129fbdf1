package main

import (
	"bytes"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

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
