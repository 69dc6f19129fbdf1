package main

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/vault"
)

// Only p0's host shows a sum, which fails the whole fleet. Then the vault is mended, and its ETag stays.
func TestAHeardSumThatHasFailedDoesNotOutliveTheVaultsFault(t *testing.T) {
	t.Parallel()
	data := randomBytes("data", flipChunks*chunkSize)
	sumOf := func(b []byte) string {
		sum := md5.Sum(b)
		return base64.StdEncoding.EncodeToString(sum[:])
	}
	for name, c := range map[string]struct {
		before, after string
		damaged       bool // at first, every read of the first byte is
		away          bool // p0 is, later
	}{
		"removed":                  {before: sumOf(nil)},
		"corrected":                {before: sumOf(nil), after: sumOf(data)},
		"was right":                {before: sumOf(data), damaged: true, away: true},
		"was right, and is hidden": {before: sumOf(data), damaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3)
			check(t, os.WriteFile(s.data, data, 0o644))
			var f flipper
			var shown atomic.Value
			v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
				h = f.before(h)
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if reader, _, _ := r.BasicAuth(); reader == "p0" && r.Method == http.MethodHead && shown.Load() != "" {
						w.Header().Set("Content-MD5", shown.Load().(string))
					}
					h.ServeHTTP(w, r)
				})
			})
			t.Cleanup(v.stop)
			shown.Store(c.before)
			f.set(func(_ string, from, _ int) (int, bool) { return 0, c.damaged && from == 0 })
			for _, name := range s.names {
				s.start(name, "get", v.url(name), "--patience", "1m")
			}
			for _, name := range s.names {
				s.peers[name].exits(t, 1)
			}

			shown.Store(c.after)
			f.set(nil)
			names, flags := s.names, []string{"--patience", "1m"}
			if c.away {
				names, flags = names[1:], []string{"--patience", "1s", "--overdraft", "1000"}
			}
			for _, name := range names {
				s.start(name, append([]string{"get", v.url(name)}, flags...)...)
			}
			for _, name := range names {
				if s.peers[name].await(t, `"event":"(done|failed)"`, 1); !s.holds(name, data) {
					t.Errorf("%s has no exact copy:\n%s", name, s.peers[name].output())
				}
			}
		})
	}
}

// The first read has a flipped bit and is saved, and then the peer is killed. The sum that spared a second read is never shown again.
func TestASumThatSparedASecondReadOutlastsARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	data := randomBytes("data", flipChunks*chunkSize)
	check(t, os.WriteFile(s.data, data, 0o644))
	sum := md5.Sum(data)
	var f flipper
	var restarted atomic.Bool
	var first atomic.Pointer[string] // the range that it asks for first
	v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		h = f.before(h)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch span := r.Header.Get("Range"); {
			case restarted.Load():
			case r.Method == http.MethodHead:
				w.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
			case !first.CompareAndSwap(nil, &span):
				<-r.Context().Done()
				return
			}
			h.ServeHTTP(w, r)
		})
	})
	t.Cleanup(v.stop)
	f.set(func(_ string, from, _ int) (int, bool) { return from, len(f.readers) == 0 })
	s.start("p0", "get", v.url("p0"), "--read-twice", "always")
	s.peers["p0"].await(t, `"event":"saved"`, 1)
	s.peers["p0"].kill()
	restarted.Store(true)
	if p := s.getAlone(0, v.url("p0"), "--read-twice", "always"); !s.holds("p0", data) {
		t.Errorf("it says done, and has a wrong copy:\n%s", p.output())
	}
}

// A run is stopped before its verdict on a wrong sum, which the vault then takes back.
func TestAWrongSumDoesNotOutliveAStoppedRun(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	data := randomBytes("data", flipChunks*chunkSize)
	check(t, os.WriteFile(s.data, data, 0o644))
	var mended atomic.Bool
	v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodHead && !mended.Load() {
				w.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(make([]byte, md5.Size)))
			}
			h.ServeHTTP(w, r)
		})
	})
	t.Cleanup(v.stop)
	v.holdAfter(0)
	s.start("p0", "get", v.url("p0"))
	s.peers["p0"].await(t, `"event":"start"`, 1)
	s.peers["p0"].kill()
	mended.Store(true)
	v.resume()
	s.start("p0", "get", v.url("p0"))
	var broken error
	if s.peers["p0"].await(t, `"event":"(done|failed)"`, 1); !s.holds("p0", data) {
		broken = errors.New("the next run fails by a sum that the vault no longer gives")
	}
	knownbug.Expect(t, "stopped-run-passes-sum-back", broken)
}
