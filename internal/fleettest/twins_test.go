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

// invertForTrial gives the account "trial" a second dataset, with the same paths, sizes and ETags.
func invertForTrial(w http.ResponseWriter, r *http.Request, vault http.Handler) {
	if account, _, _ := r.BasicAuth(); account == "trial" && r.Header.Get("Range") != "" {
		w = invertedAnswer{w}
	}
	vault.ServeHTTP(w, r)
}

// A job's ID covers no host or account. So two servers make one job if their paths, sizes and ETags agree, as with fixed mtimes.
func TestDatasetsWithOneJobIDDoNotMix(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		want := map[string][]byte{"live": Chunks(40, "a"), "trial": inverted(Chunks(40, "a"))}
		f.Vault.Put("a", want["live"])
		f.Vault.Intercept(invertForTrial)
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

func TestANodeWithNoNameForItsDatasetDoesNotMixWithANamedTwin(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		live := Chunks(40, "a")
		f.Vault.Put("", live)
		f.Vault.Intercept(invertForTrial)
		f.Peers[0].Start("get", f.Vault.URL("live"), "--beta", "0.5", "--dataset", "live")
		f.Peers[1].Start("get", f.Vault.URL("trial"), "--beta", "0.5")
		f.Peers.Await(DoneEvent)
		for n, want := range [][]byte{live, inverted(live)} {
			if got, err := os.ReadFile(f.Peers[n].Out); err != nil || !bytes.Equal(got, want) {
				f.Errorf("%s is done with the other dataset's bytes (%v)", f.Peers[n].Name, err)
			}
		}
	})
}

// Routing by name cannot keep an unnamed node, or a liar with another dataset's claims, out of a job with the same ID.
func TestAJobThatRestsOnETagsIsBoundToItsDatasetsName(t *testing.T) {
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
		if plain, dated := jobs(), jobs("--trust-mtime"); plain != 3 || dated != 3 {
			f.Errorf("three names make %d jobs, and %d under --trust-mtime", plain, dated)
		}
		if n := jobs("--trust-mtime", "--sha256", fmt.Sprintf("%x", sha256.Sum256(Chunks(4, "a")))); n != 1 {
			f.Errorf("names split a job with a hash in %d", n)
		}
	})
}

func TestNamingADatasetReadsNothingAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("", Chunks(40, "a"))
		for _, name := range [][]string{nil, {"--dataset", "live"}} {
			f.Peers[0].Get(name...).AwaitExit(0)
			f.Peers.AwaitDone()
		}
		if bill := f.Vault.TakeBill(); bill.Total != 40 {
			f.Errorf("40 chunks took %d reads", bill.Total)
		}
	})
}
