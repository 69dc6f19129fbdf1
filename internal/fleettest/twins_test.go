package fleettest

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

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
