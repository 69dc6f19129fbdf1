package fleettest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/knownbug"
	"mete/internal/source/sourcetest"
)

const rewrittenChunks = 384

// newGateway serves one object, whose ETag is that of the bytes that were first put.
func newGateway(f *Fleet) *site {
	s := newSite(f, asS3)
	s.uploaded = Chunks(rewrittenChunks, "monday")
	s.put("a", s.uploaded)
	return s
}

func (s *site) startAll(command string, flags ...string) {
	for _, p := range s.Peers {
		s.start(p, command, flags...)
	}
}

func TestTheSameBytesUploadedAgainCostTheFleetOneCopy(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		s := newGateway(f)
		s.startAll("get")
		f.Peers.AwaitExit(0)
		s.put("a", s.uploaded)
		for _, want := range []int64{rewrittenChunks * ChunkSize, 0} {
			s.sent.Store(0)
			s.startAll("get")
			f.Peers.AwaitDone()
			f.Peers.AwaitExit(0)
			if got := s.sent.Load(); got != want {
				f.Errorf("the fleet read %d bytes, not %d", got, want)
			}
		}
	})
}

// failsItsSum is what a peer says of new bytes under the MD5 of the old ones.
const failsItsSum = `"(failed|postponed)".*a does not match its vault-md5 checksum`

func TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone(t *testing.T) {
	t.Parallel()
	edited := Chunks(rewrittenChunks, "monday")
	edited[100*ChunkSize]++
	for change, data := range map[string][]byte{"whole": Chunks(rewrittenChunks, "friday"), "one chunk": edited} {
		t.Run("agent/"+change, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				s := newGateway(f)
				s.startAll("agent", "--every", "2s", "--settle", "1s")
				f.Peers.AwaitCurrent()
				s.put("a", data)
				f.Peers.Await(failsItsSum)
			})
		})
		t.Run("get/"+change, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				s := newGateway(f)
				s.startAll("get")
				f.Peers.AwaitExit(0)
				monday := f.Vault.Sum()
				s.put("a", data)
				for range 2 {
					s.startAll("get")
					for _, p := range f.Peers {
						refuses(p, failsItsSum, monday)
					}
				}
				s.startAll("get", "--skip-weak-checksums")
				f.Peers.AwaitDone()
			})
		})
	}
}

func TestAStoresOwnHashesDoNotHideARewrittenObject(t *testing.T) {
	t.Parallel()
	for name, monday := range map[string]sourcetest.Upload{"whole": inParts(100, "monday"), "in parts": inParts(100, "monday", partSize)} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				b := newBucket(f, sourcetest.Uploads{"a": monday})
				for night, data := range [][]byte{monday.Data, Chunks(100, "friday")} {
					b.intercept(func(w http.ResponseWriter, r *http.Request) bool {
						written := time.Unix(900_000_000+int64(night), 0).UTC()
						if w.Header().Set("Last-Modified", written.Format(http.TimeFormat)); r.Header.Get("Range") == "" {
							return false
						}
						record := httptest.NewRecorder()
						b.uploads.ServeHTTP(record, r)
						w.Header().Set("ETag", record.Header().Get("ETag"))
						http.ServeContent(w, r, "", written, bytes.NewReader(data))
						return true
					})
					for _, p := range f.Peers {
						p.Start("get", "s3://vault/a", b.flags(p.Name)...)
					}
					f.Peers.AwaitExit(night)
				}
			})
		})
	}
}

func TestAnObjectThatIsRewrittenInMidSyncIsNotBlended(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"s3://vault/", "s3://vault/a", "http://" + VaultHost + "/vault/a"} {
		t.Run(url, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, flags := newGateway(f), []string{"--skip-weak-checksums"}
				overwrite := sync.OnceFunc(func() { s.put("a", Chunks(rewrittenChunks, "friday")) })
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if w.Header().Set("X-Amz-Request-Id", "1"); r.Header.Get("Range") != "" {
						overwrite()
					}
					return false
				})
				if url[0] == 's' {
					flags = append(flags, "--credentials", s.awsKeys())
				}
				f.Peers[0].Start("get", url, flags...)
				f.Peers[0].AwaitFailure("written again")
			})
		})
	}
}

