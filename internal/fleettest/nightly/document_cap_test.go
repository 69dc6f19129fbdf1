package nightly

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

// These tests are of lists of checksums that are read before there is a job to count them in.

const sumsChunks = 30

// serveSums puts one file in the vault. It has serve answer the requests for a list of its checksums, and others the rest.
func serveSums(f *Fleet, serve func(w http.ResponseWriter, req *http.Request, list string), others Interceptor) {
	data := Chunks(1, "f")
	f.Vault.Put("tree/f", data)
	line := fmt.Sprintf("%x  f\n", sha256.Sum256(data))
	list := strings.Repeat(line, sumsChunks*ChunkSize/len(line))
	f.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
		if strings.HasSuffix(req.URL.Path, "SUMS") {
			serve(w, req, list)
		} else {
			others(w, req, vault)
		}
	})
}

func TestAListIsCountedAlthoughAKillEndsItsRead(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		var held atomic.Bool
		serveSums(f, func(w http.ResponseWriter, req *http.Request, list string) {
			if req.Method != http.MethodGet || held.Load() {
				http.ServeContent(w, req, "", time.Unix(1000, 0), strings.NewReader(list))
				return
			}
			w.Header().Set("Content-Length", fmt.Sprint(len(list)))
			w.Write([]byte(list[:len(list)-1]))
			http.NewResponseController(w).Flush()
			held.Store(true)
			<-req.Context().Done()
		}, func(w http.ResponseWriter, req *http.Request, vault http.Handler) { vault.ServeHTTP(w, req) })
		p := f.Peers[0]
		get := func() *Process {
			return p.Start("get", p.URL()+"tree/", "--checksums", p.URL()+"SUMS", "--max-reads", fmt.Sprint(3*sumsChunks))
		}
		get()
		if !Until(held.Load) {
			f.Fatal("the list has not been asked for")
		}
		f.Must(os.MkdirAll(p.Out, 0o755)) // which Kill looks into
		p.Kill()
		run := get()
		run.AwaitExit(0)
		if counted := run.Events(event.Done)[0].Reads; counted < 2*sumsChunks {
			f.Errorf("a list of %d chunks has been served twice, and %d are counted", sumsChunks, counted)
		}
	})
}

func TestAListKeepsToTheCapBeforeAJobBegins(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		var reads atomic.Int64
		serveSums(f, func(w http.ResponseWriter, req *http.Request, list string) {
			if req.Method == http.MethodGet {
				reads.Add(1)
			}
			http.ServeContent(w, req, "", time.Unix(1000, 0), strings.NewReader(list))
		}, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(http.StatusServiceUnavailable)
		})
		p := f.Peers[0]
		for range 2 {
			p.Start("get", p.URL()+"tree/", "--checksums", p.URL()+"SUMS", "--timeout", "10s", "--max-reads", fmt.Sprint(sumsChunks+5)).AwaitExit(3)
		}
		f.Must(overpaid(int(reads.Load())*sumsChunks, sumsChunks+5))
	})
}

func TestKillsDoNotTakeTheReadsOfAListPastTheCap(t *testing.T) {
	for name, c := range map[string]struct{ hasLastNights, staleHead bool }{
		"on the first night":                     {},
		"beside the last list, of the same size": {hasLastNights: true},
		"which a cache still describes":          {hasLastNights: true, staleHead: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				var reads atomic.Int64
				var tonight atomic.Bool
				serveSums(f, func(w http.ResponseWriter, req *http.Request, list string) {
					if !tonight.Load() || c.staleHead && req.Method == http.MethodHead {
						w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, 1000, len(list)))
						http.ServeContent(w, req, "", time.Unix(1000, 0), strings.NewReader(list))
						return
					}
					w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, 2000, len(list)))
					w.Header().Set("Last-Modified", time.Unix(2000, 0).UTC().Format(http.TimeFormat))
					if w.Header().Set("Content-Length", fmt.Sprint(len(list))); req.Method == http.MethodGet {
						if reads.Add(1); c.hasLastNights { // a check that expects no news is counted by its headers
							http.NewResponseController(w).Flush()
						}
						<-req.Context().Done()
					}
				}, func(w http.ResponseWriter, req *http.Request, vault http.Handler) { vault.ServeHTTP(w, req) })
				p := f.Peers[0]
				get := func() *Process {
					return p.Start("get", p.URL()+"tree/", "--checksums", p.URL()+"SUMS", "--max-reads", fmt.Sprint(2*sumsChunks+5))
				}
				if c.hasLastNights {
					get().AwaitExit(0)
				}
				tonight.Store(true)
				for n := range int64(3) {
					run := get()
					if !Until(func() bool { return reads.Load() > n || len(run.Events(event.Waiting)) > 0 }) {
						f.Fatal("it neither reads nor waits")
					}
					time.Sleep(time.Second)           // of fake time, in which the headers arrive
					f.Must(os.MkdirAll(p.Out, 0o755)) // which Kill looks into
					p.Kill()
				}
				if c.staleHead {
					knownbug.Expect(f, "stale-head-passes-cap", overpaid(int(reads.Load())*sumsChunks, 2*sumsChunks+5))
				} else if reads.Load() != 2 {
					f.Errorf("the list was asked for %d times, where the cap allows 2", reads.Load())
				}
			})
		})
	}
}
