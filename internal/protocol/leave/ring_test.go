package leave

import (
	"slices"
	"testing"

	"mete/internal/job"
)

func TestPartnersAreMutualAndEnough(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		members, faulty int
		risk            float64
		want            int
	}{
		{1, 0, 1e-9, 0}, {2, 0, 1e-9, 1}, {33, 10, 1e-9, 32}, {34, 10, 1e-9, 32}, {1000, 375, 1e-9, 32},
		{1000, 490, 1e-9, 38}, // 1000 × C(490,36) / C(999,36) is 3.7e-9, and with 38 it is 8.2e-10
		{200, 60, 0, 62},      // more than can be faulty
		{40, 39, 0, 39},
	} {
		j, err := job.New(job.Spec{Peers: c.members, ChunkSize: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: c.risk}})
		if err != nil {
			t.Fatal(err)
		}
		j.Faulty = c.faulty
		r := newRing(j)
		for member := range min(c.members, 50) {
			partners := r.partnersOf(member)
			if len(partners) != c.want {
				t.Fatalf("%+v: member %d has %d partners", c, member, len(partners))
			}
			for _, other := range partners {
				if other == member || !slices.Contains(r.partnersOf(other), member) {
					t.Fatalf("%+v: %d waits for %d, which does not wait for it", c, member, other)
				}
			}
		}
	}
}
