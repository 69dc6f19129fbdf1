package status

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"mete/internal/fleet"
	"mete/internal/job"
)

// A night is a fleet's answers, made up for a test.
type night struct {
	roster  *fleet.Roster
	reports []*Report // nil for a peer that is silent
}

// newNight has every peer half-way through 40 GB, after 100 seconds.
func newNight(peers, liars int) *night {
	n := &night{roster: &fleet.Roster{}}
	for i := range peers {
		region := []string{"ap-south", "eu-west", "us-east"}[3*i/peers]
		n.roster.Peers = append(n.roster.Peers, fleet.Peer{Name: fmt.Sprint("p", i), Region: region, Key: fmt.Appendf(nil, "%32d", i)})
	}
	j := Job{ID: "0badcafe", Roster: short(n.roster.ID()), Rule: "checksum", Bytes: 40e9, Chunks: 4e6, Share: 5000, Faulty: liars, Liars: liars}
	for range peers {
		n.reports = append(n.reports, &Report{Protocol: job.Version, Job: j, Seconds: 100, Held: 20e9, Reads: 4000, Credit: 7500})
	}
	return n
}

func (n *night) records() []peerRecord {
	all := make([]peerRecord, len(n.reports))
	for i, r := range n.reports {
		if r == nil {
			all[i].record(nil, errors.New("connection refused"))
		} else {
			all[i].record(r, nil)
		}
	}
	return all
}

func (n *night) view() *View { return newView(n.roster, n.records()) }

func (n *night) accuse(accused int, accusers ...int) {
	for _, a := range accusers {
		n.reports[a].Convicted = newPeerSet([]int{accused})
	}
}

func wantStates(t *testing.T, v *View, want ...State) {
	t.Helper()
	for i, state := range want {
		if p := v.Peers[i]; p.State != state {
			t.Errorf("%s is %s (%s), want %s", p.Name, p.State, p.Note, state)
		}
	}
}

func TestAPeerWithAnotherDigestIsFlagged(t *testing.T) {
	n := newNight(6, 1)
	for peer, digest := range []string{"blake3:aa", "blake3:aa", "blake3:bb", "blake3:cc", "blake3:dd"} {
		n.reports[peer].Done, n.reports[peer].Digest = true, digest
	}
	n.reports[3].Job.ID = "yesterday"
	n.accuse(4, 0, 1)
	v := n.view()
	wantStates(t, v, Done, Done, Differs, Astray, Convicted, Slow)
	var text strings.Builder
	v.WriteText(&text, false)
	if v.Digest != "blake3:aa" || !strings.Contains(text.String(), "blake3:aa") || !strings.Contains(text.String(), "blake3:bb") {
		t.Errorf("the fleet's digest is %q, and is shown as\n%s", v.Digest, &text)
	}

	n.reports[1] = nil // so nobody can tell which is right
	if v = n.view(); v.Digest != "" {
		t.Errorf("with no majority, the fleet's digest is %q", v.Digest)
	}
	wantStates(t, v, Differs, Silent, Differs)
}

func TestStatesAndSums(t *testing.T) {
	n := newNight(9, 2)
	n.reports[0] = nil
	n.reports[1].Held = 4e9
	n.reports[2].Waiting = "raise --max-reads"
	n.reports[3].Job.ID = "yesterday"
	n.reports[4].Done, n.reports[4].Reads = true, 6000
	n.reports[5].Reads, n.reports[5].Held = 1e12, 1 // a liar's figures must not count
	n.accuse(5, 6, 7, 8)
	n.reports[7].Suspects = newPeerSet([]int{0})
	v := n.view()

	wantStates(t, v, Silent, Slow, Waiting, Astray, Done, Convicted, Working, Working, Working)
	if want := (Reads{Total: 26000, Median: 4000, Most: 6000, Credit: 7500, MostCredits: 0.8, Direct: 24e6}); v.Reads != want {
		t.Errorf("reads are %+v, want %+v", v.Reads, want)
	}
	if v.TypicalLeft != 100 || v.LastLeft != 900 {
		t.Errorf("%v and %v seconds are left, want 100 and 900", v.TypicalLeft, v.LastLeft)
	}
	if v.Peers[0].SuspectedBy != 1 {
		t.Errorf("the silent peer is suspected by %d, want 1", v.Peers[0].SuspectedBy)
	}
	var text strings.Builder
	v.WriteText(&text, false)
	got := strings.Join(strings.Fields(text.String()), " ")
	for _, want := range []string{"ap-south 30% 1 slow, 1 waiting, 1 silent", "eu-west 100%", "convicted - - by p6, p7, p8", "raise --max-reads", "1m40s for the median peer"} {
		if !strings.Contains(got, want) {
			t.Errorf("the text lacks %q:\n%s", want, &text)
		}
	}
}

