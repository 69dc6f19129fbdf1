package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"mete/internal/fleet"
	"mete/internal/nudge"
	"mete/internal/source"
	"mete/internal/vault"
)

// With this pace no agent asks the vault of its own accord while a test lasts.
var asleep = []string{"--every", "100000h"}

// countingVault counts the requests that read no chunk, and those for the top folder.
func (s *site) countingVault() (v *testVault, asked, walks *atomic.Int64) {
	asked, walks = new(atomic.Int64), new(atomic.Int64)
	v = startVault(s, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Range") == "" {
				asked.Add(1)
			}
			if r.URL.Path == "/" {
				walks.Add(1)
			}
			h.ServeHTTP(w, r)
		})
	})
	s.Cleanup(v.stop)
	return v, asked, walks
}

func (s *site) startAgents(names []string, v *testVault, flags ...string) {
	for _, name := range names {
		s.start(name, append([]string{"agent", v.url(name)}, flags...)...)
	}
}

// No job runs before the first marker, so the nudges come in by the agents' own listeners.
func TestOneAgentThatSeesTheMarkerStartsTheFleet(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("a", 50*chunkSize, "")
	v, _, walks := s.countingVault()
	flags := []string{"--marker", "READY", "--settle", "1h", "--faults", "byzantine"}
	s.startAgents(s.names[:1], v, append(flags, "--every", "50ms")...)
	s.startAgents(s.names[1:], v, append(flags, asleep...)...)
	var versions []string
	for night := 1; night <= 2; night++ {
		for _, name := range s.names {
			s.peers[name].await(t, `"postponed".*marker`, night)
		}
		if night == 1 && walks.Load() > 0 {
			t.Error("the tree was listed while it had no marker")
		}
		s.put("a", 50*chunkSize, fmt.Sprint(night))
		s.put("READY", 0, "")
		versions = append(versions, s.reach(s.names, versions...))
		check(t, os.Remove(filepath.Join(s.data, "READY")))
	}
}

func TestACommandOrASignalStartsTheFleet(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("deep/a", 50*chunkSize, "")
	v := s.vault(vault.Config{})
	spawn(t, s.dir, "early", "sync", "--fleet", "fleet.json", "--key", "keys/p1.key").exits(t, 1)
	s.startAgents(s.names, v, append(asleep, "--settle", "1h")...)
	for _, name := range s.names {
		s.peers[name].await(t, "waiting for it to settle", 1)
	}
	s.run("sync", "--fleet", "fleet.json", "--key", "keys/p1.key")
	first := s.reach(s.names)
	s.put("deep/a", 50*chunkSize, "second")
	s.peers["p3"].signal(syscall.SIGUSR1)
	s.reach(s.names, first)
}

func TestALyingNudgeCostsOneRequest(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.put("a", 10*chunkSize, "")
	s.put("READY", 0, "")
	v, asked, _ := s.countingVault()
	s.startAgents(s.names[:1], v, append(asleep, "--marker", "READY", "--settle", "1h", "--faults", "byzantine", "--beta", "0.5")...)
	first := s.reach(s.names[:1])

	roster, err := fleet.Load(filepath.Join(s.dir, "fleet.json"))
	check(t, err)
	lie := func(name string, times int) {
		key, err := fleet.LoadKey(filepath.Join(s.dir, "keys", name+".key"))
		check(t, err)
		id, err := fleet.NewIdentity(roster, key)
		check(t, err)
		for n := range times {
			tags := nudge.TagsOf([]source.Page{{Name: fmt.Sprint(n)}})
			check(t, nudge.Caller{Roster: roster, Identity: id}.Call(t.Context(), 0, tags, nudge.Started|nudge.Ordered))
		}
	}
	before := asked.Load()
	lie("p1", 50)
	until(func() bool { return asked.Load() > before })
	if got := asked.Load() - before; got != 1 {
		t.Errorf("50 false nudges cost %d requests", got)
	}

	// Half an upload is there, by a publisher who left the marker. No peer can say that it is whole.
	s.put("a", 10*chunkSize, "second")
	s.peers["p0"].signal(syscall.SIGUSR1)
	s.peers["p0"].await(t, "waiting for it to settle", 1)
	before = asked.Load()
	lie("p2", 50)
	until(func() bool { return asked.Load() > before })
	sum, _ := treeSum(filepath.Join(s.dir, "out/p0/current"))
	if got := asked.Load() - before; got != 1 || sum != first || bytes.Count(s.peers["p0"].output(), []byte(`"event":"start"`)) != 1 {
		t.Errorf("%d requests, and:\n%s", got, s.peers["p0"].output())
	}
}

// The first agent would never look for itself, and cannot be reached until the other is idle again.
func TestAnAgentThatMissedTheNudgesCatchesUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	s.put("a", 10*chunkSize, "")
	v := s.vault(vault.Config{})
	hidden := freeAddress()
	s.startAgents(s.names[:1], v, append(asleep, "--settle", "0s", "--rule", "direct", "--listen", hidden)...)
	first := s.reach(s.names[:1])
	s.put("a", 10*chunkSize, "second")
	s.startAgents(s.names[1:], v, "--settle", "0s", "--rule", "direct", "--every", "100ms")
	s.reach(s.names[1:])

	roster, err := fleet.Load(filepath.Join(s.dir, "fleet.json"))
	check(t, err)
	door, err := net.Listen("tcp", roster.Peers[0].Addr)
	check(t, err)
	defer door.Close()
	go func() {
		for caller, err := door.Accept(); err == nil; caller, err = door.Accept() {
			if callee, err := net.Dial("tcp", hidden); err == nil {
				go func() { io.Copy(callee, caller); callee.Close() }()
				go func() { io.Copy(caller, callee); caller.Close() }()
			}
		}
	}()
	s.reach(s.names, first)
}
