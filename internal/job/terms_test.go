package job

import (
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/wire"
)

func TestADifferenceNamesItsCauseAndNothingThatFollowsFromIt(t *testing.T) {
	t.Parallel()
	hash := func(digit string) dataset.Checksum {
		return dataset.NewChecksum(dataset.SHA256, strings.Repeat(digit, 64))
	}
	of := func(change func(*Spec)) *Job {
		s := Spec{Peers: 9, Seats: true, ChunkSize: 10, Rule: Checksum, Declaration: Declaration{Byzantine: true, Beta: 0.34, Liars: 0.12, Risk: 1e-9},
			Files: dataset.ListOf([]dataset.File{{Name: "a", Object: "/a", Size: 1 << 20, Version: "1", Checksum: hash("a")}})}
		change(&s)
		j, err := New(s)
		if err != nil {
			t.Fatal(err)
		}
		return j
	}
	usual := of(func(*Spec) {})
	for want, change := range map[string]func(*Spec){
		"it was given --members 30 and this node --members 9":                   func(s *Spec) { s.Peers = 30 },
		"it has another roster (--fleet) than this node":                        func(s *Spec) { s.Roster[0]++ },
		"it was given --faults crash and this node --faults byzantine":          func(s *Spec) { s.Declaration.Byzantine, s.Declaration.Liars, s.Rule = false, 0, Crash },
		"--beta that lets 4 of the members fail, and this node one that lets 3": func(s *Spec) { s.Declaration.Beta, s.Declaration.Liars = 0.45, 0.45 },
		"--liars that lets 2":          func(s *Spec) { s.Declaration.Liars = 0.23 },
		"was given --exact-reads":      func(s *Spec) { s.Declaration.ExactReads = true },
		"--risk 0.001":                 func(s *Spec) { s.Declaration.Risk = 0.001 },
		`the seed "new\x1b" (--seed`:   func(s *Spec) { s.Seed = "new\x1b" },
		"and this node has none":       func(s *Spec) { s.Seed = strings.Repeat("long", 9999) },
		"--chunk-size of 999 bytes":    func(s *Spec) { s.ChunkSize = 999 },
		"hashes for none of the files": func(s *Spec) { s.Files.Slice()[0].Checksum, s.Rule = dataset.Checksum{}, Quorum },
		"other hashes for the files":   func(s *Spec) { s.Files.Slice()[0].Checksum = hash("b") },
		"it lists other files":         func(s *Spec) { s.Files.Slice()[0].Size, s.Files.Slice()[0].Version = 1<<30, "2" },
		"from other paths":             func(s *Spec) { s.Files.Slice()[0].Object = "/b" },
		"other versions of the files":  func(s *Spec) { s.Files.Slice()[0].Version = "2" },
		"--dataset ref":                func(s *Spec) { s.Dataset = "ref" },
		"the host mirror":              func(s *Spec) { s.Origin = "mirror" },
		"by the quorum rule":           func(s *Spec) { s.Rule = Quorum },
		"--trust-orders":               func(s *Spec) { s.TrustOrders = true },
	} {
		other := of(change)
		heard, err := wire.Decode(wire.Encode(nil, &wire.Hello{Terms: other.Terms()}))
		if err != nil || other.ID == usual.ID {
			t.Fatalf("%s: the two have one job, or the greeting fails: %v", want, err)
		}
		said := heard.(*wire.Hello).Terms
		said["from-a-later-build"] = "1"
		if got := Difference(Party{"it", said}, Party{"this node", usual.Terms()}); !strings.Contains(got, want) || strings.Contains(got, ";") {
			t.Errorf("got %q, want one sentence with %q", got, want)
		}
		if _, only := usual.OtherVersions(said); only != (want == "other versions of the files") {
			t.Errorf("%s: only the versions differ: %t", want, only)
		}
	}
}