func TestLiarsCannotFrameAPeer(t *testing.T) {
	n := newNight(9, 2)
	n.accuse(0, 7, 8)
	v := n.view()
	wantStates(t, v, Working)
	if got, want := v.Peers[0].remarks(), "accused by p7, p8, who may be lying"; got != want {
		t.Errorf("the remark is %q, want %q", got, want)
	}

	// Nor by playing down their number while the honest are out of reach.
	n.reports[7].Job.Liars, n.reports[8].Job.Liars = 0, 0
	clear(n.reports[1:7])
	if v = n.view(); v.Agreed || v.States[Convicted] > 0 {
		t.Errorf("two peers of nine were believed: %+v", v)
	}
}

func TestTheConvictedAreNotHeard(t *testing.T) {
	n := newNight(9, 1)
	n.accuse(8, 1, 2)
	n.accuse(0, 8)
	if p := n.view().Peers[0]; p.AccusedBy != 0 {
		t.Errorf("the word of a convicted peer is shown: %+v", p)
	}
}

func TestPlacesInAnotherRosterNameNobody(t *testing.T) {
	n := newNight(9, 1)
	n.accuse(0, 1, 2, 3)
	for _, r := range n.reports {
		r.Job.Roster = "other"
	}
	wantStates(t, n.view(), Working)
}

func TestAPeerThatFinishesAndLeavesIsNotSilent(t *testing.T) {
	n := newNight(4, 0)
	n.reports[0].Done = true
	all := n.records()
	all[0].record(nil, io.EOF)
	all[1].record(nil, io.EOF)
	wantStates(t, newView(n.roster, all), Left, Silent, Working)
}

func TestRateIsRecentAndLeavesOutWhatWasResumed(t *testing.T) {
	var w peerRecord
	for _, step := range []struct {
		report Report
		rate   float64
	}{
		{Report{Seconds: 10, Resumed: 500, Held: 600}, 10},
		{Report{Seconds: 30, Resumed: 500, Held: 640}, 2},
		{Report{Seconds: 2, Resumed: 640, Held: 650}, 5}, // restarted
	} {
		if w.record(&step.report, nil); w.rate() != step.rate {
			t.Errorf("after %+v the rate is %v, want %v", step.report, w.rate(), step.rate)
		}
	}
}

func TestTheLargestHonestReportIsAccepted(t *testing.T) {
	last := newPeerSet([]int{fleet.MaxPeers - 1})
	text, _ := json.Marshal(Report{Suspects: last, Convicted: last, Waiting: strings.Repeat("w", maxText)})
	if _, err := readReport(bytes.NewReader(text)); err != nil {
		t.Error(err)
	}
}

