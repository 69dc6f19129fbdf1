package fleettest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A release adds a duplicate of a file that has a damaged piece on this disk. Its sync saves the sound pieces of both, and is stopped.
func TestTheSavedPiecesOfADuplicateOfADamagedFileAreNotBoughtAgain(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]string{"crash": {"--faults", "crash"}, "checksum": {"--faults", "byzantine", "--beta", "0.34"}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				const chunks = 120
				data := Chunks(chunks, "a")
				get := func() { f.Peers.Get(slices.Concat(faults, proofFlags(f, hashes), stay)...) }
				f.Vault.Put("a", data)
				get()
				f.Peers.AwaitDone()
				for _, p := range f.Peers {
					p.Stop()
					path := filepath.Join(p.Out, "a")
					was, err := os.Stat(path)
					f.Must(err)
					damaged := slices.Clone(data)
					damaged[60*ChunkSize] ^= 1
					f.Must(os.WriteFile(path, damaged, 0))
					f.Must(os.Chtimes(path, was.ModTime(), was.ModTime()))
				}
				f.Vault.Put("b", data)
				resume := f.Vault.HoldAfter(0)
				get()
				for _, p := range f.Peers {
					if !Until(func() bool { return slices.Contains(savedChunks(p), 2*chunks-1) }) {
						f.Fatalf("%s has not saved the duplicate:\n%s", p.Name, p.Output())
					}
				}
				for _, p := range f.Peers {
					p.Stop()
				}
				resume()
				f.Vault.Put("c", []byte("c"))
				f.Vault.TakeBill()
				get()
				f.Peers.AwaitDone()
				if bill := f.Vault.TakeBill(); bill.ByFile["b"] > chunks/2 || bill.ByFile["a"] > chunks/2 { // a piece, and the spot checks
					f.Errorf("one damaged piece cost %v", bill.ByFile)
				}
			})
		})
	}
}
