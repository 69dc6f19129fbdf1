package status

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

// Each agent is written as its mirror's letter. It is current unless it has ? for no check, ! for a newer version, or - for no answer.
// One with h has a hook that failed, and one with f is a follower. Where nodes may lie, one member may.
func TestNoToleranceCoversAWholeMirror(t *testing.T) {
	for _, c := range []struct {
		agents          string
		liars, succeeds bool
	}{
		{"a a a b", false, true},
		{"a a a b?", false, false},
		{"a a a b!", false, false},
		{"a a a b!h", false, false},
		{"a a a b?h", false, false},
		{"a a a bh", false, true},
		{"a a a b-", false, true},
		{"a a b b?", false, true},
		{"a a a a?", false, true},
		{"a a a a b?f", false, false},
		{"a a a b?", true, true}, // a liar may have invented b
		{"a a a a b?f b?f", true, true},
		{"a a a b? b?", true, false},
		{"a a a b b! b?", true, false}, // the one that is current on b may lie
		{"a a b b b? b?", true, true},
	} {
		agents := strings.Fields(c.agents)
		n := newNight(len(agents)-strings.Count(c.agents, "f"), int(oneIf(c.liars)))
		records := make([]peerRecord, len(agents))
		for i, agent := range agents {
			r, has := *n.reports[0], func(mark string) bool { return strings.Contains(agent, mark) }
			r.Done, r.Agent, r.Job.Byzantine, r.Mirror = !has("h"), true, c.liars, agent[:1]
			if has("!") {
				r.Job.ID = "newer"
			}
			if has("h") {
				r.Failed = "its hook has failed"
			}
			if records[i].record(&r, nil); has("-") {
				records[i].record(nil, io.EOF)
			}
			if records[i].unchecked = has("?"); has("f") {
				records[i].address = fmt.Sprint("follower:", i)
			}
		}
		if rest := newView(n.roster, records).Unfinished("2"); (rest == "") != c.succeeds {
			t.Errorf("%s, with liars %v: a wait says %q", c.agents, c.liars, rest)
		}
	}
}
