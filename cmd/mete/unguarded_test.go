package main

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/vault"
)

// These tests flip a bit where no sum is at hand to show it: before a piece is signed, at a peer that sees no sum, and under a new seal.

func TestAFlippedBitIsNeverSignedWhereReadsAreDistrusted(t *testing.T) {
	t.Parallel()
	for name, c := range signedFlipCases {
		t.Run(name, func(t *testing.T) {
			s := newFlipSite(t, c, nil)
			flips := 2 // one more than there may be liars
			s.set(func(path string, from, to int) (int, bool) {
				hit := flips > 0 && to-from > chunkSize
				if hit {
					flips--
				}
				return from + flips, hit
			})
			s.startAll(s.names, "--read-twice", "always", "--liars", "0.15")
			for _, p := range s.peers {
				p.await(t, `"event":"(done|failed|convicted)"|mete: `, 1)
				if strings.Contains(string(p.output()), `"event":"convicted"`) {
					t.Fatalf("nobody lies, and yet:\n%s", p.output())
				}
			}
			s.exact(s.names)
		})
	}
}

// Only p0's host shows the sum, and only p0 reads a flipped bit.
func TestAPeerThatSeesNoSumTakesItFromTheOthers(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"get", "agent"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 3)
			data := randomBytes("data", flipChunks*chunkSize)
			check(t, os.WriteFile(s.data, data, 0o644))
			sum := md5.Sum(data)
			var f flipper
			var damaged atomic.Pointer[string] // the first range that p0 asks for
			tried := make(chan struct{})
			v := startVault(t, s.data, vault.Config{}, func(h http.Handler) http.Handler {
				flipping := f.before(h)
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if reader, _, _ := r.BasicAuth(); reader != "p0" {
						h.ServeHTTP(w, r)
						return
					} else if r.Method == http.MethodHead {
						w.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
					} else if span := r.Header.Get("Range"); !damaged.CompareAndSwap(nil, &span) && *damaged.Load() == span {
						select { // or the piece may be mended before anyone has taken it
						case <-tried:
						case <-r.Context().Done():
						}
					}
					flipping.ServeHTTP(w, r)
				})
			})
			t.Cleanup(v.stop)
			flipped := false
			f.set(func(_ string, from, to int) (int, bool) {
				hit := !flipped && *damaged.Load() == fmt.Sprintf("bytes=%d-%d", from, to-1)
				flipped = flipped || hit
				return from, hit
			})
			for _, name := range s.names {
				s.start(name, append([]string{command, v.url(name), "--patience", "1m"}, map[string][]string{"agent": quickly}[command]...)...)
				until(func() bool { flipped, _, _ := f.tally(); return len(flipped) > 0 || s.peers["p0"].gone() })
			}
			s.peers["p1"].await(t, `"event":"done"|does not match`, 1)
			close(tried)
			for _, name := range s.names {
				last, path := `"event":"done"`, name
				if command == "agent" {
					last, path = `"event":"switched"`, name+"/current"
				}
				if s.peers[name].await(t, last, 1); !s.holds(path, data) {
					t.Errorf("%s says done, and has a wrong copy:\n%s", name, s.peers[name].output())
				}
			}
		})
	}
}

func TestAFlippedBitIsNotSealedIn(t *testing.T) {
	t.Parallel()
	for offer, want := range map[string]string{"md5": "does not match", "digest": "does not match", "nothing": "two reads"} {
		t.Run(offer, func(t *testing.T) {
			s := newFlipSite(t, flipCase{peers: 1, offer: offer}, nil)
			seal := []string{"seal", s.vault.url("publisher"), "--out", "next.seal", "--chunk-size", fmt.Sprint(chunkSize), "--read-twice", "always"}
			s.once("data", 1, anySize)
			p := spawn(t, s.dir, "seal", seal...)
			p.exits(t, 1)
			p.await(t, want, 1)
			if _, err := os.Stat(filepath.Join(s.dir, "next.seal")); err == nil {
				t.Error("a seal was written")
			}
			s.set(nil)
			s.run(seal...)
			if _, served, _ := s.tally(); offer != "nothing" && served["/data"] != flipChunks*chunkSize {
				t.Errorf("a file with a sum was not read just once: %v", served)
			}
		})
	}
}
