package replica

import (
	"bytes"
	"slices"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
)

// Of the first pieces, this peer has read piece 1 itself, and quorums have settled the rest.
func TestAReadThatHasHadNoQuorumWaitsForOneInEveryLaterJob(t *testing.T) {
	t.Parallel()
	newSeed := func(s *job.Spec) { s.Seed = "2" }
	pieces := func(chunks int) func(*job.Spec) { return func(s *job.Spec) { s.PieceChunks = chunks } }
	direct := func(s *job.Spec) { s.Rule, s.Declaration.Beta, s.Declaration.Liars = job.Direct, 0.5, 0 }
	const awaits, accepted = false, true
	type jobs = []func(*job.Spec)
	for name, c := range map[string]struct {
		was   func(*job.Spec)
		saved int
		voted bool
		next  jobs
		want  []int
	}{
		"a new seed":                   {nil, 4, awaits, jobs{newSeed}, []int{1}},
		"smaller pieces":               {nil, 4, awaits, jobs{pieces(5)}, []int{2, 3}},
		"joined to a quorum's piece":   {nil, 4, awaits, jobs{pieces(20)}, []int{0}},
		"joined, and then a new seed":  {nil, 4, awaits, jobs{pieces(20), all(pieces(20), newSeed)}, []int{0}},
		"a read under the direct rule": {direct, 2, awaits, jobs{newSeed}, []int{0, 1}},
		"a repair of a finished copy":  {nil, 21, awaits, jobs{pieces(20)}, []int{0}},
		"a quorum of too few":          {nil, 4, accepted, jobs{moreLiars}, []int{1}},
		"it has had its quorum":        {nil, 4, accepted, jobs{newSeed, pieces(5)}, nil},
		"a finished copy":              {nil, 21, accepted, jobs{pieces(5), all(pieces(5), newSeed)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			j := newJob(t, c.was)
			out := save(t, j, 0, true)
			work(t, out, j, func(d *depot.Depot) {
				write(t, d, j, 0, 1)
				readOwn(t, d, j, 1, 2)
				if write(t, d, j, 2, c.saved); c.voted {
					write(t, d, j, 1, 2)
				}
				if c.saved == j.Layout.Pieces() {
					publish(t, d, j)
				}
			})
			for _, next := range c.next {
				follow(t, out, next)
			}
			var waiting []int
			past, err := depot.ReadPast(out)
			check(t, err)
			_, records := depot.Left(past.Job, past.Records)
			for piece := range 50 {
				if slices.ContainsFunc(records, func(r []byte) bool { return bytes.Equal(r, verify.UnprovenRead(piece)) }) {
					waiting = append(waiting, piece)
				}
			}
			if !slices.Equal(waiting, c.want) {
				t.Errorf("pieces %v wait for a quorum, and not %v", waiting, c.want)
			}
		})
	}
}

func TestACopyWithAnUnconfirmedRepairDoesNotStandForANewSeed(t *testing.T) {
	t.Parallel()
	j, next := newJob(t, nil), newJob(t, func(s *job.Spec) { s.Seed = "2" })
	out := save(t, j, 21, true)
	other := make([]byte, 100)
	for _, confirmed := range []bool{false, true} {
		work(t, out, j, func(d *depot.Depot) {
			if readAs(t, d, j, 1, other); confirmed {
				d.Settle(step.Settle{Piece: 1, Root: j.Root(1, other), Why: step.Voted})
			}
		})
		if stands := serves(t, out, next); stands != confirmed {
			t.Errorf("the repair is confirmed: %t, and the copy stands: %t", confirmed, stands)
		}
	}
}
