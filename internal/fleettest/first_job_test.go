package fleettest

import (
	"testing"
	"time"

	"mete/internal/nudge"
	"mete/internal/status"
)

func TestAgentsWithNoRosterAreShownAndSyncedBeforeTheirFirstJob(t *testing.T) {
	for name, c := range map[string]struct{ nodes, named int }{"all are named": {4, 3}, "one is named": {nudge.Fanout + 4, 1}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				f.Vault.Put("a", Chunks(30, "a"))
				all := f.Joiners(c.nodes)
				f.Net.Alias("mete.svc", all[:c.named].Names()...)
				early, late, proof := all[:c.nodes-1], all[c.nodes-1], all[0].proof
				opens := time.Now().UTC().Add(12 * time.Hour)
				flags := []string{"--members", "3", "--every", "24h", "--hours", opens.Format("15:04-") + opens.Add(time.Hour).Format("15:04")}
				syncPostponed := func(count int) {
					f.Helper()
					if !Until(func() bool { time.Sleep(time.Second); return statusAs(f, proof...).States[status.Postponed] == count }) {
						f.Fatalf("status finds %+v, and not %d that are postponed", statusAs(f, proof...).Peers, count)
					}
					f.Mete(append([]string{"sync"}, proof...)...)
				}
				for _, some := range []Peers{early[1:], early[:1]} { // the first calls to --join find nobody
					some.Agent(flags...)
					some.Await("waits for --hours")
				}
				syncPostponed(len(early))
				early.AwaitCurrent()
				late.Agent(flags...)
				syncPostponed(1)
				late.AwaitCurrent()
			})
		})
	}
}
