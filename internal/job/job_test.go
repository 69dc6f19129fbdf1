package job

import (
	"encoding/hex"
	"testing"

	"mete/internal/dataset"
)

func TestChoose(t *testing.T) {
	bare := []dataset.File{{Size: 1}}
	summed := []dataset.File{{Size: 1}, {Size: 1, Checksum: dataset.NewChecksum(dataset.SHA256, "00")}}
	crashes, liars, half := Declaration{Beta: 0.9}, Declaration{Byzantine: true, Beta: 0.49}, Declaration{Byzantine: true, Beta: 0.5, Liars: 0.01}
	for _, c := range []struct {
		d         Declaration
		files     []dataset.File
		sealed    bool
		pin, want Rule // no want: refused
	}{
		{crashes, summed, true, "", Seal},
		{crashes, summed, false, "", Crash},
		{liars, summed, true, "", Seal},
		{liars, summed, false, "", Checksum},
		{liars, bare, false, "", Quorum},
		{half, summed, true, "", Direct},
		{liars, summed, true, Quorum, Quorum},
		{crashes, bare, false, Direct, Direct},
		{liars, summed, true, Crash, ""},
		{liars, bare, false, Checksum, ""},
		{liars, summed, false, Seal, ""},
		{half, summed, true, Seal, ""},
		{liars, bare, false, "fast", ""},
	} {
		if got, _, err := Choose(c.d, dataset.ListOf(c.files), c.sealed, c.pin); got != c.want || (err != nil) != (c.want == "") {
			t.Errorf("Choose(%+v, %d files, sealed %t, %q) = %q, %v; want %q", c.d, len(c.files), c.sealed, c.pin, got, err, c.want)
		}
	}
}

// A signature from one job must mean nothing in another, so every field counts.
func TestEveryTermChangesTheID(t *testing.T) {
	base := Spec{Peers: 100, Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 1e6, Version: "1"}}), ChunkSize: 100, PieceChunks: 4,
		Rule: Quorum, Declaration: Declaration{Byzantine: true, Beta: 0.3, Liars: 0.2, Risk: 1e-9}}
	seen := map[dataset.Hash]string{}
	for name, change := range map[string]func(*Spec){
		"nothing":     func(*Spec) {},
		"roster":      func(s *Spec) { s.Roster[0]++ },
		"peers":       func(s *Spec) { s.Peers++ },
		"name":        func(s *Spec) { s.Files.Slice()[0].Name = "b" },
		"size":        func(s *Spec) { s.Files.Slice()[0].Size++ },
		"version":     func(s *Spec) { s.Files.Slice()[0].Version = "2" },
		"checksum":    func(s *Spec) { s.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.MD5, "00") },
		"chunk":       func(s *Spec) { s.ChunkSize++ },
		"piece":       func(s *Spec) { s.PieceChunks++ },
		"rule":        func(s *Spec) { s.Rule = Checksum },
		"beta":        func(s *Spec) { s.Declaration.Beta = 0.31 },
		"liars":       func(s *Spec) { s.Declaration.Liars = 0.21 },
		"exact reads": func(s *Spec) { s.Declaration.ExactReads = true },
		"risk":        func(s *Spec) { s.Declaration.Risk = 1e-8 },
		"seed":        func(s *Spec) { s.Seed = "x" },
	} {
		s := base
		s.Files = dataset.ListOf(base.Files.Clone())
		change(&s)
		j, err := New(s)
		if err != nil {
			t.Fatal(name, err)
		}
		if other, ok := seen[j.ID]; ok {
			t.Errorf("changing %s gives the same job as changing %s", name, other)
		}
		seen[j.ID] = name
	}
}

func TestFaultyPeersAreCountedExactly(t *testing.T) {
	for _, c := range []struct {
		share       float64
		peers, want int
	}{{0.29, 100, 29}, {0.375, 800, 300}, {0.3, 3, 0}, {0.4999999999999, 10, 4}, {0.9999999999999, 10, 9}} {
		if got := fraction(c.share, c.peers); got != c.want {
			t.Errorf("%v of %d is %d, want %d", c.share, c.peers, got, c.want)
		}
	}
}

// Peers on every kind of processor must agree on a root.
func TestRootsWithNoTree(t *testing.T) {
	for rule, want := range map[Rule]string{
		Direct: "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
		Crash:  "06b05ab6733a618578af5f94892f395000000000000000000000000000000000",
	} {
		j, err := New(Spec{Peers: 2, Files: dataset.ListOf([]dataset.File{{Size: 3}}), ChunkSize: 3, Rule: rule, Declaration: Declaration{Risk: 1e-9}})
		if err != nil {
			t.Fatal(err)
		}
		if got := j.Root(0, []byte("abc")); hex.EncodeToString(got[:]) != want {
			t.Errorf("under the %s rule the root is %x, want %s", rule, got, want)
		}
	}
}

// Anyone can forge a CRC, and one peer may be shown a sum that another is not.
func TestAnUntrustedSumChoosesNoRuleAndNamesNoJob(t *testing.T) {
	d := Declaration{Byzantine: true, Beta: 0.3, Liars: 0.3, Risk: 1e-9}
	var ids []dataset.Hash
	for _, sum := range []dataset.Checksum{
		{}, dataset.NewChecksum(dataset.CRC64NVME, "ab"), dataset.NewChecksum(dataset.VaultMD5, "ab"), dataset.NewChecksum(dataset.SHA256, "ab").WithParts("5"),
	} {
		files := []dataset.File{{Size: 1 << 20, Checksum: sum}}
		rule, _, _ := Choose(d, dataset.ListOf(files), false, "")
		j, err := New(Spec{Peers: 10, ChunkSize: 100, Files: dataset.ListOf(files), Rule: rule, Declaration: d})
		if err != nil {
			t.Fatal(err)
		}
		if ids = append(ids, j.ID); rule != Quorum || j.ID != ids[0] {
			t.Errorf("%+v gives %v", sum, j)
		}
	}
}

func TestPiecesGrowWhileEachPeerStillGetsMany(t *testing.T) {
	for _, c := range []struct {
		bytes       int64
		peers, want int
	}{{1e6, 3, 20_000}, {1e8, 12, 240_000}, {1e9, 4, 960_000}, {40e9, 100, 960_000}, {40e9, 800, 640_000}, {3e12, 100, 7_680_000}} {
		j, err := New(Spec{Peers: c.peers, Files: dataset.ListOf([]dataset.File{{Size: c.bytes}}), ChunkSize: dataset.DefaultChunkSize, Rule: Crash})
		if err != nil {
			t.Fatal(err)
		}
		if got := j.Layout.PieceSize(); got != c.want {
			t.Errorf("%d bytes for %d peers have pieces of %d, want %d", c.bytes, c.peers, got, c.want)
		}
	}
}
