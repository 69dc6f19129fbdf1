package main

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"mete/internal/knownbug"
	"mete/internal/testsize"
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
			testsize.Sample(t, 2)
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
	f.once("", 1, anySize)
	s.start("p0", "get", v.url("p0"), "--read-twice", "always")
	s.peers["p0"].await(t, `"event":"saved"`, 1)
	s.peers["p0"].kill()
	restarted.Store(true)
	if p := s.getAlone(0, v.url("p0"), "--read-twice", "always"); !s.holds("p0", data) {
		t.Errorf("it says done, and has a wrong copy:\n%s", p.output())
	}
}

// A run is stopped before it has tried a wrong sum, which the vault then takes back.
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
	v.drain(t)
	mended.Store(true)
	v.resume()
	s.start("p0", "get", v.url("p0"))
	var broken error
	if s.peers["p0"].await(t, `"event":"(done|failed)"`, 1); !s.holds("p0", data) {
		broken = errors.New("the next run fails by a sum that the vault no longer gives")
	}
	knownbug.Expect(t, "stopped-run-passes-sum-back", broken)
}

// Until it fails, this peer sees all that it does in the last test. But here the sum was right, and the vault now only hides it.
func TestARightSumThatIsHiddenAfterAStopStillFailsTheRun(t *testing.T) {
	s, v, data, f, shown := summedSite(t)
	shown.Store(new(md5.Sum(data)))
	v.holdAfter(0)
	s.start("p0", "get", v.url("p0"))
	s.peers["p0"].await(t, `"event":"start"`, 1)
	s.peers["p0"].kill()
	v.drain(t)
	shown.Store(nil)
	f.always("", 0)
	v.resume()
	s.start("p0", "get", v.url("p0"))
	if s.peers["p0"].await(t, `"event":"(done|failed)"`, 1); bytes.Contains(s.peers["p0"].output(), []byte(`"event":"done"`)) {
		t.Errorf("it says done, though every read was damaged:\n%s", s.peers["p0"].output())
	}
}

// summedSite has one peer and a vault that shows whatever sum is stored, if any.
func summedSite(t *testing.T) (s *site, v *testVault, data []byte, f *flipper, shown *atomic.Pointer[[md5.Size]byte]) {
	t.Parallel()
	s, data, f, shown = newSite(t, 1), randomBytes("data", flipChunks*chunkSize), new(flipper), new(atomic.Pointer[[md5.Size]byte])
	check(t, os.WriteFile(s.data, data, 0o644))
	v = startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
		h = f.before(h)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if sum := shown.Load(); sum != nil && r.Method == http.MethodHead {
				w.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
			}
			h.ServeHTTP(w, r)
		})
	})
	t.Cleanup(v.stop)
	return s, v, data, f, shown
}

// The run is killed in its second try.
func TestASumThatWasSeenToFailDoesNotOutliveAKilledRun(t *testing.T) {
	s, v, data, f, shown := summedSite(t)
	shown.Store(new([md5.Size]byte))
	var again sync.Once
	v.holdAfter(0)
	s.start("p0", "get", v.url("p0"))
	p := s.peers["p0"]
	f.set(func(string, int, int) (int, bool) {
		if bytes.Contains(p.output(), []byte("does not match its checksum; looking")) {
			again.Do(func() { v.holdAfter(0) })
		}
		return 0, false
	})
	v.resume()
	p.await(t, "does not match its checksum; looking", 1)
	if !until(v.holding) {
		t.Fatalf("it makes no second try:\n%s", s.peers["p0"].output())
	}
	s.peers["p0"].kill()
	v.drain(t)
	shown.Store(nil)
	v.resume()
	if p := s.getAlone(0, v.url("p0")); !s.holds("p0", data) {
		t.Errorf("it says done, and has a wrong copy:\n%s", p.output())
	}
}

// The sum was right. The job that failed by it is put by, with the damage, and so is a donor at every start of the next.
func TestAFileThatFailedItsSumIsNotInheritedOnceThatIsGone(t *testing.T) {
	s, v, data, f, shown := summedSite(t)
	shown.Store(new(md5.Sum(data)))
	f.always("", 0)
	s.getAlone(1, v.url("p0"), "--seed=1")
	shown.Store(nil)
	f.set(nil)
	v.holdAfter(0)
	s.start("p0", "get", v.url("p0"), "--seed=2")
	s.peers["p0"].await(t, `"event":"start"`, 1)
	s.peers["p0"].kill()
	v.drain(t)
	v.resume()
	if p := s.getAlone(0, v.url("p0"), "--seed=2"); !s.holds("p0", data) {
		t.Errorf("it says done, and has a wrong copy:\n%s", p.output())
	}
	v.takeBill()
	s.getAlone(0, v.url("p0"), "--seed=3", fmt.Sprint("--chunk-size=", 2*chunkSize))
	if billed, _, _ := v.takeBill(); billed > 0 {
		t.Errorf("the next job paid for %d chunks of a copy that was finished", billed)
	}
}
