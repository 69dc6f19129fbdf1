package nightly

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/event"
	. "mete/internal/fleettest"
)

// These tests are of bytes that a node has under another name, in another release or in another folder.

// publishTree publishes exactly these files in a repository below the vault's data.
func publishTree(f *Fleet, repository, name string, files map[string][]byte, flags ...string) {
	f.Must(os.RemoveAll(filepath.Join(f.Dir, "src")))
	for file, data := range files {
		f.WriteFile("src/"+file, data)
	}
	f.Mete(append([]string{"publish", filepath.Join(f.Dir, "src"), filepath.Join(f.Dir, DataName, repository), "--as", name, "--chunk-size", fmt.Sprint(ChunkSize)}, flags...)...)
}

func getRelease(f *Fleet, name string, files map[string][]byte) {
	f.Peers.Get("--release", name)
	f.Peers.AwaitExit(0)
	for _, p := range f.Peers {
		for file, want := range files {
			if got, _ := os.ReadFile(filepath.Join(p.Out, file)); !slices.Equal(got, want) {
				p.Fatalf("has other bytes in %s", file)
			}
		}
	}
}

func TestAnInsertionCostsLittleWhicheverReleasesCameBetween(t *testing.T) {
	t.Parallel()
	one, other := Chunks(releaseChunks, "one"), Chunks(releaseChunks, "other")
	edited := slices.Insert(slices.Clone(one), 5, 1, 2, 3)
	for name, c := range map[string]struct {
		between, last map[string][]byte
		flags         []string
		back          bool
	}{
		"a rename":                  {between: map[string][]byte{"b": one, "c": other}, last: map[string][]byte{"b": edited, "c": other}},
		"one that was rolled back":  {between: map[string][]byte{"a": []byte("cut"), "b": other}, last: map[string][]byte{"a": edited, "b": other}, back: true},
		"one that was never in use": {between: map[string][]byte{"b": other}, last: map[string][]byte{"a": edited, "b": other}, flags: []string{"--no-switch"}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				first := map[string][]byte{"a": one, "b": other}
				publishTree(f, "", "first", first, "--peers", "1")
				getRelease(f, "first", first)
				if publishTree(f, "", "between", c.between, c.flags...); c.back {
					releaser{Fleet: f}.point("first")
				}
				publishTree(f, "", "last", c.last)
				f.Vault.TakeBill()
				if getRelease(f, "last", c.last); f.Vault.TakeBill().Total > releaseChunks/5 {
					f.Error("the insertion has cost much of the file")
				}
			})
		})
	}
}

func TestSmallFilesThatWereOnlyRenamedAreNotSentAgain(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		const count, chunks = 200, 2
		old, renamed := map[string][]byte{}, map[string][]byte{}
		for n := range count {
			old[fmt.Sprintf("%03d-a", n)] = Chunks(chunks, fmt.Sprint(n))
			renamed[fmt.Sprintf("%03d-b", n)], renamed[fmt.Sprintf("%03d-c", n)] = Chunks(chunks, fmt.Sprint(n)), fmt.Append(nil, "new ", n)
		}
		publishTree(f, "", "old", old, "--peers", "3", "--piece-size", fmt.Sprint(30*ChunkSize))
		getRelease(f, "old", old)
		publishTree(f, "", "renamed", renamed)
		getRelease(f, "renamed", renamed)
		for _, p := range f.Peers {
			if cost := p.Events(event.Cost); cost[len(cost)-1].MovedBytes > count*chunks*ChunkSize/4 {
				p.Fatalf("was sent %d bytes", cost[len(cost)-1].MovedBytes)
			}
		}
	})
}

func TestReuseFindsAnyNumberOfMovedFilesOfOneSize(t *testing.T) {
	t.Parallel()
	for _, proof := range []string{"--seal", "--checksums"} {
		t.Run(proof, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				var sums []byte
				for n := range 6 {
					name, data := fmt.Sprintf("%d/shard", n), Chunks(20, fmt.Sprint(n))
					f.Vault.Put(name, data)
					f.WriteFile("rsync/moved/"+name, data)
					sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
				}
				manifest := f.WriteFile("SHA256SUMS", sums)
				if proof == "--seal" {
					manifest = filepath.Join(f.Dir, "data.seal")
					f.Mete("seal", "--from", filepath.Join(f.Dir, DataName), "--out", manifest, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "1")
				} else {
					f.WriteFile("rsync/0/shard", Chunks(20, "another shard"))
				}
				f.Peers.Get("--reuse", filepath.Join(f.Dir, "rsync"), proof, manifest)
				if f.Peers.AwaitDone(); f.Vault.TakeBill().Total > 0 {
					f.Error("the vault has served what the folder had")
				}
			})
		})
	}
}

