package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// readsChunks requires the vault to send so many chunks of data during a step.
func (s *site) readsChunks(want int64, step func()) {
	s.Helper()
	s.sent.Store(0)
	if step(); s.sent.Load() != want*ChunkSize {
		s.Errorf("%d bytes were read, and not %d chunks", s.sent.Load(), want)
	}
}

func TestANightWithNoSealKeepsWhatCameUnderOne(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newSite(f, asS3)
		get := func() { s.start(f.Peers[0], "get").AwaitExit(0) }
		s.put("a", Chunks(2, "a"))
		get()
		s.put("b", Chunks(20, "b"))
		f.Mete("seal", "s3://vault/", "--credentials", s.awsKeys(), "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
		get()
		f.Must(os.Remove(s.path(".mete.seal")))
		s.put("c", Chunks(1, "c"))
		s.readsChunks(1, get)
	})
}

func TestACappedAgentPaysForARepeatedUploadOnlyOnce(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "agent", "--settle", "1s")
		p.AwaitCurrent()
		s.put("a", s.uploaded)
		s.sent.Store(0)
		for range 2 {
			p.Stop()
			s.start(p, "agent", "--settle", "1s", "--max-reads", "100").Await("raise --max-reads")
			time.Sleep(3 * time.Minute)
		}
		if sent := s.sent.Load(); sent > 100*ChunkSize {
			f.Errorf("it read %d bytes", sent)
		}
	})
}

func TestACappedMemberTakesARepeatedUploadFromTheOthers(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s := newGateway(f)
		for range 2 {
			s.start(f.Peers[0], "get", "--beta", "0.34", "--max-reads", "10")
			for _, p := range f.Peers[1:] {
				s.start(p, "get", "--beta", "0.34")
			}
			f.Peers.AwaitDone()
			f.Peers.AwaitExit(0)
			s.put("a", s.uploaded)
		}
	})
}

func TestLateChecksumsKeepWhatWasSavedOfARewrittenObject(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, friday := newGateway(f), f.Peers[0], Chunks(rewrittenChunks, "friday")
		s.start(p, "get", "--skip-weak-checksums").AwaitExit(0)
		s.put("a", friday)
		s.readsChunks(rewrittenChunks, func() {
			s.start(p, "get", "--skip-weak-checksums", "--max-reads", "200").Await("raise --max-reads")
			p.Stop()
			s.start(p, "get", "--skip-weak-checksums", "--checksums", s.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(friday))))
			p.AwaitDone()
		})
	})
}

func TestAnOverwriteDuringTheLastAnswerIsNotBlended(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"s3://vault/", "s3://vault/a", "http://" + VaultHost + "/vault/a"} {
		t.Run(url, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, flags := newSite(f, asS3), []string{"--skip-weak-checksums", "--read-twice", "never"}
				sound := new(atomic.Bool)
				s.uploaded = Chunks(1, "monday")
				s.put("a", s.uploaded)
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if w.Header().Set("X-Amz-Request-Id", "1"); r.Header.Get("Range") == "" || sound.Load() {
						return false
					}
					friday := Chunks(1, "friday")
					s.put("a", friday)
					s.serveFile(w, r, slices.Concat(s.uploaded[:10], friday[10:]), time.Unix(900_000_010, 0))
					return true
				})
				if url[0] == 's' {
					flags = append(flags, "--credentials", s.awsKeys())
				}
				f.Peers[0].Start("get", url, flags...)
				f.Peers[0].AwaitFailure("written again")
				sound.Store(true)
				f.Peers[0].Start("get", url, flags...).AwaitExit(0)
			})
		})
	}
}

func TestAStoreWithOddAnswersToHeadNeedsNoSums(t *testing.T) {
	t.Parallel()
	for _, oddity := range []string{"denied", "rounded up"} {
		t.Run(oddity, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s := newGateway(f)
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if r.Method != http.MethodHead || r.URL.Path != "/vault/a" {
						return false
					} else if oddity == "denied" {
						w.WriteHeader(http.StatusForbidden)
					} else {
						s.serveFile(w, r, s.uploaded, time.Unix(900_000_011, 0))
					}
					return true
				})
				s.start(f.Peers[0], "get", "--skip-weak-checksums").AwaitExit(0)
			})
		})
	}
}

func TestAStoreThatAnswersHeadIsHeldToIt(t *testing.T) {
	t.Parallel()
	for _, failure := range []string{"written again", "denied access"} {
		t.Run(failure, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, read := newSite(f, asS3), new(atomic.Bool)
				s.uploaded = Chunks(1, "monday")
				s.put("a", s.uploaded)
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if r.URL.Path != "/vault/a" {
						return false
					} else if !read.Load() {
						read.Store(r.Header.Get("Range") != "")
						return false
					} else if failure == "denied access" {
						w.WriteHeader(http.StatusForbidden)
					} else {
						s.serveFile(w, r, s.uploaded, time.Unix(900_000_011, 0)) // the very next second
					}
					return true
				})
				f.Peers[0].Start("get", "s3://vault/a", "--credentials", s.awsKeys(), "--skip-weak-checksums", "--read-twice", "never")
				f.Peers[0].AwaitFailure(failure)
			})
		})
	}
}
