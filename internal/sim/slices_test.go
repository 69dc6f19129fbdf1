package sim

import (
	"fmt"
	"testing"

	"mete/internal/job"
)

// With this many pieces a survey, a plan and a match each take several steps.
func TestWorkThatGoesInSlicesEnds(t *testing.T) {
	const peers, pieces = 3, 6500
	troubles := map[string]func(*Config){
		"dead":       func(c *Config) { c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: []int{1}}} },
		"forged":     func(c *Config) { attack(c, "flip-bit", []int{1}) },
		"wrong hash": func(c *Config) { c.WrongHash = true },
	}
	for rule, names := range map[job.Rule][]string{job.Quorum: {"dead"}, job.Direct: {"dead"}, job.Checksum: {"forged", "wrong hash"}} {
		for _, name := range names {
			for _, path := range []FastPath{Shipped, None} {
				t.Run(fmt.Sprint(rule, ", ", name, ", ", path), func(t *testing.T) {
					t.Parallel()
					c := Quiet(1, rule, peers, pieces)
					c.PieceChunks = 1
					troubles[name](&c)
					run(t, path.In(func(uint64) Config { return c })(1))
				})
			}
		}
	}
}
