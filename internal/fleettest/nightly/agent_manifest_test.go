package nightly

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// These tests are of agents whose release is named by a manifest. All run at the default --every and --settle.

const (
	releaseFiles = 12
	// releaseRate is in chunks a second for each reader. With none, a whole share would be read before the virtual clock moved.
	releaseRate = 20
	// syncTime allows for a share's reads, which take 6 s, and for peers that began a little apart and so suspect each other.
	syncTime = 30 * time.Second
)

// A publisher makes releases in a folder of its own, seals them there, and uploads them file by file.
type publisher struct {
	*Fleet
	stage, seal string
	sums        []string // of each release so far
	chunks      int      // in the latest

	sealOverHTTP atomic.Pointer[[]byte]
	cached       atomic.Pointer[[]byte] // what a cache still has for the first file
	requests     atomic.Int64           // other than for the seal
}

func newPublisher(f *Fleet, listable bool) *publisher {
	p := &publisher{Fleet: f, stage: filepath.Join(f.Dir, "stage"), seal: filepath.Join(f.Dir, "release.seal")}
	f.Vault.Config.Rate = releaseRate
	serve := func(w http.ResponseWriter, r *http.Request, data []byte) {
		w.Header().Set("ETag", fmt.Sprintf(`"v%.6x"`, sha256.Sum256(data)))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if r.URL.Path == "/elsewhere/release.seal" {
			serve(w, r, *p.sealOverHTTP.Load())
			return
		}
		forModes := p.sealOverHTTP.Load() != nil && r.URL.Path == "/" // under a seal, 'mete vault' is listed for those
		if p.requests.Add(1); !listable && !forModes && !strings.HasPrefix(r.URL.Path, "/file") {
			f.Errorf("the vault was asked for %s", r.URL)
		}
		if old := p.cached.Load(); old != nil && r.URL.Path == "/file0" {
			serve(w, r, *old)
		} else {
			vault.ServeHTTP(w, r)
		}
	})
	return p
}

// prepare makes a release whose files have so many chunks each.
func (p *publisher) prepare(chunks int) {
	for n := range releaseFiles {
		p.WriteFile(fmt.Sprint("stage/file", n), Chunks(chunks, fmt.Sprint(len(p.sums), "/", n)))
	}
	sum, err := TreeSum(p.stage)
	p.Must(err)
	p.sums, p.chunks = append(p.sums, sum), chunks*releaseFiles
	p.Vault.TakeBill()
}

func (p *publisher) staged(n int) []byte {
	data, err := os.ReadFile(filepath.Join(p.stage, fmt.Sprint("file", n)))
	p.Must(err)
	return data
}

func (p *publisher) publishSeal() []byte {
	p.Mete("seal", "--from", p.stage, "--out", p.seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", fmt.Sprint(len(p.Peers)))
	seal, err := os.ReadFile(p.seal)
	p.Must(err)
	p.sealOverHTTP.Store(&seal)
	return seal
}

// upload takes so long for each file. Meanwhile every agent must go on showing a whole release.
func (p *publisher) upload(each time.Duration) {
	for n := range releaseFiles {
		if time.Sleep(each); each > 0 {
			p.expectShown(p.sums[len(p.sums)-2])
		}
		p.Vault.Put(fmt.Sprint("file", n), p.staged(n))
	}
}

func (p *publisher) expectShown(want string) {
	for _, peer := range p.Peers {
		if sum, err := TreeSum(filepath.Join(peer.Out, "current") + "/"); err != nil || sum != want {
			p.Fatalf("%s does not show the last whole release (%v):\n%s", peer.Name, err, peer.Output())
		}
	}
}

// expectTaken requires all to show the latest release within so long and syncTime,
// and the fleet to have read at most so many copies of it.
func (p *publisher) expectTaken(within time.Duration, copies float64) {
	p.Helper()
	began := time.Now()
	within += syncTime
	p.Peers.AwaitCurrent(p.sums[:len(p.sums)-1]...)
	took, read := time.Since(began), float64(p.Vault.TakeBill().Total)/float64(p.chunks)
	if p.Logf("release %d took %v, and %.2f copies", len(p.sums), took, read); took > within || read > copies {
		p.Errorf("want at most %v and %.2f copies:\n%s", within, copies, p.Peers[0].Output())
	}
}

// startBySeal gives the fleet a first release, under a seal at a "file" or a "url".
func startBySeal(f *Fleet, where string) *publisher {
	p := newPublisher(f, false)
	p.prepare(40)
	p.upload(0)
	p.publishSeal()
	location := map[string]string{"file": p.seal, "url": f.Vault.URL("seal") + "elsewhere/release.seal"}[where]
	f.Peers.Agent("--seal", location, "--faults", "byzantine")
	p.expectTaken(10*time.Second, 1.3)
	return p
}

func TestAgentsWatchOnlyTheirSealAndTakeANewOneInSeconds(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"file", "url"} {
		t.Run(where, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				p := startBySeal(f, where)
				before := p.requests.Load()
				p.prepare(40)
				if p.upload(10 * time.Second); p.requests.Load() != before {
					f.Errorf("idle agents made %d requests", p.requests.Load()-before)
				}
				p.publishSeal()
				time.Sleep(map[string]time.Duration{"file": 2 * time.Second, "url": 10 * time.Second}[where])
				for _, peer := range f.Peers {
					if peer.Count("msg=syncing") != 2 {
						f.Errorf("%s has not begun:\n%s", peer.Name, peer.Output())
					}
				}
				p.expectTaken(10*time.Second, 1.3)
			})
		})
	}
}

