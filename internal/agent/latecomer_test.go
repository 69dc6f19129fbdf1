package agent

import (
	"testing"

	"mete/internal/mesh"
)

func TestOnlyMoreMembersThanMayLieVouchForAJob(t *testing.T) {
	for liars := range 3 {
		q := &inquiry{liars: liars, agreeing: map[mesh.Target]bool{}}
		for members := range 4 {
			if q.vouched() != (members > liars) {
				t.Errorf("where %d may lie, the word of %d is enough: %t", liars, members, q.vouched())
			}
			q.agreeing[mesh.Member(members)] = true
		}
	}
}
