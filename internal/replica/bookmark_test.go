package replica

import "testing"

func TestAStandInOpensTheSameFiles(t *testing.T) {
	t.Parallel()
	replaced := save(t, newJob(t, nil), 21, true)
	inherit(t, replaced, newJob(t, versioned(2)))
	was, err := before(replaced) // archived, though its files are still at the output
	check(t, err)
	was = append(was, open(t, save(t, newJob(t, nil), 21, true)), open(t, save(t, newJob(t, nil), 12, true)))
	var again []*Replica
	check(t, openAll(StandIns(was), func(r *Replica) { again = append(again, r) }))
	if len(again) != 3 {
		t.Fatalf("%d of 3 were opened", len(again))
	}
	for i, r := range again {
		if r.root != was[i].root || r.phase != was[i].phase || r.Job.ID != newJob(t, nil).ID {
			t.Errorf("%s was opened as %s, in phase %d", was[i].root, r.root, r.phase)
		}
	}
}
