package sim

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// joinAt is when the newcomer starts: just after the others, as when the roster has changed.
const joinAt = 600 * time.Millisecond

// join plays a night on which all but the last peer have inherited the data.
// They are done at once, yet nobody has signed anything for this job.
func join(t *testing.T, c Config, faults ...Fault) (newcomer Outcome, sample int64) {
	t.Helper()
	last := c.Peers - 1
	c.Regions, c.Declaration.Beta, c.Declaration.Liars = 3, 0.3, min(c.Declaration.Liars, 0.3)
	c.Faults, c.Brief = append(faults, Fault{Kind: Kill, For: joinAt, Peers: []int{last}}), true
	w, err := New(c)
	must(err)
	for _, h := range w.hosts[:last] {
		st, _, err := store.Open(store.Options{FS: h.disk, Out: output, Job: w.Job.ID, Layout: w.Job.Layout})
		must(err)
		for i, root := range w.roots {
			must(st.WritePiece(store.Piece{Index: i, Root: root, Settled: true}, w.Piece(i)))
		}
		_, err = st.Sync()
		must(err)
		must(st.Close())
	}
	r := w.Run()
	if r.Err != nil {
		t.Fatalf("%v\n%v", r.Err, c)
	}
	return r.Peers[last], int64(len(verify.Samples(r.Job, c.Key(last))))
}

func TestANewcomerReadsOnlyItsSampleWhoeverIsSlow(t *testing.T) {
	seeds(t, 8, func(t *testing.T, seed uint64) {
		rule, peers := rules[(seed+3)%4], []int{5, 20}[seed/4]
		for name, faults := range map[string][]Fault{
			"nobody":            nil,
			"one that is done":  {{Kind: Pause, At: joinAt, For: 2 * time.Second, Peers: []int{2}}},
			"all that are done": {{Kind: Pause, At: joinAt, For: 2500 * time.Millisecond, Peers: first(peers - 1)}},
			"the newcomer":      {{Kind: Pause, At: joinAt + time.Millisecond, For: 1500 * time.Millisecond, Peers: []int{peers - 1}}},
			"its links":         {{Kind: Lag, At: joinAt, For: 4 * time.Second, Peers: []int{peers - 1}, Amount: 1}},
		} {
			t.Run(fmt.Sprint(rule, "/", name), func(t *testing.T) {
				if o, sample := join(t, Quiet(seed, rule, peers, 400), faults...); o.Reads > sample {
					t.Errorf("it read %d chunks; its sample is %d", o.Reads, sample)
				}
			})
		}
	})
}
