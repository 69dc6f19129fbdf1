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