func TestAStoreMayListAnotherTimeThanItServes(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newGateway(f)
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/vault/a" {
				s.serveFile(w, r, s.uploaded, time.Unix(900_003_600, 0))
			}
			return r.URL.Path == "/vault/a"
		})
		s.start(f.Peers[0], "get").AwaitExit(0)
	})
}

func TestAnObjectThatIsPutBackWithItsOldTimeIsReadAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, friday := newGateway(f), f.Peers[0], Chunks(rewrittenChunks, "friday")
		s.start(p, "get", "--skip-weak-checksums").AwaitExit(0)
		s.put("a", friday)
		s.start(p, "get", "--skip-weak-checksums", "--checksums", s.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(friday)))).AwaitExit(0)
		s.writes.Store(0)
		s.put("a", s.uploaded)
		s.start(p, "get", "--skip-weak-checksums")
		p.AwaitDone()
	})
}

func TestANewNodeTakesNoOldBytesFromOneThatHasNotNoticed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, follower := newGateway(f), f.Followers(1)[0]
		s.start(f.Peers[0], "get", "--linger", "1h")
		f.Peers[0].AwaitDone()
		s.put("a", Chunks(rewrittenChunks, "friday"))
		if s.start(follower, "get").Await(DoneEvent + `|"mismatch"|"waiting"`); follower.Count(DoneEvent) > 0 {
			f.Error("the follower says done with the old bytes")
		}
	})
}

// Two peers get an object under a manifest, which may then go stale. A newcomer takes it from them, and the manifest is dropped.
func TestANewcomerKeepsOnlyWhatWasReadUnderItsTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ sealed, restarted, overwritten, sealPutAgain bool }{
		"a true list":                     {},
		"a stale list":                    {overwritten: true, restarted: true},
		"peers that have not looked anew": {overwritten: true},
		"a true seal":                     {sealed: true},
		"a stale seal":                    {sealed: true, overwritten: true},
		"a stale seal that is put again":  {sealed: true, overwritten: true, sealPutAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				s, flags := newGateway(f), []string{"--skip-weak-checksums", "--beta", "0.5", "--linger", "1h"}
				out := filepath.Join(f.Dir, "seal")
				putSeal := func() {
					seal, err := os.ReadFile(out)
					f.Must(err)
					s.put(".mete.seal", seal)
				}
				if c.sealed {
					f.Mete("seal", "s3://vault/", "--credentials", s.awsKeys(), "--out", out, "--chunk-size", fmt.Sprint(ChunkSize))
					putSeal()
				} else {
					flags = append(flags, "--checksums", s.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(s.uploaded))))
				}
				sync := func(peers Peers) {
					for _, p := range peers {
						s.start(p, "get", flags...)
					}
					peers.Await(DoneEvent)
				}
				stop := func(peers Peers) {
					for _, p := range peers {
						p.Stop()
					}
				}
				if sync(f.Peers[:2]); c.overwritten {
					s.put("a", Chunks(rewrittenChunks, "friday"))
				}
				if c.sealPutAgain {
					putSeal()
				}
				if c.restarted || c.sealPutAgain {
					stop(f.Peers[:2])
					sync(f.Peers[:2])
				}
				sync(f.Peers[2:])
				stop(f.Peers)
				f.Must(os.RemoveAll(s.path(".mete.seal")))
				s.sent.Store(0)
				s.startAll("get", "--skip-weak-checksums", "--skip-unfit-seal")
				if f.Peers.AwaitDone(); !c.overwritten && s.sent.Load() > 0 {
					f.Errorf("%d bytes were read again", s.sent.Load())
				}
			})
		})
	}
}