// Whatever a peer answers, every form of the View can still be made, and none can steer a terminal.
func FuzzReport(f *testing.F) {
	honest, _ := json.Marshal(newNight(3, 1).reports[0])
	f.Add(honest)
	f.Add([]byte(`{"waiting":"\u001b[2J\u009b\n","version":"\u001b","job":{"rule":"\u001b]0;x\u0007"}}`))
	f.Add([]byte(`{"seconds":1e-320,"held_bytes":9,"job":{"share":1e-320},"convicted":"////////"}`))
	f.Add([]byte(`{"reads":-1,"job":{"share":1e308}}`))
	f.Add([]byte(`{"shown":{"time":"2026-01-01T00:00:00+24:00"}}`))
	f.Add([]byte(`{"protocol":"` + job.Version + `","job":{"id":"a"},"release":{"name":"a","time":"9999-12-31T23:00:00-12:00"}}`))
	f.Add([]byte(`null`))
	f.Fuzz(func(t *testing.T, answer []byte) {
		r, err := readReport(bytes.NewReader(answer))
		if err != nil {
			return
		}
		for liars := 1; liars <= 3; liars++ {
			n := newNight(3, 1)
			for i := range liars {
				n.reports[i] = r
			}
			v := n.view()
			if _, err := json.Marshal(v); err != nil {
				t.Fatal(err)
			}
			var text strings.Builder
			if v.WriteText(&text, true); strings.ContainsAny(text.String(), "\x1b\u009b\a\r") {
				t.Fatalf("%q", &text)
			}
		}
	})
}

func TestAFailureIsShownWhateverIsHeld(t *testing.T) {
	n := newNight(6, 1)
	n.reports[0].Held, n.reports[0].Failed = 40e9, "it does not match its checksum"
	n.reports[1].Done, n.reports[1].Postponed = true, "the vault denied access"
	n.reports[2].Postponed = "the tree lacks its marker" // which does not stop the sync that it is in
	n.reports[3] = &Report{Protocol: job.Version, Failed: "the disk is full"}
	v := n.view()
	wantStates(t, v, Failed, Postponed, Working, Failed, Working, Working)
	var text strings.Builder
	v.WriteText(&text, false)
	for _, reason := range []string{"checksum", "denied", "is full"} {
		if !strings.Contains(text.String(), reason) {
			t.Errorf("%q is not shown:\n%s", reason, &text)
		}
	}
	if want := (1 + 3*0.5) / 4; v.Part != want {
		t.Errorf("the fleet holds %v, want %v: what has failed is no progress", v.Part, want)
	}
}

func TestTheMedianTimeLeftCountsThePeersThatAreDone(t *testing.T) {
	n := newNight(3, 0)
	n.reports[0].Done, n.reports[1].Done = true, true
	if v := n.view(); v.TypicalLeft != 0 || v.LastLeft != 100 {
		t.Errorf("%v and %v seconds are left, want 0 and 100", v.TypicalLeft, v.LastLeft)
	}
}

func TestAReportWithNoSeatsIsOfTheSameJob(t *testing.T) {
	n := newNight(3, 0)
	if err := json.Unmarshal([]byte(`{"seats": 3, "job": {"seats": 3}}`), n.reports[0]); err != nil {
		t.Fatal(err)
	}
	wantStates(t, n.view(), Working, Working, Working)
}

func TestAPinnedOrRejectedAgentFailsAWaitAndSaysWhy(t *testing.T) {
	for state, shown := range map[State]Shown{Pinned: {Pinned: "the reason"}, Rejected: {Rejected: "the reason"}} {
		n := newNight(3, 0)
		for _, r := range n.reports {
			r.Done, r.Agent = true, true
		}
		n.reports[1].Shown = shown
		v := n.view()
		if wantStates(t, v, Done, state, Done); !strings.Contains(v.Unfinished("0"), "the reason") {
			t.Errorf("a wait says %q", v.Unfinished("0"))
		}
	}
}

