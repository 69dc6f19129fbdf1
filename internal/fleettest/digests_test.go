package fleettest

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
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
		"where peers may lie": {4, 300, []string{"--faults", "byzantine", "--liars", "0.3"}}, // nobody is told, so each must read some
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

func TestADigestThatOnlyReadsShowReachesEveryPeerAmongLiars(t *testing.T) {
	Run(t, 20, func(f *Fleet) {
		f.Vault.Put("large", Chunks(1200, "large"))
		f.Vault.Put("small", Chunks(17, "damaged"))
		sendDigestsWithReads(f, map[string][]byte{"small": Chunks(17, "sound")})
		f.Peers.Get("--faults", "byzantine", "--liars", "0.05", "--linger", "1m")
		var broken error
		for _, p := range f.Peers {
			if p.Await(DoneEvent + "|does not match its"); p.Count(DoneEvent) > 0 {
				broken = errors.Join(broken, fmt.Errorf("%s has published the damaged file", p.Name))
			}
		}
		knownbug.Expect(f.T, "read-digest-unchecked-among-liars", broken)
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
