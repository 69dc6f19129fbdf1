package fleettest

import "testing"

func TestStatusSaysThatAgentsWaitForTheirFirstVersionToSettle(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		nodes := f.Joiners(2)
		nodes.Agent("--members", "2", "--settle", "24h")
		nodes.Await("waiting for it to settle")
		f.Mete(append([]string{"status"}, nodes[0].proof...)...).AwaitCount("postponed .*--settle", 2)
	})
}