func TestMirroredBucketsWithTheirOwnTimesShareAJob(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		s := newGateway(f)
		for _, flags := range [][]string{nil, {"--checksums", s.WriteFile("SUMS", fmt.Appendf(nil, "%x  a\n", sha256.Sum256(s.uploaded)))}} {
			for _, p := range f.Peers {
				s.put("a", s.uploaded)
				s.start(p, "get", flags...).Await(`"event":"job"`)
			}
			if flags == nil {
				var split error
				if f.Peers[0].Events(event.Job)[0].ID != f.Peers[1].Events(event.Job)[0].ID {
					split = errors.New("peers with the same bytes and ETags have two jobs")
					f.Peers.Await(`"mismatch".*mirrors.*times.*--seal`)
				}
				knownbug.Expect(f.T, "mirrored-buckets-split-fleet", split)
			} else {
				f.Peers.AwaitDone()
			}
			for _, p := range f.Peers {
				p.Stop()
			}
		}
	})
}

func TestASealReusesNoHashOfARewrittenObject(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, out := newGateway(f), filepath.Join(f.Dir, "seal")
		s.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("X-Amz-Meta-Mtime", "800000000") // which a listing does not show
			return false
		})
		for _, url := range []string{"s3://vault/", "s3://vault/a"} {
			for night, want := range []int64{rewrittenChunks * ChunkSize, 0, rewrittenChunks * ChunkSize} {
				if s.sent.Store(0); night == 2 {
					s.put("a", s.uploaded)
				}
				f.Mete("seal", url, "--credentials", s.awsKeys(), "--out", out, "--reuse", out, "--chunk-size", fmt.Sprint(ChunkSize))
				if got := s.sent.Load(); got != want {
					f.Errorf("seal %d read %d bytes, not %d", night, got, want)
				}
			}
		}
	})
}

func TestEachUploadOfTheSameBytesHasItsOwnCeiling(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "agent", "--every", "2s", "--settle", "1s", "--max-reads", fmt.Sprint(rewrittenChunks))
		p.AwaitCurrent()
		for night := 1; night <= 3; night++ {
			s.put("a", s.uploaded)
			p.AwaitCount(DoneEvent+"|postponed", night+1)
		}
		if p.Count("postponed") > 0 {
			p.fatalf("is held back by the reads of earlier uploads")
		}
		p.Stop()
		s.put("a", s.uploaded)
		s.sent.Store(0)
		s.start(p, "agent", "--max-reads", "100").Await("its 100 reads.*raise --max-reads")
		if sent := s.sent.Load(); sent > 100*ChunkSize {
			f.Errorf("it read %d bytes", sent)
		}
	})
}

func TestAFollowerReadsNothingOfAnObjectThatIsUploadedAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, follower := newGateway(f), f.Followers(1)[0]
		s.start(f.Peers[0], "get", "--linger", "1h")
		s.start(follower, "get").AwaitExit(0)
		s.put("a", s.uploaded)
		s.start(follower, "get").Await(DoneEvent + `|"waiting"`)
		if sent := s.sent.Load(); sent != rewrittenChunks*ChunkSize {
			f.Errorf("the vault sent %d bytes before the member had noticed", sent)
		}
		f.Peers[0].Stop()
		s.start(f.Peers[0], "get", "--linger", "1h")
		follower.AwaitExit(0)
		if sent := s.sent.Load(); sent != 2*rewrittenChunks*ChunkSize { // which the member read
			f.Errorf("the vault sent %d bytes", sent)
		}
	})
}

func TestAMemberThatStartsAfterARepeatedUploadJoinsTheRest(t *testing.T) {
	t.Parallel()
	for status, day := range []string{"monday", "friday"} { // other bytes leave the first copies out of date
		t.Run(day, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				s, late, flags := newGateway(f), f.Peers[2], []string{"--beta", "0.34", "--patience", "1s"}
				if status != 0 { // or they would fail the old bytes' MD5
					flags = append(flags, "--skip-weak-checksums")
				}
				for _, p := range f.Peers[:2] {
					s.start(p, "get", flags...)
				}
				f.Peers[:2].AwaitDone()
				monday := f.Vault.Sum()
				s.put("a", Chunks(rewrittenChunks, day))
				s.start(late, "get", flags...)
				late.AwaitDone()
				late.AwaitExit(0)
				f.Peers[:2].AwaitExit(status)
				if sum, err := TreeSum(f.Peers[0].Out); sum != monday {
					f.Errorf("a copy has changed after done (%v)", err)
				}
				s.sent.Store(0)
				for _, p := range f.Peers[:2] {
					s.start(p, "get", flags...)
				}
				if f.Peers[:2].AwaitDone(); status == 0 && s.sent.Load() > 0 {
					f.Errorf("the next run read %d bytes again", s.sent.Load())
				}
			})
		})
	}
}

