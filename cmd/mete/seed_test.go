package main

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/vault"
)

// smallQuorums makes the quorum of a one-piece file, among five peers, smaller than their two liars. Large fleets have that at any risk.
var smallQuorums = []string{"--faults=byzantine", "--beta=0.4", "--risk=0.5", "--patience=1s"}

const (
	oldSeedWarning = "the seed was not within --seed-life"
	longLife       = "--seed-life=240h" // which no test outlasts
	pastLongLife   = 300 * time.Hour
)

// datedVault's clock is ahead by as much as the test says.
func (s *site) datedVault() (v *testVault, ahead *atomic.Int64) {
	ahead = new(atomic.Int64)
	v = startVault(s, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Date", time.Now().Add(time.Duration(ahead.Load())).UTC().Format(http.TimeFormat))
			h.ServeHTTP(w, r)
		})
	})
	s.Cleanup(v.stop)
	return v, ahead
}

// beginsUnderOldSeed runs a peer until it has started.
func (s *site) beginsUnderOldSeed(name string, v *testVault, flags []string) bool {
	s.start(name, append([]string{"get", v.url(name)}, flags...)...)
	s.peers[name].await(s, `"event":"start"`, 1)
	s.peers[name].kill()
	return bytes.Contains(s.peers[name].output(), []byte(oldSeedWarning))
}

func TestASeedsAgeIsJudgedOnceForANight(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("a", chunkSize, "")
	v, ahead := s.datedVault()
	flags := append(slices.Clone(smallQuorums), longLife, "--seed", job.NewSeed(time.Now()))
	v.holdAfter(0)
	for _, name := range s.names {
		if s.beginsUnderOldSeed(name, v, flags) {
			t.Fatalf("%s takes a new seed for old", name)
		}
	}
	v.resume()
	ahead.Store(int64(pastLongLife))
	s.night(v, flags...)
	s.peers["p0"].await(t, "began while its seed was fresh", 1)

	// That night is over. Whoever loses the copy begins another.
	check(t, os.RemoveAll(filepath.Join(s.dir, "out", "p0")))
	if !s.beginsUnderOldSeed("p0", v, flags) {
		t.Error("a peer that had finished still trusts the orders, long after")
	}
}

func TestASlowClockDoesNotMakeASeedFresh(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("a", chunkSize, "")
	v, ahead := s.datedVault()
	flags := append(slices.Clone(smallQuorums), longLife, "--seed", job.NewSeed(time.Now()))
	ahead.Store(int64(pastLongLife))
	if !s.beginsUnderOldSeed("p0", v, flags) {
		t.Error("the seed is old by the vault's clock, but the peer went by its own")
	}
	ahead.Store(0)
	if !s.beginsUnderOldSeed("p0", v, flags) {
		t.Error("a restart made the seed fresh again")
	}
	s.peers["p0"].await(t, "set it and give every peer a new seed", 1)
	if flags[len(flags)-1] = job.NewSeed(time.Now()); s.beginsUnderOldSeed("p0", v, flags) {
		t.Error("the clock is set and the seed is new, as the warning asked, but it is taken for old")
	}
	ahead.Store(int64(-pastLongLife))
	flags[len(flags)-1] = job.NewSeed(time.Now().Add(-pastLongLife))
	if !s.beginsUnderOldSeed("p1", v, flags) {
		t.Error("the seed is old by the peer's clock, but it went by the vault's")
	}

	// It is the core that must heed the verdict.
	s.start("p1", append([]string{"get", v.url("p1")}, flags...)...)
	s.peers["p1"].await(t, `"event":"waiting".*waits for 3 peers.*mete fleet seed`, 1)
}

func TestAReinstalledPeerFinishesUnderAnOldSeed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("a", chunkSize, "")
	v, ahead := s.datedVault()
	get := append([]string{"get", v.url("reader"), "--linger=1h", longLife, "--seed", job.NewSeed(time.Now())}, smallQuorums...)
	for _, name := range s.names[:4] {
		s.start(name, get...)
	}
	for _, name := range s.names[:4] {
		s.said(name, 1)
	}
	s.peers["p3"].kill()
	ahead.Store(int64(pastLongLife))
	s.start("p4", get...)
	s.said("p4", 1)
	s.peers["p4"].await(t, oldSeedWarning, 1)
	if sum, err := treeSum(filepath.Join(s.dir, "out", "p4")); sum != s.truth() {
		t.Errorf("p4 has a wrong copy (%v)", err)
	}
}

