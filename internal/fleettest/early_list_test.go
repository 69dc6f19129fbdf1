package fleettest

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/knownbug"
	"mete/internal/node"
)

// The list gives "stable" the hash of "next" before the vault has promoted that. Four members take it from their own copies, and two read the vault.
func TestAnEarlyListConvictsNoReader(t *testing.T) {
	Run(t, 6, func(f *Fleet) {
		next, more := Chunks(30, "next"), Chunks(30, "more")
		listed := map[string][]byte{"next": next, "stable": next, "more": more}
		listing := func(names ...string) []string {
			var sums []byte
			for _, name := range names {
				sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(listed[name]), name)
			}
			return []string{"--faults", "byzantine", "--beta", "0.34", "--linger", "1h", "--checksums", f.WriteFile("SUMS", sums)}
		}
		f.Vault.Put("next", next)
		old, reader, late := f.Peers[:4], f.Peers[4], f.Peers[5]
		old.Get(listing("next")...)
		old.AwaitDone()
		for _, p := range old {
			p.Stop()
		}
		f.Vault.Put("stable", Chunks(30, "stable"))
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "next")))
		f.Vault.Put("more", more) // so that no member is done at once
		early := listing("stable", "more")
		reader.Get(early...).Await(`"event":"saved"`)
		old.Get(early...)
		late.Get(early...)
		f.Peers.Await(DoneEvent)
		time.Sleep(5 * time.Second) // of the fleet's own time
		var filed error
		for _, p := range f.Peers {
			dossiers, _ := os.ReadDir(node.EvidenceDir(p.Out))
			if convicts := p.Events(event.Convicted); len(convicts) > 0 || len(dossiers) > 0 && slices.Contains(old, p) {
				f.Errorf("%s has %d convictions and %d dossiers", p.Name, len(convicts), len(dossiers))
			} else if len(dossiers) > 0 {
				filed = fmt.Errorf("%s has filed a dossier", p.Name)
			}
		}
		knownbug.Expect(f.T, "early-list-convicts-honest-reader", filed)
	})
}

// A mark stands for one name in 1,024, so a renamed file's may cover a new file, of which no member has a byte.
func TestARenameHidesNoLieAboutANewFile(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		fresh := "new"
		for n := 0; !depot.NamesOf("renamed").Has(fresh); n++ {
			fresh = fmt.Sprint("new", n)
		}
		publish := func(files map[string][]byte) []string {
			var sums []byte
			for name, data := range files {
				f.Vault.Put(name, data)
				sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
			}
			return []string{"--faults", "byzantine", "--beta", "0.25", "--linger", "1h", "--allow", "deletions", "--checksums", f.WriteFile("SUMS", sums)}
		}
		kept, liar, honest := Chunks(30, "kept"), f.Peers[0], f.Peers[1:]
		f.Peers.Get(publish(map[string][]byte{"first": kept})...)
		f.Peers.AwaitDone()
		for _, p := range f.Peers {
			p.Stop()
		}
		f.Must(os.Remove(filepath.Join(f.Dir, DataName, "first")))
		var forger Flipper
		forger.Set(func(path string, from, _ int) (int, bool) { return from, filepath.Base(path) == fresh })
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == liar.Name {
				forger.Serve(w, r, vault)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		flags := publish(map[string][]byte{"renamed": kept, fresh: Chunks(30, "new")})
		liar.Get(flags...)
		time.Sleep(5 * time.Second) // of the fleet's own time, in which it signs for its share
		honest.Get(flags...)
		honest.AwaitDone()
		time.Sleep(5 * time.Second)
		if !slices.ContainsFunc(honest, func(p *Peer) bool { return len(p.Events(event.Convicted)) > 0 }) {
			f.Error("no member reports the one that signed for forged bytes")
		}
	})
}
