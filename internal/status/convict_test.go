package status

import "testing"

// One damaged read can get an honest peer convicted, and it then still finishes.
func TestAConvictIsDoneOnlyOnTheTermsOfAnyOtherPeer(t *testing.T) {
	for name, spoil := range map[string]func(*Report){
		"":               func(*Report) {},
		"not done":       func(r *Report) { r.Done = false },
		"another digest": func(r *Report) { r.Digest = "blake3:bb" },
		"another job":    func(r *Report) { r.Job.ID = "yesterday" },
		"not switched":   func(r *Report) { r.Behind = "it has yet to switch" },
		"failed":         func(r *Report) { r.Failed = "the disk is full" },
	} {
		n := newNight(4, 1)
		for _, r := range n.reports {
			r.Get, r.Done, r.Digest, r.Job.Byzantine = true, true, "blake3:aa", true
		}
		n.accuse(3, 0, 1)
		spoil(n.reports[3])
		v := n.view()
		wantStates(t, v, Done, Done, Done, Convicted)
		if rest := v.Unfinished("0"); (rest == "") != (name == "") {
			t.Errorf("%q leaves %q", name, rest)
		}
	}
}