func TestAgentsWaitOutAnUploadThatIsBehindItsSeal(t *testing.T) {
	t.Parallel()
	for name, chunks := range map[string]int{"new sizes": 41, "the same sizes": 40} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				p := startBySeal(f, "file")
				p.prepare(chunks)
				p.publishSeal()
				p.upload(15 * time.Second)
				p.expectTaken(20*time.Second, map[int]float64{41: 1.3, 40: 1.75}[chunks])
			})
		})
	}
}

func TestAgentsWaitOutAStaleCache(t *testing.T) {
	t.Parallel()
	for name, chunks := range map[string]int{"new sizes": 41, "the same sizes": 40} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				p := startBySeal(f, "file")
				p.cached.Store(new(p.staged(0)))
				p.prepare(chunks)
				p.upload(0)
				p.publishSeal()
				time.Sleep(5 * time.Minute)
				p.expectShown(p.sums[0])
				p.cached.Store(nil)
				p.expectTaken(map[int]time.Duration{41: 20 * time.Second, 40: 50 * time.Second}[chunks], 1.5) // the latter waits for --settle
			})
		})
	}
}

func TestAgentsWaitOutAStaleSealBesideTheData(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		p := newPublisher(f, true)
		seal := func() {
			f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "4")
			if bill := f.Vault.TakeBill(); bill.Total-bill.ByReader["publisher"] > len(f.Peers) {
				f.Errorf("the wait cost %v", bill.ByReader)
			}
		}
		p.prepare(40)
		p.upload(0)
		seal()
		f.Peers.Agent("--faults", "byzantine", "--seal-wait", "1m")
		p.expectTaken(10*time.Second, 1.3)
		p.prepare(40)
		p.upload(15 * time.Second) // which outlasts --seal-wait
		seal()
		p.expectTaken(10*time.Second, 1.3)
	})
}

func TestAgentsWaitOutAnUploadThatIsBehindItsChecksums(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		p := newPublisher(f, false)
		publishSums := func(files int) string {
			var list []byte
			for n := range files {
				list = fmt.Appendf(list, "%x  file%d\n", sha256.Sum256(p.staged(n)), n)
			}
			return f.WriteFile("SHA256SUMS", list)
		}
		p.prepare(40)
		f.Vault.Put("file0", p.staged(0))
		p.sums = []string{f.Vault.Sum(), p.sums[0]}
		f.Peers.Agent("--checksums", publishSums(1), "--files-from-checksums")
		f.Peers.AwaitCurrent()
		f.Vault.TakeBill()
		publishSums(releaseFiles)
		p.upload(15 * time.Second)
		p.expectTaken(3*time.Minute, 1.5)
	})
}
