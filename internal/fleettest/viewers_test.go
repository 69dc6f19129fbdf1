package fleettest

import (
	"testing"
	"time"

	"mete/internal/fleet"
)

func TestAViewerThatLosesItsWelcomeSeesNoMore(t *testing.T) {
	t.Parallel()
	const life = time.Minute
	for name, end := range map[string]func(*Fleet, *Authority){
		"denied":     func(f *Fleet, _ *Authority) { f.Edit("deny", "viewer") },
		"distrusted": func(f *Fleet, ca *Authority) { f.Edit("trust", ca.File, "--followers", "node", "--viewers", "other") },
		"expired":    func(*Fleet, *Authority) { time.Sleep(life) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				f.Vault.Put("a", Chunks(20, "a"))
				f.Peers.Get(stay...)
				f.Peers.AwaitDone()
				ca := f.NewAuthority("ca")
				f.Edit("trust", ca.File, "--followers", "node", "--viewers", "viewer")
				status := append(append([]string{"status"}, ca.Issue("viewer", life)...), ownRoster(f, "own.json")...)
				time.Sleep(fleet.RefreshEvery + time.Second)
				f.Mete(status...)
				end(f, ca)
				time.Sleep(fleet.RefreshEvery + time.Second)
				refused := f.start("operator", status)
				if <-refused.exited; refused.status == 0 {
					refused.fatalf("still sees the fleet")
				}
			})
		})
	}
}
