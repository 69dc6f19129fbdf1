package nightly

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mete/internal/event"
	. "mete/internal/fleettest"
)

func TestIdleFollowersListNothingUnderASealBesideTheData(t *testing.T) {
	t.Parallel()
	for name, members := range map[string]int{"a roster": 2, "seats": 0} {
		t.Run(name, func(t *testing.T) {
			Run(t, members, func(f *Fleet) {
				var listers sync.Map
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if reader, _, _ := r.BasicAuth(); strings.HasSuffix(r.URL.Path, "/") {
						listers.Store(reader, true)
					}
					vault.ServeHTTP(w, r)
				})
				seal := func() {
					f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "2")
				}
				f.Vault.Put("a", Chunks(40, "monday"))
				seal()
				var all Peers
				if members > 0 {
					all = slices.Concat(f.Peers, f.Followers(2))
					all.Agent()
				} else {
					all = f.Joiners(4)
					all.Agent("--members", "2")
				}
				all.AwaitCurrent()
				monday := f.Vault.Sum()
				time.Sleep(time.Minute)
				listers.Clear()
				time.Sleep(3 * time.Minute)
				for _, p := range all {
					roles := p.Events(event.Job)
					role := roles[len(roles)-1].Role
					if _, listed := listers.Load(p.Name); listed != (role == event.Member) {
						f.Errorf("%s is an idle %s, and lists the vault: %t", p.Name, role, listed)
					}
				}

				f.Vault.Put("a", Chunks(41, "tuesday"))
				all.Await(`"postponed"`) // as the seal is stale
				seal()
				all.AwaitCurrent(monday)
			})
		})
	}
}