func TestDatasetsLendEachOtherFilesThatAreCutDifferently(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		shared, config := Chunks(releaseChunks, "shared"), new(strings.Builder)
		publishTree(f, "a", "1", map[string][]byte{"genome": shared}, "--piece-size", fmt.Sprint(4*ChunkSize))
		publishTree(f, "b", "1", map[string][]byte{"notes": []byte("b")})
		for _, name := range []string{"a", "b"} {
			fmt.Fprintf(config, "[dataset.%s]\nurl = %q\nout = %q\n", name, f.Peers[0].URL()+name+"/", filepath.Join(f.Dir, "out", name))
		}
		p := f.Start("p0", []string{"agent", "--config", f.WriteFile("mete.toml", []byte(config.String())), "--release", "current",
			"--every", "2s", "--chunk-size", fmt.Sprint(ChunkSize), "--json", "--nice", "0"})
		p.AwaitCount(switchedEvent, 2)
		f.Vault.TakeBill()
		publishTree(f, "b", "2", map[string][]byte{"copy/genome": shared}, "--piece-size", fmt.Sprint(6*ChunkSize))
		p.AwaitCount(switchedEvent, 3)
		releaser{Fleet: f}.expectNoData()
	})
}

func TestAChangeOfCanonicalCostsNoReads(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("db", Chunks(20, "db"))
		for n, flags := range [][]string{{"--canonical", "/typo/"}, {"--canonical", "/usual/"}, nil} {
			f.Peers.Get(flags...)
			f.Peers.AwaitDone()
			if f.Peers.AwaitExit(0); f.Vault.TakeBill().Total > 0 && n > 0 {
				f.Errorf("the run with %v has read the file again", flags)
			}
		}
	})
}

// The second run under the crash rule has no followers, and must not pass the first one's pieces off as the members' own.
func TestWhatAFollowerMayHaveSaidIsNotKeptOnceFollowersMayLie(t *testing.T) {
	t.Parallel()
	for _, followed := range []bool{false, true} {
		t.Run(fmt.Sprint("followers: ", followed), func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				const chunks = 60
				f.Vault.Put("db", Chunks(chunks, "db"))
				roster, err := os.ReadFile(filepath.Join(f.Dir, "fleet.json"))
				if f.Must(err); followed {
					f.Followers(0)
				}
				sync := func(flags ...string) {
					f.Peers.Get(flags...)
					f.Peers.AwaitDone()
					f.Peers.AwaitExit(0)
				}
				sync("--faults", "crash")
				f.WriteFile("fleet.json", roster)
				f.Vault.Put("empty", nil)
				sync("--faults", "crash")
				sync("--faults", "byzantine", "--liars", "0")
				kept := int64(0)
				for _, p := range f.Peers {
					done := p.Events(event.Done)
					kept += done[len(done)-1].ReusedBytes
				}
				if (kept < 2*chunks*ChunkSize) != followed || kept == 0 {
					f.Errorf("the members have kept %d bytes", kept)
				}
			})
		})
	}
}

func TestDamageThatANeighboursRequestShowsCostsOnlyTheDamagedFileOfAPack(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed: ", sealed), func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				for n := range 300 {
					f.Vault.Put(fmt.Sprint("small", n), Chunks(1, fmt.Sprint(n)))
				}
				flags := []string{"--beta", "0.5", "--linger", "1h"}
				if sealed {
					flags = append(flags, "--seal", filepath.Join(f.Dir, "data.seal"))
					f.Mete("seal", "--from", filepath.Join(f.Dir, DataName), "--out", flags[len(flags)-1], "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "2")
				}
				first := f.Peers[0]
				first.Get(flags...).Await(DoneEvent)
				f.Must(os.WriteFile(filepath.Join(first.Out, "small7"), Chunks(1, "rot"), 0))
				f.Vault.TakeBill()
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if reader, _, _ := r.BasicAuth(); reader != first.Name && r.Header.Get("Range") != "" { // so the first must mend its own pack
						<-r.Context().Done()
						return
					}
					vault.ServeHTTP(w, r)
				})
				f.Peers[1].Get(flags...)
				f.Peers[1].AwaitDone()
				if bill := f.Vault.TakeBill(); bill.Total != 1 {
					f.Errorf("the bill is %+v", bill)
				}
			})
		})
	}
}

func TestFilesThatANewPieceSizePutsInPacksCountAsReused(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const count, chunks = 40, 3
		files := map[string][]byte{}
		for n := range count {
			files[fmt.Sprintf("%02d-old", n)] = Chunks(chunks, fmt.Sprint(n))
		}
		publishTree(f, "", "fine", files, "--piece-size", fmt.Sprint(2*ChunkSize))
		getRelease(f, "fine", files)
		for n := range count {
			files[fmt.Sprintf("%02d-new", n)] = fmt.Append(nil, n)
		}
		publishTree(f, "", "coarse", files, "--piece-size", fmt.Sprint(30*ChunkSize))
		getRelease(f, "coarse", files)
		if done := f.Peers[0].Events(event.Done); done[len(done)-1].ReusedBytes != count*chunks*ChunkSize {
			f.Errorf("%d bytes are said to be reused", done[len(done)-1].ReusedBytes)
		}
	})
}

func TestAFileThatWasWrittenToIsTakenFromAKeptVersion(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("large", Chunks(60, "large"))
		for night := range 3 {
			if night == 2 {
				f.Must(os.WriteFile(filepath.Join(p.Out, "current/large"), Chunks(60, "a stray write"), 0))
				f.Vault.TakeBill()
			}
			f.Vault.Put("notes", fmt.Append(nil, night))
			if night == 0 {
				p.Agent("--every", "2s", "--settle", "0s", "--hard-links=false")
			}
			p.AwaitCount(switchedEvent, night+1)
		}
		if read := f.Vault.TakeBill().ByFile["large"]; read > 0 {
			f.Errorf("%d chunks were bought again", read)
		}
	})
}
