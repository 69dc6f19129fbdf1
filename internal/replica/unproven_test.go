package replica

import (
	"slices"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

// Of the first pieces, this peer has read piece 1 itself, and quorums have settled the rest.
func TestAReadThatHasHadNoQuorumWaitsForOneInEveryLaterJob(t *testing.T) {
	t.Parallel()
	newSeed := func(s *job.Spec) { s.Seed = "2" }
	pieces := func(chunks int) func(*job.Spec) { return func(s *job.Spec) { s.PieceChunks = chunks } }
	direct := func(s *job.Spec) { s.Rule, s.Declaration.Beta, s.Declaration.Liars = job.Direct, 0.5, 0 }
	awaits, accepted := verify.UnprovenRead(1), verify.AcceptedRead(1)
	type jobs = []func(*job.Spec)
	for name, c := range map[string]struct {
		was   func(*job.Spec)
		saved int
		mark  []byte
		next  jobs
		want  []int
	}{
		"a new seed":                    {nil, 4, awaits, jobs{newSeed}, []int{1}},
		"smaller pieces":                {nil, 4, awaits, jobs{pieces(5)}, []int{2, 3}},
		"joined to a quorum's piece":    {nil, 4, awaits, jobs{pieces(20)}, []int{0}},
		"joined, and then a new seed":   {nil, 4, awaits, jobs{pieces(20), all(pieces(20), newSeed)}, []int{0}},
		"an earlier release's read":     {nil, 4, nil, jobs{newSeed}, []int{1}},
		"a read under the direct rule":  {direct, 2, nil, jobs{newSeed}, []int{1}},
		"a repair of a finished copy":   {nil, 21, awaits, jobs{pieces(20)}, []int{0}},
		"a quorum of too few":           {nil, 4, accepted, jobs{moreLiars}, []int{1}},
		"it has had its quorum":         {nil, 4, accepted, jobs{newSeed, pieces(5)}, nil},
		"an earlier release's old copy": {nil, 21, nil, jobs{pieces(5), all(pieces(5), newSeed)}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			j := newJob(t, c.was)
			out := save(t, j, c.saved, true)
			work(t, out, j, func(d *depot.Depot) {
				own, _ := truth(j, 1)
				if depot.KeepRecord(d.Store, verify.OwnRead(1, own.Root)); c.mark != nil {
					depot.KeepRecord(d.Store, c.mark)
				}
			})
			for _, next := range c.next {
				follow(t, out, next)
			}
			var waiting []int
			testimony := open(t, out).testimony
			for piece := range 50 {
				_, read := testimony.Read[piece]
				if unproven, marked := testimony.Unproven[piece]; unproven || read && !marked {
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
	for n, record := range [][]byte{verify.UnprovenRead(1), verify.AcceptedRead(1)} {
		if !verify.ConcernsCopy(record) {
			t.Errorf("a guest would drop the record %q", record)
		}
		work(t, out, j, func(d *depot.Depot) { depot.KeepRecord(d.Store, record) })
		if stands, confirmed := depot.StoredAs(out, next) != next, n == 1; stands != confirmed {
			t.Errorf("the repair is confirmed: %t, and the copy stands: %t", confirmed, stands)
		}
	}
}
