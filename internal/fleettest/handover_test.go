package fleettest

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

// These tests are about a get that only waits, and the next one on its output.

// offers reports whether a peer's get would give way.
func offers(p *Peer) bool {
	_, err := os.Stat(filepath.Join(filepath.Dir(p.Out), "."+p.Name+".mete", "offered"))
	return err == nil
}

func TestAGetThatWaitsForTheVaultGivesWay(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(10, "a"))
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == "unlucky" {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		p := f.Peers[0]
		first := p.Start("get", f.Vault.URL("unlucky"))
		if !Until(func() bool { return offers(p) }) {
			f.Fatalf("it never offered its output:\n%s", first.Output())
		}
		p.Get().AwaitExit(0)
		first.AwaitExit(4)
	})
}

func TestAGetThatHasStoppedWaitingKeepsItsOutput(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(100, "a"))
		p0, flags := f.Peers[0], []string{"--linger", "1h", "--beta", "0.5", "--patience", "1s"}
		p0.Get(append(flags, "--max-reads", "1")...).Await(`"waiting"`)
		f.Peers[1].Get(flags...)
		p0.AwaitDone()
		if !Until(func() bool { return !offers(p0) }) {
			f.Fatal("the offer stands")
		}
		p0.Get().AwaitExit(1)
		p0.Await("in use by another mete process")
	})
}

// Were two servers ousted by a slip, the late peer would have nobody to ask.
func TestARunWithNoJobTakesNothingOver(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(300, "a"))
		f.Must(os.Mkdir(filepath.Join(f.Dir, DataName, "empty"), 0o755))
		flags := []string{"--beta", "0.34", "--patience", "1s"}
		runs := []*Process{f.Peers[0].Get(flags...), f.Peers[1].Get(flags...)}
		for _, p := range f.Peers[:2] {
			p.AwaitDone()
			p.Start("get", p.URL()+"typo/", flags...).AwaitExit(1)
			p.Start("get", p.URL()+"empty/", flags...).AwaitExit(1)
			p.Get(append(flags, "--rule", "seal")...).AwaitExit(1)
		}
		for _, run := range append(runs, f.Peers[2].Get(flags...)) {
			if run.AwaitExit(0); run.Count("another run wants") > 0 {
				f.Errorf("%s gave way", run.machine)
			}
		}
	})
}

// The early peers have read their shares, so no read can tell them that the version is gone.
func TestAGetThatWaitsForAReplacedVersionStops(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("a", Chunks(400, "first"))
		early, late, flags := f.Peers[:2], f.Peers[2:], []string{"--beta", "0.25", "--patience", "1s"}
		early.Get(flags...)
		early.Await(`"waiting".*seem to be gone`)
		f.Vault.Put("a", Chunks(401, "second"))
		late.Get(flags...)
		early.AwaitFailure("the dataset changed in the vault")
		early.Get(flags...)
		f.Peers.AwaitExit(0)
		f.Peers.AwaitDone()
	})
}
