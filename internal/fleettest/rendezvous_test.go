package fleettest

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
)

func TestNodesMeetThroughANodeThatLacksTheirDataset(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		entry, others []string // the datasets of the node in --join, and of the rest
		members       string
	}{
		"they share another with it": {[]string{"common"}, []string{"common", "model"}, "2"},
		"they share none with it":    {[]string{"common", "extra"}, []string{"model"}, "2"},
		"each could read it alone":   {[]string{"common"}, []string{"model"}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				nodes := f.Joiners(4)
				secret, join := nodes[0].proof[slices.Index(nodes[0].proof, "--secret")+1], nodes[0].Name+":7946"
				for _, dataset := range []string{"common", "extra", "model"} {
					f.Vault.Put(dataset+"/a", Chunks(100, dataset))
				}
				start := func(p *Peer, datasets []string, members string) *Process {
					text := fmt.Sprintf("secret = %q\njoin = [%q]\nmembers = %s\nfaults = \"crash\"\nchunk-size = %d\n[agent]\nsettle = \"0s\"\nnice = 0\n", secret, join, members, ChunkSize)
					for _, dataset := range datasets {
						text += fmt.Sprintf("[dataset.%s]\nurl = %q\nout = %q\n", dataset, p.URL()+dataset+"/", filepath.Join(p.Out, dataset))
					}
					return f.start(p.Name, []string{"agent", "--json", "--config", f.WriteFile(p.Name+".toml", []byte(text))})
				}
				agents := []*Process{start(nodes[0], c.entry, c.members), start(nodes[1], c.others, c.members), start(nodes[2], c.others, c.members)}
				for _, agent := range agents[1:] {
					agent.AwaitCount(switchedEvent, len(c.others))
				}
				start(nodes[3], c.others, c.members).AwaitCount(switchedEvent, len(c.others))
				if bill := f.Vault.TakeBill(); bill.ByReader[nodes[3].Name] > 0 {
					f.Errorf("the last node read %v beside nodes that have the data", bill.ByReader)
				}
				operator := []string{"--secret", secret, "--join", join, "--dataset", "model"}
				wait := f.start("operator", append([]string{"status", "--wait", "30s"}, operator...))
				wait.AwaitExit(0)
				wait.Await("3 done")
				f.start("operator", append([]string{"sync"}, operator...)).AwaitExit(0)
			})
		})
	}
}
