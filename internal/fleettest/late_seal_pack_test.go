package fleettest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/event"
)

// An unfinished job under the quorum rule has saved one pack of two small files. The next version has a seal, and changes one of them.
func TestASealedVersionReusesTheUnchangedFileOfAnUnfinishedPack(t *testing.T) {
	t.Parallel()
	const unchanged = 130
	for _, command := range []string{"get", "agent"} {
		t.Run(command, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				flags := []string{"--faults", "byzantine", "--beta", "0.25"}
				f.Vault.Put("READY", []byte("0"))
				f.Vault.Put("a", Chunks(1, "a")[:unchanged])
				f.Vault.Put("large", Chunks(200, "monday"))
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
					// Only the last chunk is refused. If all were, they could fill a reader's window before the pack had its turn.
					if strings.HasSuffix(r.URL.Path, "/large") && strings.HasSuffix(r.Header.Get("Range"), fmt.Sprint("-", 200*ChunkSize-1)) {
						w.WriteHeader(http.StatusServiceUnavailable)
					} else {
						next.ServeHTTP(w, r)
					}
				})
				for _, p := range f.Peers {
					p.Start(command, p.URL(), flags...)
				}
				for _, p := range f.Peers {
					if !Until(func() bool { return slices.Contains(savedChunks(p), 1) }) {
						f.Fatalf("%s has not saved the pack:\n%s", p.Name, p.Output())
					}
				}
				for _, p := range f.Peers {
					if p.Count(DoneEvent) > 0 {
						f.Fatalf("%s has finished", p.Name)
					}
					p.Stop()
				}

				f.Vault.Intercept(nil)
				f.Vault.Put("READY", []byte("1"))
				f.Vault.Put("large", Chunks(200, "tuesday"))
				seal := filepath.Join(f.Dir, "seal")
				f.Mete("seal", f.Vault.URL("sealer"), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(4*ChunkSize))
				for _, p := range f.Peers {
					p.Start(command, p.URL(), append(flags, "--seal", seal)...)
				}
				f.Peers.Await(DoneEvent)
				for _, p := range f.Peers {
					if reused := p.Events(event.Done)[0].ReusedBytes; reused < unchanged {
						t.Errorf("%s had saved an unchanged file of %d bytes, but reused %d", p.Name, unchanged, reused)
					}
				}
			})
		})
	}
}

// A peer stores its own read of a pack before the seal's table has come. One file of that read was damaged on its way.
func TestAPackThatALateTableRefutesCostsOnlyItsDamagedFile(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		names := []string{"a", "b", "c"}
		for _, name := range names {
			f.Vault.Put(name, Chunks(1, name)[:100])
		}
		f.Vault.Put("large", Chunks(200, "large"))
		data := filepath.Join(f.Dir, DataName)
		f.Mete("seal", f.Vault.URL("sealer"), "--from", data, "--out", filepath.Join(data, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(8*ChunkSize))
		flipper, packStored := new(Flipper), make(chan struct{})
		flipper.Once("/b", 1, ChunkSize)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/.mete.seal") && strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") && f.Peers[0].Count(`"event":"start"`) > 0 {
				select {
				case <-packStored:
				case <-r.Context().Done():
				}
			}
			flipper.Serve(w, r, next)
		})
		f.Vault.TakeBill()
		f.Peers.Get("--faults", "crash")
		stored := Until(func() bool { return f.Peers[0].Count(`"held_bytes":200300`) > 1 }) // a sync lies between two such events
		saved := savedChunks(f.Peers[0])
		if close(packStored); !stored || saved != nil {
			f.Fatalf("the pack was not stored before the table came, or was called saved:\n%s", f.Peers[0].Output())
		}
		f.Peers.AwaitDone()
		if bill := f.Vault.TakeBill().ByFile; bill["a"] != 1 || bill["b"] != 2 || bill["c"] != 1 {
			t.Errorf("the vault served %v, where only b was damaged", bill)
		}
	})
}

// A read under a seal may be of any version that the vault has at the time, until the table has judged it.
func TestAReadThatNoTableHasJudgedIsNotTakenForTheSealsVersion(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, data := f.Peers[0], filepath.Join(f.Dir, DataName)
		f.Vault.Put("large", Chunks(200, "sealed"))
		f.Mete("seal", f.Vault.URL("sealer"), "--out", filepath.Join(data, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(8*ChunkSize))
		flipper := new(Flipper) // it stands for a version that is withdrawn again
		flipper.Always("/large", 5)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/.mete.seal") && strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") && p.Count(`"event":"start"`) > 0 {
				<-r.Context().Done()
			}
			flipper.Serve(w, r, next)
		})
		p.Get().AwaitCount(`"held_bytes":200000`, 2)
		p.Stop()
		f.Vault.Intercept(nil)
		f.Must(os.Remove(filepath.Join(data, ".mete.seal")))
		p.Get()
		p.AwaitDone()
	})
}