func TestLeavingOutASealOfABucketCostsNoReads(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p, seal := newGateway(f), f.Peers[0], filepath.Join(f.Dir, "seal")
		own := filepath.Dir(f.WriteFile("own/a", s.uploaded))
		f.Mete("seal", "s3://vault/", "--credentials", s.awsKeys(), "--from", own, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
		s.start(p, "get", "--seal", seal).AwaitExit(0)
		s.sent.Store(0)
		s.start(p, "get").AwaitExit(0)
		if again := s.sent.Load(); again > 0 {
			f.Errorf("%d bytes were read again", again)
		}
		s.put("a", Chunks(rewrittenChunks, "friday")) // which the seal does not know of
		s.start(p, "get", "--seal", seal).AwaitExit(0)
		s.start(p, "get", "--skip-weak-checksums")
		p.AwaitDone()
	})
}

func TestAListingThatLagsExcusesNoOverwrite(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, reads := newGateway(f), new(atomic.Int64)
		s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
			overwritten := r.Header.Get("Range") != "" && reads.Add(1) > 1
			if overwritten {
				s.serveFile(w, r, Chunks(rewrittenChunks, "friday"), time.Unix(900_003_600, 0))
			}
			return overwritten
		})
		s.start(f.Peers[0], "get", "--skip-weak-checksums")
		f.Peers[0].AwaitFailure("written again")
	})
}

func TestAnAgentKnowsItsVersionOfABucketUnderALateSeal(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := newGateway(f), f.Peers[0]
		s.start(p, "agent", "--settle", "1s")
		p.AwaitCurrent()
		p.Stop()
		f.Mete("seal", "s3://vault/", "--credentials", s.awsKeys(), "--out", s.path(".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize))
		later := time.Now().UTC().Add(12 * time.Hour)
		s.start(p, "agent", "--hours", later.Format("15:04-")+later.Add(time.Hour).Format("15:04")).Await(DoneEvent)
	})
}

func TestASealSeesAnOverwriteWithAnOlderTime(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, out := newGateway(f), filepath.Join(f.Dir, "seal")
		s.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("X-Amz-Meta-Mtime", "800000000")
			return false
		})
		for _, writes := range []int64{5, 3} {
			s.writes.Store(writes)
			s.put("a", s.uploaded)
			s.sent.Store(0)
			f.Mete("seal", "s3://vault/a", "--credentials", s.awsKeys(), "--out", out, "--reuse", out, "--chunk-size", fmt.Sprint(ChunkSize))
		}
		if s.sent.Load() == 0 {
			f.Error("the seal has kept the hashes of an object whose time has moved")
		}
	})
}

func TestAnObjectIsNotReadInTheSecondOfItsWriting(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"s3://vault/", "s3://vault/a", "http://" + VaultHost + "/vault/a"} {
		t.Run(url, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, written := newGateway(f), time.Now()
				f.Must(os.Chtimes(s.path("a"), written, written))
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if w.Header().Set("X-Amz-Request-Id", "1"); r.Header.Get("Range") != "" && time.Now().Unix() == written.Unix() {
						f.Error("it could still be written again, and keep its version")
					}
					return false
				})
				var flags []string
				if url[0] == 's' {
					flags = []string{"--credentials", s.awsKeys()}
				}
				f.Peers[0].Start("get", url, flags...).AwaitExit(0)
			})
		})
	}
}

func TestASealSeesAnOverwriteBehindAGatewayInMidSeal(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s := newGateway(f)
		overwrite := sync.OnceFunc(func() { s.put("a", Chunks(rewrittenChunks, "friday")) })
		s.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("Range") != "" {
				overwrite()
			}
			return false
		})
		run := f.start("operator", []string{"seal", "s3://vault/", "--credentials", s.awsKeys(), "--skip-weak-checksums", "--out", filepath.Join(f.Dir, "seal")})
		run.AwaitExit(1)
		run.Await("changed while it was being sealed")
	})
}
