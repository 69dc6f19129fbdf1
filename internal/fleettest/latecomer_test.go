package fleettest

import (
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestALateAgentSkipsTheWaitOnlyOnTheWordOfMoreMembersThanMayLie(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		agent := func(p *Peer, settle string) {
			p.Agent("--faults", "byzantine", "--beta", "0.25", "--every", "24h", "--settle", settle)
		}
		waits := func(why string) {
			f.Helper()
			agent(f.Peers[3], "24h")
			f.Peers[3].Await("waiting for it to settle")
			if f.Peers[3].Stop(); f.Peers[3].Count(`"event":"job"`) > 0 {
				f.Errorf("it began, though %s", why)
			}
		}
		f.Vault.Put("a", Chunks(40, "monday"))
		agent(f.Peers[0], "0s")
		f.Peers[0].Await(`"event":"job"`)
		waits("the only member that says so may lie")
		agent(f.Peers[1], "0s")
		f.Peers[1].Await(`"event":"job"`)
		agent(f.Peers[2], "24h")
		f.Peers[:3].AwaitCurrent()
		f.Vault.Put("a", Chunks(41, "tuesday"))
		waits("its listing shows another version than the fleet's")
	})
}

func TestAgentsWithASealAskForNoListing(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "a"))
		f.Vault.Put("sub/b", Chunks(10, "b"))
		seal := filepath.Join(f.Dir, "seal")
		f.Mete("seal", f.Vault.URL("publisher"), "--out", seal, "--chunk-size", strconv.Itoa(ChunkSize), "--peers", "2")
		var listings atomic.Int64
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/") {
				listings.Add(1)
			}
			vault.ServeHTTP(w, r)
		})
		all := slices.Concat(f.Peers, f.Followers(2))
		all.Agent("--seal", seal, "--every", "5s")
		all.AwaitCurrent()
		if time.Sleep(30 * time.Second); listings.Load() > 0 { // which is virtual
			f.Errorf("the vault was listed %d times", listings.Load())
		}
		if f.Mete("plan", f.Vault.URL("planner"), "--peers", "2"); listings.Load() == 0 {
			f.Error("the test does not see listings")
		}
	})
}
