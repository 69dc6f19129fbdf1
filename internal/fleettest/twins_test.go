package fleettest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/event"
	"mete/internal/fleet"
)

// invertedAnswer sends other bytes under the same headers.
type invertedAnswer struct{ http.ResponseWriter }

func (a invertedAnswer) Write(data []byte) (int, error) {
	return a.ResponseWriter.Write(inverted(data))
}

func inverted(data []byte) []byte {
	other := make([]byte, len(data))
	for i, b := range data {
		other[i] = ^b
	}
	return other
}

// A job's ID covers no host or account. So two servers make one job if their paths, sizes and ETags agree, as with fixed mtimes.
func TestDatasetsWithOneJobIDDoNotMix(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		want := map[string][]byte{"live": Chunks(40, "a"), "trial": inverted(Chunks(40, "a"))}
		f.Vault.Put("a", want["live"])
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if account, _, _ := r.BasicAuth(); account == "trial" && r.Header.Get("Range") != "" {
				w = invertedAnswer{w}
			}
			vault.ServeHTTP(w, r)
		})
		start := func(p *Peer, names ...string) {
			var config []byte
			for _, name := range names {
				config = fmt.Appendf(config, "[dataset.%s]\nurl = %q\nout = %q\n", name, f.Vault.URL(name), filepath.Join(p.Out, name))
			}
			p.Process = f.start(p.Name, []string{"agent", "--config", f.WriteFile(p.Name+".toml", config), "--fleet", fleet.RosterPath(f.Dir), "--key", p.key,
				"--faults", "crash", "--chunk-size", fmt.Sprint(ChunkSize), "--nice", "0", "--json", "--settle", "0s"})
		}
		start(f.Peers[0], "live", "trial")
		start(f.Peers[1], "live")
		f.Peers[0].Await(`"(waiting|done)","dataset":"trial"`)
		f.Peers[1].Stop()
		start(f.Peers[1], "live", "trial")
		for name, data := range want {
			for _, p := range f.Peers {
				var got []byte
				Until(func() bool {
					got, _ = os.ReadFile(filepath.Join(p.Out, name, "current", "a"))
					return got != nil
				})
				if !bytes.Equal(got, data) {
					f.Errorf("%s shows %d bytes that are not %s", p.Name, len(got), name)
				}
			}
		}
	})
}

// Routing by name cannot keep an unnamed node, or a liar with another dataset's claims, out of a job with the same ID.
func TestAJobThatRestsOnMtimesIsBoundToItsDatasetsName(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("", Chunks(4, "a"))
		jobs := func(flags ...string) int {
			ids := map[string]bool{}
			for i, name := range [][]string{nil, {"--dataset", "live"}, {"--dataset", "trial"}} {
				p := f.Peers[0].Clone(fmt.Sprintf("n%d-%d", len(flags), i))
				p.Get(append(name, flags...)...).AwaitExit(0)
				ids[p.Events(event.Done)[0].Job] = true
				f.Vault.TakeBill()
				if p.Get(append(name, flags...)...).AwaitExit(0); f.Vault.TakeBill().Total > 0 {
					f.Errorf("a second run with %q read again:\n%s", flags, p.Output())
				}
			}
			return len(ids)
		}
		if n := jobs("--trust-mtime"); n != 3 {
			f.Errorf("three names make %d jobs", n)
		}
		if plain, hashed := jobs(), jobs("--trust-mtime", "--sha256", fmt.Sprintf("%x", sha256.Sum256(Chunks(4, "a")))); plain != 1 || hashed != 1 {
			f.Errorf("names split a job with sound ETags in %d, and one with a hash in %d", plain, hashed)
		}
	})
}
