package fleettest

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// sendDigestsWithReads has the vault give each read, but no HEAD or listing, the digest that published has for the file.
func sendDigestsWithReads(f *Fleet, published map[string][]byte) {
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if data, ok := published[path.Base(r.URL.Path)]; ok && r.Method == http.MethodGet {
			sum := sha256.Sum256(data)
			w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
		}
		vault.ServeHTTP(w, r)
	})
}

// publishWithDigests puts twenty files of a few pieces each in the vault, so that no peer of a fleet reads them all.
func publishWithDigests(f *Fleet) (published map[string][]byte) {
	published = map[string][]byte{}
	for n := range 20 {
		name := fmt.Sprint("file", n)
		published[name] = Chunks(3, name)
		f.Vault.Put(name, published[name])
	}
	sendDigestsWithReads(f, published)
	return published
}

func TestADigestThatOnlyReadsShowKeepsDamageOutOfEveryCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		peers, chunks int
		flags         []string
	}{
		"alone":               {peers: 1, chunks: 3},
		"in a fleet":          {peers: 8, chunks: 3},
		"reading directly":    {3, 3, []string{"--faults", "byzantine", "--beta", "0.5"}},
		"where peers may lie": {4, 300, []string{"--faults", "byzantine", "--liars", "0.3"}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, c.peers, func(f *Fleet) {
				published := publishWithDigests(f)
				published["file7"] = Chunks(c.chunks, "sound")
				f.Vault.Put("file7", Chunks(c.chunks, "damaged"))
				for range 2 { // and a second run has not forgotten
					f.Peers.Get(append(c.flags, "--linger", "1m")...)
					for _, p := range f.Peers {
						p.AwaitFailure("file7")
						if _, err := os.Stat(p.Out); err == nil {
							p.fatalf("has published the damaged file")
						}
					}
				}
				f.Vault.Put("file7", published["file7"])
				f.Peers.Get(c.flags...)
				f.Peers.AwaitDone()
			})
		})
	}
}

// fewLiars has so few readers for each piece that most of twenty members read nothing of a small file.
var fewLiars = []string{"--faults", "byzantine", "--liars", "0.05", "--linger", "1m"}

func TestADigestThatOnlyReadsShowReachesEveryPeerAmongLiars(t *testing.T) {
	Run(t, 20, func(f *Fleet) {
		f.Vault.Put("large", Chunks(1200, "large"))
		f.Vault.Put("small", Chunks(17, "damaged"))
		sendDigestsWithReads(f, map[string][]byte{"small": Chunks(17, "sound")})
		nodes := append(f.Followers(2), f.Peers...)
		nodes.Get(append([]string{"--linger", "5m"}, fewLiars[:4]...)...)
		for _, p := range nodes {
			if p.Await(DoneEvent + `|"event":"failed"|does not match its`); p.Count(DoneEvent) > 0 {
				f.Errorf("%s has published the damaged file", p.Name)
			}
		}
	})
}

func TestARumourOfADigestCostsAMemberOneChunkAndAFollowerNone(t *testing.T) {
	Run(t, 20, func(f *Fleet) {
		f.Vault.Put("large", Chunks(1200, "large"))
		f.Vault.Put("small", Chunks(17, "small"))
		var mu sync.Mutex
		samples := map[string]int{}
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			var from, to int
			reader, _, _ := r.BasicAuth()
			if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); n == 2 && path.Base(r.URL.Path) == "small" {
				mu.Lock()
				if from == to { // to the others the rumour is false, as a liar's would be
					samples[reader]++
				} else {
					sum := sha256.Sum256(Chunks(17, "small"))
					w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
				}
				mu.Unlock()
			}
			vault.ServeHTTP(w, r)
		})
		followers := f.Followers(2)
		nodes := append(f.Peers[:20:20], followers...)
		nodes.Get(fewLiars...)
		nodes.AwaitDone()
		mu.Lock()
		defer mu.Unlock()
		if most := slices.Max(append(slices.Collect(maps.Values(samples)), 0)); most != 1 {
			f.Errorf("the members asked so often: %v", samples)
		}
		bill := f.Vault.TakeBill()
		for _, p := range followers {
			if read := bill.ByReader[p.Name]; read > 0 {
				f.Errorf("%s has read %d chunks", p.Name, read)
			}
		}
	})
}

// The member has every piece, and meets nobody who could tell it again.
func TestARumourOfADigestOutlastsTheRunThatHeardIt(t *testing.T) {
	Run(t, 20, func(f *Fleet) {
		f.Vault.Put("large", Chunks(1200, "large"))
		f.Vault.Put("small", Chunks(17, "damaged"))
		var asking atomic.Pointer[string]
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			var from, to int
			if n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); n == 2 && path.Base(r.URL.Path) == "small" {
				if reader, _, _ := r.BasicAuth(); from == to {
					asking.Store(&reader)
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				sum := sha256.Sum256(Chunks(17, "sound"))
				w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
			}
			vault.ServeHTTP(w, r)
		})
		f.Peers.Get(fewLiars...)
		if !Until(func() bool { return asking.Load() != nil }) {
			f.Fatalf("no member asks for the digest")
		}
		name := *asking.Load()
		for _, p := range f.Peers {
			p.Stop()
		}
		sendDigestsWithReads(f, map[string][]byte{"small": Chunks(17, "sound")})
		p := f.Peers[slices.IndexFunc(f.Peers, func(p *Peer) bool { return p.Name == name })]
		p.Get(fewLiars...)
		if p.Await(DoneEvent + `|"event":"waiting"`); p.Count(DoneEvent) > 0 {
			f.Errorf("%s has published the damaged file", p.Name)
		}
	})
}

func TestDigestsThatOnlyReadsShowCostOneRestartAndNoRead(t *testing.T) {
	Run(t, 8, func(f *Fleet) {
		publishWithDigests(f)
		f.Peers.Get()
		f.Peers.AwaitDone()
		for _, p := range f.Peers {
			if starts := p.Count(`"event":"start"`); starts != 2 {
				f.Errorf("%s began its job %d times", p.Name, starts)
			}
		}
		if read := f.Vault.TakeBill().Total; read != 60 {
			f.Errorf("the fleet read %d chunks of 60", read)
		}
	})
}

func TestADigestOutlastsTheRunThatSawIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("a", Chunks(40, "damaged"))
		sendDigestsWithReads(f, map[string][]byte{"a": Chunks(40, "a")})
		p.Get("--max-reads", "20").Await(`"event":"saved"`)
		p.Stop()
		f.Vault.Intercept(nil)
		p.Get()
		p.AwaitFailure("does not match")
	})
}

func TestAFileThatFailsADigestOfItsReadsIsNotSealed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const chunks = 2 << 20 / ChunkSize // too large for one answer to be checked by itself
		sound, out := Chunks(chunks, "a"), filepath.Join(f.Dir, "seal")
		f.Vault.Put("a", Chunks(chunks, "damaged"))
		sendDigestsWithReads(f, map[string][]byte{"a": sound})
		seal := []string{"seal", f.Vault.URL("publisher"), "--out", out}
		run := f.start("operator", seal)
		run.AwaitExit(1)
		run.Await("does not match the digest")
		f.Vault.Put("a", sound)
		f.Mete(seal...)
	})
}
