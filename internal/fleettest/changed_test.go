package fleettest

import (
	"testing"
	"time"
)

// Only a read finds that a file has changed, and those that read then exit. The rest must not wait minutes for them.
func TestNodesThatReadNothingSoonFailWhenAFileChanges(t *testing.T) {
	t.Parallel()
	for name, roster := range map[string]int{"2": 0, "3": 0, "4": 0, "a roster": 2} {
		t.Run(name, func(t *testing.T) {
			Run(t, roster, func(f *Fleet) {
				f.Vault.Put("a", Chunks(400, "monday"))
				resume := f.Vault.HoldAfter(0)
				nodes, flags := f.Peers, []string{}
				if roster > 0 {
					nodes = append(nodes, f.Followers(3)...)
				} else {
					nodes, flags = f.Joiners(5), []string{"--members", name}
				}
				nodes.Get(flags...)
				nodes.Await(`"start"`)
				time.Sleep(3 * time.Second) // in which they meet
				f.Vault.Put("a", Chunks(400, "tuesday"))
				changed := time.Now()
				resume()
				nodes.AwaitExit(1)
				nodes.Await("changed in the vault")
				if took := time.Since(changed); took > time.Minute {
					f.Errorf("the last failed after %v", took)
				}
			})
		})
	}
}
