package job

import (
	"testing"

	"mete/internal/dataset"
)

func TestALoneMemberMayLieToItsFollowers(t *testing.T) {
	spec := func(peers int, liars float64, keys ...uint64) Spec {
		return Spec{Peers: peers, Keys: keys, ChunkSize: 10, Rule: Quorum, Files: dataset.ListOf([]dataset.File{{Size: 100, Version: "1"}}),
			Declaration: Declaration{Byzantine: true, Beta: 0.3, Liars: liars, Risk: 1e-9}}
	}
	must := func(j *Job, err error) *Job {
		if err != nil {
			t.Fatal(err)
		}
		return j
	}
	for name, c := range map[string]struct {
		spec Spec
		rule Rule
	}{
		"with followers":        {spec(1, 0.3, 7, 0), Direct},
		"alone":                 {spec(1, 0.3, 7), Quorum},
		"with no liar declared": {spec(1, 0, 7, 0), Quorum},
	} {
		if j := must(Guarded(c.spec)); j.Rule != c.rule {
			t.Errorf("%s: the rule is %s, not %s", name, j.Rule, c.rule)
		}
	}
}
