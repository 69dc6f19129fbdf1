package fleettest

import (
	"slices"
	"testing"

	"mete/internal/event"
	"mete/internal/status"
)

func TestNodesWithNoRosterShareTheReads(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(120, "a"))
		nodes := f.Joiners(6)
		nodes.Get("--members", "4")
		nodes.AwaitDone()
		nodes.AwaitExit(0)
		bill := f.Vault.TakeBill()
		for _, p := range nodes {
			if sat := slices.ContainsFunc(p.Events(event.Job), func(e event.Event) bool { return e.Role == event.Member && e.Members == 4 }); !sat && bill.ByReader[p.Name] > 0 {
				f.Errorf("%s has read without a seat:\n%s", p.Name, p.Output())
			}
		}
		if bill.Total > 180 {
			f.Errorf("the fleet has read %v, of 120 chunks", bill.ByReader)
		}
	})
}

func TestAgentsWithNoRosterAreSyncedShownAndJoinedLate(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "monday"))
		nodes := f.Joiners(4)
		flags := []string{"--members", "2", "--every", "24h", "--settle"}
		nodes[:3].Agent(append(flags, "0s")...)
		nodes[:3].AwaitCurrent()
		monday := f.Vault.Sum()
		f.Vault.Put("a", Chunks(61, "tuesday"))
		f.Mete(append([]string{"sync"}, nodes[0].proof...)...)
		nodes[:3].AwaitCurrent(monday)
		nodes[3].Agent(append(flags, "24h")...)
		nodes[3].AwaitCurrent()
		if v := statusAs(f, append([]string{"--wait", "1m"}, nodes[0].proof...)...); v.States[status.Done] != 4 || !v.Agreed {
			f.Errorf("status finds %+v", v.Peers)
		}
		nodes[3].Stop()
		f.Vault.Put("a", Chunks(62, "wednesday"))
		if v := statusAs(f, append([]string{"--wait", "2m"}, nodes[0].proof...)...); v.Job.Chunks != 62 {
			f.Errorf("status --wait was content with the last version: %+v", v.Job)
		}
	})
}

func TestANodeWithAnotherSecretOrNumberOfMembersIsToldSo(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(60, "a"))
		nodes := f.Joiners(3)
		nodes[0].Get("--members", "8")
		nodes[1].Get("--members", "9")
		nodes[2].Get(append(f.NewSecret("wrong"), "--members", "8")...)
		nodes[0].Await(`"mismatch".*it was given --members 9 and this node --members 8`)
		nodes[1].Await(`"mismatch".*it was given --members 8 and this node --members 9`)
		nodes[2].Await(`"waiting".*from a secret whose authority this fleet does not trust`)
	})
}

func TestFlagsThatMakeNoFleetAreRefused(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		p := f.Joiners(1)[0]
		for refusal, flags := range map[string][]string{
			"give --members, the number": nil,
			"from 1 to 1000":             {"--members", "1001"},
			"give --faults crash":        {"--members", "3", "--faults", "byzantine"},
			"in place of --fleet":        {"--members", "3", "--fleet", "fleet.json"},
			"takes the place of --key":   {"--members", "3", "--key", "a.key"},
			"--join: .* not an address":  {"--members", "3", "--join", "host"},
			"--region: .* not a region":  {"--members", "3", "--region", "a//c"},
			"--advertise: .*cannot dial": {"--members", "3", "--advertise", "0.0.0.0:1"},
		} {
			p.Get(flags...).AwaitExit(2)
			p.Await(refusal)
		}
	})
}

func TestANameToJoinThatHasNoAddressIsNamed(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		f.Net.Alias("misspelt")
		p := f.Follower("n0", f.NewSecret("secret")...)
		p.Get("--members", "3", "--join", "misspelt:7946").Await("cannot look up a name in --join.*misspelt")
	})
}
