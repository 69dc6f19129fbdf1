package lab

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func buildProgram(t *testing.T) string {
	if testing.Short() {
		t.Skip("builds mete and starts dozens of processes")
	}
	program := filepath.Join(t.TempDir(), "mete-lab")
	if out, err := exec.Command("go", "build", "-o", program, "mete/cmd/mete-lab").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

// TestFleets runs small fleets of the real program. Their steps wait for
// progress, not for a clock, so the faults land mid-run on any machine.
func TestFleets(t *testing.T) {
	program := buildProgram(t)
	const common = `"seed": 1, "peers": 12, "link": {"down_mbit": 8, "up_mbit": 8}, "round_trips": ["20ms"], "deadline": "90s",`
	for name, fields := range map[string]string{
		"crashes": `"vault": {"bytes": 3000001, "chunk_bytes": 500, "chunks_per_s": 200, "refuse": 0.05, "cut": 0.05},
			"groups": [{"name": "missing", "count": 1, "absent": true}, {"name": "dead", "count": 1}, {"name": "stalled", "count": 1}],
			"timeline": [
				{"after_saved": 0.1, "do": "kill", "who": ["dead"]},
				{"do": "pause", "who": ["stalled"]},
				{"after_saved": 0.4, "do": "start", "who": ["rest"]},
				{"after_saved": 1, "do": "wait", "who": ["rest"]},
				{"do": "resume", "who": ["stalled"]}],
			"limits": {"shares": 2, "extra_reads": 50}`,

		"bad disks": `"vault": {"bytes": 3000001, "chunk_bytes": 500, "chunks_per_s": 200},
			"groups": [{"name": "old", "count": 1}, {"name": "empty", "count": 1}, {"name": "short", "count": 1}, {"name": "rotten", "count": 1}],
			"timeline": [
				{"after_saved": 0.1, "do": "snapshot", "who": ["old"]},
				{"after_saved": 0.5, "do": "restore", "who": ["old"]},
				{"do": "wipe", "who": ["empty"]},
				{"do": "truncate", "who": ["short"]},
				{"do": "start", "who": ["old", "empty", "short"]},
				{"after_saved": 1, "do": "wait", "who": ["rest", "rotten"]},
				{"do": "corrupt", "who": ["rotten"]},
				{"do": "start", "who": ["rotten"]}],
			"limits": {"shares": 2, "extra_reads": 50}`,

		"partitions and an outage, over a tree": `"vault": {"bytes": 3000001, "files": 6, "chunk_bytes": 500, "chunks_per_s": 200},
			"groups": [{"name": "cut", "count": 2}, {"name": "mute", "count": 1}],
			"timeline": [
				{"after_saved": 0.1, "do": "cut", "who": ["cut"]},
				{"do": "mute", "who": ["mute"]},
				{"do": "vault-down"},
				{"at": "3s", "do": "vault-up"},
				{"after_saved": 1, "do": "wait", "who": ["rest"]},
				{"do": "heal", "who": ["all"]}],
			"limits": {"shares": 2, "extra_reads": 50}`,

		"liars and a bare vault": `"vault": {"bytes": 2000001, "chunk_bytes": 500}, "declare": {"faults": "byzantine", "beta": 0.25},
			"groups": [{"name": "liars", "count": 3, "forge_one_in": 50, "collude": true}],
			"limits": {"liars_caught": 1}`,

		"liars and a checksum": `"vault": {"bytes": 2000001, "chunk_bytes": 500, "publishes": "checksum"}, "declare": {"faults": "byzantine", "beta": 0.25},
			"groups": [{"name": "liars", "count": 3, "forge_one_in": 50, "collude": true}],
			"limits": {"shares": 8, "liars_caught": 1}`,

		"liars and a seal": `"vault": {"bytes": 2000001, "chunk_bytes": 500, "publishes": "seal"}, "declare": {"faults": "byzantine", "beta": 0.25},
			"groups": [{"name": "liars", "count": 3, "forge_one_in": 50}],
			"limits": {"shares": 2, "extra_reads": 50}`,

		"hostile peers": `"vault": {"bytes": 2000001, "chunk_bytes": 500}, "declare": {"faults": "byzantine", "beta": 0.25}, "args": ["--patience", "1s"],
			"groups": [
				{"name": "two-faced", "count": 1, "attacks": ["equivocate"]},
				{"name": "framer", "count": 1, "attacks": ["accuse", "wrong-bytes"]},
				{"name": "miser", "count": 1, "attacks": ["withhold", "oversize"]}],
			"limits": {"liars_caught": 1}`,

		"the adversary": `"vault": {"bytes": 2000001, "chunk_bytes": 500, "publishes": "checksum"}, "declare": {"faults": "byzantine", "beta": 0.25},
			"args": ["--patience", "1s"], "stagger": "500ms",
			"groups": [{"name": "forgers", "count": 2, "attacks": ["bury", "squat"]}, {"name": "leech", "count": 1, "attacks": ["leech"]}],
			"limits": {"liars_caught": 1, "disk_copies": 1.2, "extra_disk_mb": 100}`,

		"hostile followers": `"members": 3, "vault": {"bytes": 2000001, "chunk_bytes": 500}, "declare": {"faults": "byzantine", "beta": 0.25}, "args": ["--liars=0"],
			"groups": [{"name": "rogues", "count": 4, "tactics": ["hide", "stall", "forge", "meddle"]}]`,

		"half may lie": `"vault": {"bytes": 500001, "chunk_bytes": 500}, "declare": {"faults": "byzantine", "beta": 0.5},
			"groups": [{"name": "liars", "count": 7, "forge_one_in": 5, "collude": true}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), parse("{"+common+fields+"}"), Options{Program: program})
			if err != nil {
				t.Fatal(err)
			}
			if t.Log("\n", report); !report.Holds {
				t.Fail()
			}
		})
	}
}

// The tapped peers run as `mete-lab peer`, so these stand beside TestFleets, where they run as `mete get`.
func TestNoForgeryIsRelayed(t *testing.T) {
	program := buildProgram(t)
	for rule, publishes := range map[string]string{"quorum": "", "seal": "seal"} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			sc := parse(`{"seed": 1, "peers": 12, "link": {"down_mbit": 8, "up_mbit": 8}, "deadline": "90s", "wiretap": true,
				"vault": {"bytes": 2000001, "files": 3, "chunk_bytes": 500, "publishes": "` + publishes + `"},
				"declare": {"faults": "byzantine", "beta": 0.25}, "args": ["--patience", "1s"],
				"groups": [{"name": "liars", "count": 3, "attacks": ["wrong-bytes"]}]}`)
			report, err := Run(t.Context(), sc, Options{Program: program})
			if err != nil {
				t.Fatal(err)
			}
			if t.Log("\n", report); !report.Holds {
				t.Fail()
			}
			if report.FromLiars.Forged == 0 {
				t.Error("the liars' own forgeries went unseen")
			}
		})
	}
}
