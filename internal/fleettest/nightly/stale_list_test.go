package nightly

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// A list of checksums may be older than the vault's files. A peer may have the old bytes itself, or get them from one that has.
func TestBytesThatOnlyAStaleListLedToDoNotOutlastIt(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		for _, way := range []string{"reuse", "rename", "reuse after a sync"} {
			t.Run(faults+", "+way, func(t *testing.T) {
				Run(t, 3, func(f *Fleet) {
					old := map[string][]byte{"large": Chunks(60, "old"), "small": Chunks(1, "old")}
					declared := []string{"--faults", faults, "--beta", "0.34"}
					list := func(prefix string) []string {
						var sums []byte
						for name, data := range old {
							sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), prefix+name)
						}
						return slices.Concat(declared, []string{"--checksums", f.WriteFile(prefix+"SUMS", sums)})
					}
					sync := func(flags []string, more ...string) {
						f.Peers[0].Get(slices.Concat(flags, more)...)
						f.Peers[1:].Get(flags...)
						f.Peers.AwaitExit(0)
					}
					for name, data := range old {
						f.WriteFile("rsync/"+name, data)
					}
					prefix, reuse := "", []string{"--reuse", filepath.Join(f.Dir, "rsync")}
					if way != "reuse" {
						for name, data := range old {
							f.Vault.Put(name, data)
						}
						sync(list(""))
					}
					if way == "rename" {
						prefix, reuse = "next-", nil
						for name := range old {
							f.Must(os.Remove(filepath.Join(f.Dir, DataName, name)))
						}
					}
					f.Vault.Put(prefix+"large", Chunks(60, "new"))
					f.Vault.Put(prefix+"small", Chunks(1, "new"))
					if way == "reuse after a sync" {
						f.Peers[0].Get(slices.Concat(list(""), reuse)...)
						f.Peers[1:].Get(list("")...)
						f.Peers[0].AwaitExit(1)
						return
					}
					// The first peer is done before the others begin, so that they need not read the vault.
					f.Peers[0].Get(slices.Concat(list(prefix), reuse, []string{"--linger", "1h"})...).Await(DoneEvent)
					if faults == "crash" { // among liars they would read the vault, and find the list stale
						reuse = nil
					}
					f.Peers[1:].Get(slices.Concat(list(prefix), reuse)...)
					f.Peers[1:].AwaitExit(0)
					f.Peers[0].Stop()
					f.Vault.Put("empty", nil) // which makes another job under the same list
					sync(list(prefix))
					sync(declared)
					f.Peers.AwaitDone()
				})
			})
		}
	}
}

// A file is read, and a stale list then gives its hash to another. The vault withholds the end of z, so neither job finishes.
func TestOwnReadsOfAnotherFileDoNotOutlastAStaleList(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		for _, chunks := range []int{1, 200} {
			t.Run(fmt.Sprint(faults, ", ", chunks, " chunks"), func(t *testing.T) {
				Run(t, 1, func(f *Fleet) {
					old, z, p := Chunks(chunks, "old"), Chunks(150, "z"), f.Peers[0]
					f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
						if strings.HasSuffix(r.URL.Path, "/z") && strings.HasSuffix(r.Header.Get("Range"), fmt.Sprint("-", len(z)-1)) {
							w.WriteHeader(http.StatusServiceUnavailable)
						} else {
							vault.ServeHTTP(w, r)
						}
					})
					begin := func(name string) {
						p.Get("--faults", faults, "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  %s\n%x  z\n", sha256.Sum256(old), name, sha256.Sum256(z))))
						time.Sleep(20 * time.Second)
						p.Stop()
					}
					f.Vault.Put("a", old)
					f.Vault.Put("z", z)
					begin("a")
					f.Must(os.Remove(filepath.Join(f.Dir, DataName, "a")))
					f.Vault.Put("b", Chunks(chunks, "new"))
					begin("b")
					f.Vault.Intercept(nil)
					p.Get("--faults", faults)
					p.AwaitDone()
				})
			})
		}
	}
}

// The same, where the two files end alike, and only the second job reads that end. The whole then has the stale hash.
func TestAReadOfAFilesEndTiesNoStaleHashToItsVersion(t *testing.T) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		t.Run(faults, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				old, z, p := Chunks(200, "old"), Chunks(200, "z"), f.Peers[0]
				begin := func(name string, withheld ...string) {
					f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
						if slices.Contains(withheld, path.Base(r.URL.Path)) && strings.HasSuffix(r.Header.Get("Range"), fmt.Sprint("-", len(z)-1)) {
							w.WriteHeader(http.StatusServiceUnavailable)
						} else {
							vault.ServeHTTP(w, r)
						}
					})
					p.Get("--faults", faults, "--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  %s\n%x  z\n", sha256.Sum256(old), name, sha256.Sum256(z))))
					time.Sleep(20 * time.Second)
					p.Stop()
				}
				f.Vault.Put("a", old)
				f.Vault.Put("z", z)
				begin("a", "a", "z")
				f.Must(os.Remove(filepath.Join(f.Dir, DataName, "a")))
				f.Vault.Put("b", slices.Concat(Chunks(1, "new"), old[ChunkSize:]))
				begin("b", "z")
				f.Vault.Intercept(nil)
				p.Get("--faults", faults)
				p.AwaitDone()
			})
		})
	}
}

func TestARenameCastsNoDoubtOnOtherFiles(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		files := map[string][]byte{"small": Chunks(1, "small")}
		sync := func(summed bool) {
			var sums []byte
			for name, data := range files {
				sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
			}
			flags := []string{"--faults", "crash"}
			if summed {
				flags = append(flags, "--checksums", f.WriteFile("SUMS", sums))
			}
			f.Peers.Get(flags...)
			f.Peers.AwaitDone()
			f.Peers.AwaitExit(0)
		}
		f.Vault.Put("small", files["small"])
		sync(true)
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "small")))
		files = map[string][]byte{"renamed": files["small"], "new": Chunks(300, "new")}
		for name, data := range files {
			f.Vault.Put(name, data)
		}
		sync(true)
		sync(false)
		for _, p := range f.Peers {
			var reused int
			_, done, _ := strings.Cut(p.Output(), `"event":"done"`)
			_, count, _ := strings.Cut(done, `"reused_bytes":`)
			if _, _ = fmt.Sscanf(count, "%d", &reused); reused < len(files["new"]) {
				f.Errorf("%s has reused %d bytes, though a file of %d was never renamed", p.Name, reused, len(files["new"]))
			}
		}
	})
}
