package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mete/internal/status"
	"mete/internal/vault"
)

// These tests are about peers that have failed: that they say so, and that they get another try.

// shows waits until 'mete status' has these peers in a state, with a note that holds some words.
func (s *site) shows(names []string, state status.State, words string) {
	var said []byte
	shown := func() bool {
		p := spawn(s, s.dir, "status", "status", "--fleet", "fleet.json", "--key", "keys/p0.key", "--json")
		<-p.ended
		var view status.View
		said = p.output()
		json.NewDecoder(bytes.NewReader(said)).Decode(&view)
		right := 0
		for _, peer := range view.Peers[:min(len(names), len(view.Peers))] {
			if peer.State == state && strings.Contains(peer.Note, words) {
				right++
			}
		}
		return right == len(names) && p.cmd.ProcessState.Success()
	}
	if !until(shown) {
		s.Fatalf("%v are not shown as %s (%s):\n%s", names, state, words, said)
	}
}

// They stay for the fourth, with all the bytes held.
func TestStatusShowsPeersThatHaveFailed(t *testing.T) {
	s := newFlipSite(t, flipCase{peers: 4, flags: "--sha256 SUM --patience 1s"}, []byte("other data"))
	s.startAll(s.names[:3])
	for _, name := range s.names[:3] {
		s.peers[name].await(t, `"failed"`, 1)
	}
	s.shows(s.names[:3], status.Failed, "checksum")
}

// No node runs between its tries, and it has never had a job.
func TestStatusShowsAnAgentWhoseSyncCannotBegin(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.put("a", 10*chunkSize, "")
	s.start("p0", "agent", s.vault(vault.Config{}).url("p0"), "--every", "1h", "--settle", "0s", "--marker", "READY")
	s.shows(s.names, status.Postponed, "marker")
}

func TestStatusShowsAnAgentBetweenItsTries(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.put("a", 10*chunkSize, "")
	check(t, os.WriteFile(filepath.Join(s.dir, "sums"), fmt.Appendf(nil, "%x  a\n", sha256.Sum256(nil)), 0o644))
	s.start("p0", "agent", s.vault(vault.Config{}).url("p0"), "--every", "1h", "--settle", "0s", "--checksums", "sums")
	s.peers["p0"].await(t, "the sync failed", 1)
	s.shows(s.names, status.Failed, "checksum")
}

func TestStatusShowsAnAgentThatTheVaultHasShutOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.put("a", 10*chunkSize, "")
	var refusal atomic.Int32
	v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if code := refusal.Load(); code != 0 {
				w.WriteHeader(int(code))
			} else {
				h.ServeHTTP(w, r)
			}
		})
	})
	defer v.stop()
	s.start("p0", "agent", v.url("p0"), "--every", "50ms", "--settle", "0s")
	for code, words := range map[int32]string{http.StatusForbidden: "denied", http.StatusBadGateway: "does not answer"} {
		s.shows(s.names, status.Done, "")
		refusal.Store(code)
		s.shows(s.names, status.Postponed, words)
		refusal.Store(0)
	}
	s.shows(s.names, status.Done, "")
}

// A bad cache spoils one byte for a while. The fourth agent is down, so the three never hear that all have failed.
func TestAgentsTryAgainThoughAPeerIsDown(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	s.put("a", 400*chunkSize, "")
	check(t, os.WriteFile(filepath.Join(s.dir, "sums"), fmt.Appendf(nil, "%x  a\n", sha256.Sum256(randomBytes("a", 400*chunkSize))), 0o644))
	var cache flipper
	v := startVault(t, s.data, vault.Config{}, cache.before)
	defer v.stop()
	cache.always("/a", 123_456)
	for _, name := range s.names[:3] {
		s.start(name, "agent", v.url(name), "--every", "1s", "--settle", "0s", "--patience", "500ms", "--checksums", "sums")
	}
	for _, name := range s.names[:3] {
		s.peers[name].await(t, `"failed"`, 1)
	}
	cache.set(nil)
	s.reach(s.names[:3])
}

// Two of three go while all are in their second try, and before they have read anything in it.
func TestAnAgentEndsASecondTryThatTheOthersHaveLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	s.put("a", 300*chunkSize, "")
	check(t, os.WriteFile(filepath.Join(s.dir, "sums"), fmt.Appendf(nil, "%x  a\n", sha256.Sum256(nil)), 0o644))
	var (
		asked    sync.Map
		retrying atomic.Bool
		gone     = make(chan struct{})
	)
	v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reader, _, _ := r.BasicAuth()
			if _, again := asked.LoadOrStore(reader+r.Header.Get("Range"), true); again && r.Header.Get("Range") != "" {
				retrying.CompareAndSwap(false, reader == "p0")
				select {
				case <-gone:
				case <-r.Context().Done():
				}
			}
			h.ServeHTTP(w, r)
		})
	})
	defer v.stop()
	for _, name := range s.names {
		s.start(name, "agent", v.url(name), "--every", "1h", "--settle", "0s", "--beta", "0", "--patience", "500ms", "--checksums", "sums")
	}
	s.peers["p0"].await(t, "looking for the cause", 1)
	until(retrying.Load)
	s.peers["p1"].kill()
	s.peers["p2"].kill()
	close(gone)
	s.peers["p0"].await(t, `"failed"`, 1)
}

// The farewells of the run that failed are on record, and must send nobody away from the next.
func TestAMendedVaultServesAPeerThatIsLate(t *testing.T) {
	s := newFlipSite(t, flipCases["crash, --sha256"], nil)
	s.always("data", 123_456)
	s.startAll(s.names)
	s.refuse(s.names)
	s.set(nil)
	s.startAll(s.names[:5], "--verbose")
	s.exact(s.names[:5])
	// Either it has left, or it is calling the roll, with a second or more between calls to one member.
	p0, refusal := s.peers["p0"], []byte("peer=p5")
	calls := bytes.Count(p0.output(), refusal)
	until(func() bool { return p0.gone() || bytes.Count(p0.output(), refusal) >= calls+5 })
	s.startAll(s.names[5:])
	s.exact(s.names)
	for _, name := range s.names {
		s.peers[name].exits(t, 0)
	}
}
