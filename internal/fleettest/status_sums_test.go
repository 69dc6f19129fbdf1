package fleettest

import "testing"

func TestStatusSaysWhichNodesItsSumsCover(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(30, "a"))
		nodes := f.Joiners(3)
		nodes.Agent("--members", "3", "--settle", "0s")
		nodes.AwaitCurrent()
		nodes[2].Stop()
		f.Mete(append([]string{"status"}, nodes[0].proof...)...).Await("sums cover only the 2 peers")
	})
}