func TestALargeFleetWithNoHashNeedsASeedOrTrustedOrders(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	hosts := fmt.Sprintln("p0", freeAddress(), "here")
	for n := 1; n < 200; n++ {
		hosts += fmt.Sprintf("p%d 127.0.0.1:%d nowhere\n", n, n) // they are never started
	}
	check(t, os.WriteFile(filepath.Join(s.dir, "hosts"), []byte(hosts), 0o644))
	s.run("fleet", "init", "hosts", "--dir", ".")
	s.put("a", 100*chunkSize, "")
	v := s.vault(vault.Config{})
	s.start("p0", "get", v.url("p0"), "--faults=byzantine")
	s.peers["p0"].exits(t, 1)
	s.peers["p0"].await(t, "mete fleet seed.*--checksums.*mete seal.*--risk 0.*--trust-orders", 1)
	if billed, _, _ := v.takeBill(); billed > 0 {
		t.Errorf("a refused run read %d chunks", billed)
	}
	plan := []string{"plan", v.url("p0"), "--fleet=fleet.json", "--faults=byzantine"}
	s.run(plan...).await(t, `(?s)\nSeed +needed.*mete fleet seed.*\nWith --risk 0.* reads \d`, 1)
	s.run(append(plan, "--seed", job.NewSeed(time.Now().Add(-pastLongLife)))...).await(t, `\nSeed +this one is not within`, 1)

	seed := strings.TrimSpace(string(s.run("fleet", "seed").output()))
	for _, way := range []string{"--seed=" + seed, "--trust-orders", "--risk=0"} {
		if s.beginsUnderOldSeed("p0", v, []string{"--faults=byzantine", longLife, way}) {
			t.Errorf("with %s the peer wants a fresh seed", way)
		}
	}
}

// At the default --beta the liars among three peers come to 0.9.
func TestOneLiarOfThreeForgesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.put("a", 300*chunkSize, "")
	forged := filepath.Join(s.dir, "forged", "data")
	replaceFile(t, forged, "a", randomBytes("forged", 300*chunkSize))
	for n, data := range []string{forged, s.data, s.data} { // p0 is the honest program, fed other bytes
		v := startVault(t, filepath.Join(data, "a"), vault.Config{}, spoilers["one-etag"])
		t.Cleanup(v.stop)
		s.start(s.names[n], "get", v.url(s.names[n]), "--faults=byzantine", "--linger=1h")
	}
	for _, name := range s.names[1:] {
		s.said(name, 1)
		if got, _ := os.ReadFile(filepath.Join(s.dir, "out", name)); !bytes.Equal(got, randomBytes("a", 300*chunkSize)) {
			t.Errorf("%s said done with a forgery", name)
		}
	}
}

func TestANewSeedAloneMakesNoNewVersion(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.put("a", 50*chunkSize, "")
	v := s.vault(vault.Config{})
	renew := func() { replaceFile(t, filepath.Join(s.dir, "seeds"), "seed", []byte(job.NewSeed(time.Now())+"\n")) }
	start := func(name string) {
		s.start(name, "agent", v.url(name), "--faults=byzantine", "--seed-file=seeds/seed", "--every=100ms", "--settle=0s", "--keep=1", "--patience=1h")
	}
	folders := func() []string {
		found, _ := filepath.Glob(filepath.Join(s.dir, "out", "p0", "versions", "0*"))
		return found
	}
	renew()
	for _, name := range s.names {
		start(name)
	}
	s.reach(s.names)
	first := folders()
	inUse, err := os.Stat(first[0])
	check(t, err)
	v.takeBill()
	unchanged := func(when string) {
		t.Helper()
		if now, err := os.Stat(first[0]); !slices.Equal(folders(), first) || err != nil || !os.SameFile(now, inUse) {
			t.Fatalf("%s the shelf has %v, and had %v", when, folders(), first)
		}
	}
	for night := 2; night <= 5; night++ {
		renew()
		s.peers["p0"].await(t, `"event":"switched"`, night)
		unchanged("after a new seed")
	}
	s.signal(s.names[:1], syscall.SIGTERM)
	s.peers["p0"].exits(t, 0)
	renew()
	start("p0")
	s.peers["p0"].await(t, `"event":"switched"`, 1)
	unchanged("after a restart under a new seed")
	s.readsOnly("under new seeds", v)

	// A node that is reinstalled knows only the latest seed. The others serve it under that.
	s.peers["p2"].kill()
	check(t, os.RemoveAll(filepath.Join(s.dir, "out", "p2")))
	start("p2")
	s.reach(s.names)
}