// Each agent is done (d), is working (w), has rejected the version (r), or has rejected it and seen a newer one (n). + says that it has checked the vault.
func TestAWaitEndsEarlyOnlyIfNothingButRejectionsIsLeft(t *testing.T) {
	for _, c := range []struct {
		agents    string
		tolerated Tolerance
		ends      bool
	}{
		{"d+ d+ r+", "0", true},
		{"r+ r+ r+", "0", true},
		{"d+ d r+", "0", false},
		{"d+ d+ r", "0", false},
		{"d+ w r+", "0", false},
		{"d+ d+ n+", "0", false},
		{"n+ r+ r+", "0", false},
		{"d d r+", "1", false}, // it can still succeed, once the others have checked
		{"d r+ r+", "1", true},
	} {
		n, agents := newNight(3, 0), strings.Fields(c.agents)
		records := n.records()
		for i, r := range n.reports {
			r.Agent, r.Done, records[i].unchecked = true, agents[i][0] == 'd', !strings.Contains(agents[i], "+")
			if r.Behind = map[byte]string{'r': HasRejected, 'n': "it has yet to switch"}[agents[i][0]]; r.Behind != "" {
				r.Shown.Rejected = "the reason"
			}
		}
		v := newView(n.roster, records)
		if ends := v.pastRejections(c.tolerated).Unfinished(c.tolerated) == ""; ends != c.ends || v.Unfinished(c.tolerated) == "" {
			t.Errorf("%s: the wait ends: %t, and says %q", c.agents, ends, v.Unfinished(c.tolerated))
		}
	}
}

func TestTheSummaryHedgesOnlyWhenMembersAreMissing(t *testing.T) {
	for present, want := range map[int][2]bool{6: {false, false}, 5: {true, false}, 2: {true, true}} {
		n := newNight(present, 1)
		records := n.records()
		for i, r := range n.reports {
			r.Agent, r.Seats, records[i].address = true, 6, fmt.Sprint("node:", i)
		}
		v := newView(&fleet.Roster{}, records)
		var text strings.Builder
		v.WriteText(&text, false)
		got := [2]bool{strings.Contains(text.String(), "sums cover only"), strings.Contains(text.String(), "unknown, because 4 members do not answer")}
		if got != want || strings.Contains(text.String(), "for the last") == want[1] {
			t.Errorf("with %d of 6 members, status says\n%s", present, &text)
		}
	}
}

// An agent is written as + if it has checked the vault, - if it has not, and w if it is working. g is a get that is done.
// One of the first four may lie. Any others are followers.
func TestAWaitNeedsEachAgentsOwnCheck(t *testing.T) {
	for _, c := range []struct {
		agents    string
		tolerated Tolerance
		succeeds  bool
	}{
		{"++++", "0", true},
		{"+++-", "0", false},
		{"+++-", "1", true},
		{"w+++", "1", true},
		{"+---", "2", false},
		{"gggg", "0", true},
		{"ggg-", "1", false},
		{"ggg+", "0", true},
		{"+++++", "0", true},
		{"++++-", "0", false},
		{"++++-", "1", true},
		{"----++", "0", false}, // no follower's check stands for a member's
	} {
		for _, byzantine := range []bool{false, true} {
			n := newNight(4, 1)
			for range c.agents[4:] {
				follower := *n.reports[0]
				n.reports = append(n.reports, &follower)
			}
			records := n.records()
			for i, r := range n.reports {
				if r.Job.Byzantine = byzantine; i >= 4 {
					records[i].address = fmt.Sprint("follower:", i)
				}
				r.Done, r.Agent, r.Get, records[i].unchecked = c.agents[i] != 'w', c.agents[i] != 'g', c.agents[i] == 'g', c.agents[i] == '-'
			}
			v := newView(n.roster, records)
			if rest := v.Unfinished(c.tolerated); (rest == "") != c.succeeds || v.Nodes.Behind != strings.Count(c.agents, "-")+strings.Count(c.agents, "w") {
				t.Errorf("%s: with %s, a wait says %q", c.agents, v.Nodes.text(), rest)
			}
		}
	}
}

func TestEachPeerIsHeldToItsOwnCredit(t *testing.T) {
	n := newNight(5, 0)
	n.reports[0].Reads, n.reports[0].Credit = 60000, 100000 // it reads a copy for its region
	if got := n.view().Reads.MostCredits; got != 0.6 {
		t.Errorf("the most that a peer has read is %v of its credit", got)
	}
	n.reports[1].Reads, n.reports[1].Credit, n.reports[1].Follower = 22500, 0, true
	if got := n.view().Reads.MostCredits; got != 3 {
		t.Errorf("a follower that overdraws has read %v of a member's credit", got)
	}
}
