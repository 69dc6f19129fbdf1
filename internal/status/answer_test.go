package status

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mete/internal/fleet"
)

// releasedNight has every member done with a release, under one move of the pointer.
func releasedNight(peers int) (*night, func(followers ...Report) *View) {
	n := newNight(peers, 0)
	for _, r := range n.reports {
		r.Done, r.Agent, r.Digest, r.Dataset, r.Table = true, true, "blake3:aa", "ref", "t1"
		r.Release = Release{Name: "monday", Time: time.Now().Add(-3 * time.Hour).Truncate(time.Hour).UTC(), Digest: "blake3:aa", Move: 7}
		r.Cost = Cost{Bytes: 1e6, Requests: 2}
	}
	return n, func(followers ...Report) *View {
		records := n.records()
		for i, r := range followers {
			records = append(records, peerRecord{name: fmt.Sprint("f", i), address: fmt.Sprint("f:", i), report: &r, older: &r})
		}
		return newView(n.roster, records)
	}
}

func TestTheTextLeadsWithTheAnswer(t *testing.T) {
	n, view := releasedNight(7)
	n.reports[1], n.reports[2].Done, n.reports[3].Shown.Rejected, n.reports[4].Behind = nil, false, "short", "it has yet to switch"
	var text strings.Builder
	view().WriteText(&text, false)
	lines := strings.Split(text.String(), "\n")
	for n, want := range []string{"monday of ref, published 3 h ago", "3 current, 2 behind, 1 rejected, 1 down", "6.0 MB from the vault in 12 requests"} {
		if !strings.Contains(lines[n], want) {
			t.Errorf("line %d lacks %q:\n%s", n+1, want, &text)
		}
	}
}

func TestARollOutThatMatchesNoNodeSaysSo(t *testing.T) {
	n, view := releasedNight(3)
	for _, r := range n.reports {
		r.Release.To, r.Release.Current, r.Shown.Release = "canary*", "sunday", "sunday"
	}
	for _, want := range []string{"(0 so far)", "(1 so far)"} {
		if _, text := view().headline(); !strings.Contains(text, want) {
			t.Errorf("%q lacks %q", text, want)
		}
		n.reports[0].Shown.Release = "monday"
	}
}

func TestNodesThatNeededNoSlotAreNotCalledFollowers(t *testing.T) {
	n, _ := releasedNight(4)
	var records []peerRecord
	for i, r := range n.reports {
		r.Seats, r.Follower = 3, true
		records = append(records, peerRecord{name: fmt.Sprint("n", i), address: fmt.Sprint("n:", i), report: r, older: r})
	}
	if v := newView(&fleet.Roster{}, records); v.Followers != 1 {
		t.Errorf("%d of four nodes follow a fleet of three members", v.Followers)
	}
}

// The end of a roll-out, or a second name for the same files, moves the pointer and leaves the job as it was.
func TestAWaitNeedsEveryAgentOnTheSameMoveOfThePointer(t *testing.T) {
	for _, c := range []struct {
		moved     []int
		tolerated Tolerance
		succeeds  bool
	}{
		{[]int{0, 1, 2}, "0", true},
		{[]int{0}, "0", false},
		{[]int{0}, "1", false}, // the others read a mirror that lags
		{[]int{0, 1}, "0", false},
		{[]int{0, 1}, "1", true},
	} {
		n, view := releasedNight(3)
		for _, peer := range c.moved {
			n.reports[peer].Release.Move++
		}
		if rest := view().Unfinished(c.tolerated); (rest == "") != c.succeeds {
			t.Errorf("with %v moved and %s tolerated, a wait says %q", c.moved, c.tolerated, rest)
		}
	}
	// Where members may lie, no one agent's move puts the others behind, and only the move that most are on counts.
	n, view := releasedNight(3)
	for _, r := range n.reports {
		r.Job.Byzantine = true
	}
	if n.reports[0].Release.Move--; view().Unfinished("0") == "" {
		t.Error("among liars, with one agent on an earlier move, a wait says that all are current")
	}
}

func TestAFollowerMayKeepAPartOrAReleaseOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Report)
		want   State
	}{
		"a part":                     {func(r *Report) {}, Done},
		"an unfinished part":         {func(r *Report) { r.Done = false }, Working},
		"a part of the last release": {func(r *Report) { r.Release.Name, r.Release.Move = "sunday", 6 }, Astray},
		"a part under the last move": {func(r *Report) { r.Release.Move = 6 }, Astray},
		"a part of other data":       {func(r *Report) { r.Table = "t0" }, Astray},
		"other flags":                {func(r *Report) { r.Selection = "" }, Astray},
		"an old release by its name": {func(r *Report) { r.Table, r.Release = "t0", Release{Name: "sunday", Digest: "blake3:aa"} }, Done},
	} {
		n, view := releasedNight(3)
		r := *n.reports[0]
		r.Job.ID, r.Selection, r.Digest = "its own", "blast", "blake3:part"
		c.change(&r)
		v := view(r)
		if p := v.Peers[3]; p.State != c.want || (v.Unfinished("0") == "") != (c.want == Done) || c.want == Done && p.Digest != "blake3:aa" {
			t.Errorf("%s: the follower is %s with %s, and a wait says %q", name, p.State, p.Digest, v.Unfinished("0"))
		}
	}
}

func TestOneLiarNamesNoRelease(t *testing.T) {
	for _, honest := range []Release{{}, {Name: "monday"}} {
		n, view := releasedNight(7)
		for i, r := range n.reports {
			if r.Job.Byzantine, r.Job.MayLie = true, 1; i > 0 {
				r.Release = honest
			}
		}
		n.reports[0].Release.Name = "forged"
		if v := view(); v.Release != honest || v.Nodes.Current < 6 {
			t.Errorf("the fleet has %+v, and status shows %+v with %s", honest, v.Release, v.Nodes.text())
		}
	}
}

func TestTolerances(t *testing.T) {
	for text, want := range map[string]int{"0": 0, "7": 7, "29%": 29, "0.9%": 0, "100%": 100, "": -1, "-1": -1, "1.5": -1, "101%": -1, "%": -1, "1e9%": -1} {
		var tolerated Tolerance
		if err := tolerated.Set(text); (err != nil) != (want < 0) || err == nil && tolerated.of(100) != want {
			t.Errorf("%q of 100 is %d (%v)", text, tolerated.of(100), err)
		}
	}
}