func TestANewRosterOrReleaseLeavesACopyWhereItIs(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"crash", "seal"} {
		t.Run(rule, func(t *testing.T) {
			s, faults := newShop(t), "--faults=crash"
			if rule == "seal" {
				published, err := os.ReadFile("testdata/0790001/shop.seal") // which the copy was made under
				check(t, err)
				s.set(".mete.seal", published)
				faults = "--faults=byzantine"
			}
			recorded, err := filepath.Abs("testdata/0790001/get-" + rule + "-finished.tgz")
			check(t, err)
			s.shell("tar -xzf '" + recorded + "' --no-same-owner")
			s.peers["p0"] = &process{log: filepath.Join(s.dir, "p0.log")}
			s.noteSaved()
			out := filepath.Join(s.dir, "out", "p0")
			inUse, err := os.Stat(out)
			check(t, err)
			for _, change := range []string{"the upgrade", "a new roster", "nothing"} {
				if change == "a new roster" {
					s.run("fleet", "rekey", "p0")
				}
				s.finish("get", faults)
				if now, _ := os.Stat(out); !os.SameFile(now, inUse) {
					t.Fatalf("after %s the copy was replaced", change)
				}
			}
		})
	}
}

// An outage can make a look last for days. Here the second seed is an old one, only so that it shows which the job has.
func TestAnAgentBeginsNoJobUnderASeedThatWasReplacedWhileItLooked(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("a", chunkSize, "")
	s.put("READY", 1, "")
	asked, replaced := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asked) })
	v := startVault(s, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ask()
			<-replaced
			h.ServeHTTP(w, r)
		})
	})
	s.Cleanup(v.stop)
	handOut := func(drawn time.Time) {
		replaceFile(t, filepath.Join(s.dir, "seeds"), "seed", []byte(job.NewSeed(drawn)+"\n"))
	}
	handOut(time.Now())
	s.start("p0", append([]string{"agent", v.url("p0"), longLife, "--seed-file=seeds/seed", "--marker=READY", "--every=1h"}, smallQuorums...)...)
	<-asked
	handOut(time.Now().Add(-pastLongLife))
	close(replaced)
	const start = `"event":"start"`
	s.peers["p0"].await(t, start, 1)
	if before, _, _ := bytes.Cut(s.peers["p0"].output(), []byte(start)); !bytes.Contains(before, []byte(oldSeedWarning)) {
		t.Error("its first job is under the seed that was withdrawn")
	}
}

// The job under the new seed cannot begin until the vault is back.
func TestAnAgentStopsAJobWhoseSeedIsReplacedDuringAnOutage(t *testing.T) {
	t.Parallel()
	s := newSite(t, 5)
	s.put("a", chunkSize, "")
	var down atomic.Bool
	v := startVault(s, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if down.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			h.ServeHTTP(w, r)
		})
	})
	s.Cleanup(v.stop)
	handOut := func(seed string) { replaceFile(t, filepath.Join(s.dir, "seeds"), "seed", []byte(seed+"\n")) }
	const start, stops = `"event":"start"`, "the sync under the old one stops"
	first := job.NewSeed(time.Now())
	handOut(first)
	s.start("p0", append([]string{"agent", v.url("p0"), longLife, "--seed-file=seeds/seed", "--every=200ms", "--settle=0s"}, smallQuorums...)...)
	s.peers["p0"].await(t, start, 1)

	down.Store(true)
	handOut(job.NewSeed(time.Now()))
	s.peers["p0"].await(t, stops, 1)
	handOut(first)
	s.peers["p0"].await(t, start, 2)

	handOut(job.NewSeed(time.Now()))
	s.peers["p0"].await(t, stops, 2)
	down.Store(false)
	s.peers["p0"].await(t, start, 3)
}
