package audit

import (
	"cmp"
	"os"
	"slices"
	"testing"
	"time"
)

func TestEverySeasonDrawsEveryStep(t *testing.T) {
	for seed := range uint64(100) {
		kinds := []string{partialFollower}
		for _, step := range DrawSeason(seed).Season {
			kinds = append(kinds, step.Kind)
		}
		if !slices.Equal(distinct(kinds), distinct(SeasonFeatures())) {
			t.Errorf("season %d has %v", seed, kinds)
		}
	}
}

func TestAShortSeasonBreaksNoPromise(t *testing.T) {
	t.Parallel()
	mete := compile(t, "mete/cmd/mete", "mete/cmd/mete-lab")
	night := Night{Rule: "seal", Form: withFollowers, Beta: 0.25, Liars: 0.25, ChunkSize: 1000, Keep: 2, Patience: 500 * time.Millisecond, Busy: 10 * time.Millisecond, Relayed: 5,
		Peers:  []Role{{}, {}, {}, {Behaviour: "forge-all"}, {Follower: true, Part: "small"}, {Follower: true, Latecomer: true}},
		Season: []Step{{Kind: publishes}, {Kind: holds, Mishaps: []Mishap{{Kind: "kill", Side: []int{1}}}}, {Kind: fetchesOld}, {Kind: callsOff}, {Kind: rejects}, {Kind: rollsBack}}}
	folder := t.TempDir()
	v, err := Run(t.Context(), night, mete, folder)
	if err != nil || v.Violations != nil || v.Counts[string(Deadline)] != 7 || v.Counts[string(Holds)] != 7 || v.Counts[string(Fetched)] != 1 || v.Counts[string(Served)] == 0 {
		record, _ := os.ReadFile(folder + "/record.jsonl")
		t.Errorf("%+v, %v\n%s", v, err, record)
	}
}

// goodSeason has a release, a roll-out to another node that is then promoted, a rejected release and a rollback. Release r1 is chunks 0 and 1.
func goodSeason() []step {
	shows := func(name string) Entry { return Entry{Kind: Shows, Text: name, N: 1} }
	return []step{
		{"", Entry{Kind: Released, Text: "r1", Ranges: Ranges{{0, 2}}}}, {"", Entry{Kind: Released, Text: "r2"}}, {"", Entry{Kind: Released, Text: "bad", N: 1}},
		{"", Entry{Kind: Pointed, Text: "r1"}}, {"", Entry{Kind: Launched}}, {"first read", Entry{Kind: Served}}, {"first copy", shows("r1")},
		{"wait", Entry{Kind: Waited}}, {"", Entry{Kind: Holds, Text: "r1", N: 1}}, {"", Entry{Kind: Deadline}},
		{"", Entry{Kind: Pointed, Text: "r2", Peer: "canary"}}, {"prepared", Entry{Kind: Ready, Text: "r2"}}, {"stays", shows("r1")}, {"", Entry{Kind: Deadline}},
		{"", Entry{Kind: Pointed, Text: "r2"}}, {"promoted", shows("r2")}, {"second wait", Entry{Kind: Waited}}, {"", Entry{Kind: Deadline}},
		{"", Entry{Kind: Pointed, Text: "bad"}}, {"rejection", Entry{Kind: Rejected}}, {"third wait", Entry{Kind: Waited, N: 3}}, {"", Entry{Kind: Deadline}},
		{"", Entry{Kind: Keeps, Text: "r1"}}, {"", Entry{Kind: Pointed, Text: "r1"}}, {"rollback", shows("r1")}, {"still held", Entry{Kind: Holds, Text: "r1", N: 1}},
		{"get", Entry{Kind: Fetched, Peer: "get", N: 2}}, {"stop", Entry{Kind: Signalled, Text: "term"}}, {"", Entry{Kind: Exited}}, {"", Entry{Kind: Deadline}},
	}
}

func TestPlantedViolationsOfASeasonAreCaught(t *testing.T) {
	shows := func(name string, exact int) Entry { return Entry{Kind: Shows, Text: name, N: exact} }
	for name, c := range map[string]struct {
		step string
		with []Entry
		want Promise
	}{
		"nothing":                        {"nowhere", nil, ""},
		"a follower reads":               {"first read", []Entry{{Kind: Served, Peer: "get"}}, OnlyMembersRead},
		"a wrong copy is shown":          {"first copy", []Entry{shows("r1", 0)}, ExactCopy},
		"a wait fails":                   {"wait", []Entry{{Kind: Waited, N: 3}}, Finishes},
		"a roll-out is not fetched":      {"prepared", nil, Finishes},
		"a roll-out takes every node":    {"stays", []Entry{shows("r2", 1), shows("r1", 1)}, FollowsPointer},
		"the link goes":                  {"stays", []Entry{shows("", 1), shows("r1", 1)}, WholeOutput},
		"a wait ends too soon":           {"promoted", []Entry{{Kind: Waited}, shows("r2", 1)}, TrueWait},
		"it goes back by itself":         {"second wait", []Entry{shows("r1", 1), shows("r2", 1)}, FollowsPointer},
		"a bad release is shown":         {"rejection", []Entry{shows("bad", 1)}, FollowsPointer},
		"a bad release is not tested":    {"rejection", nil, Finishes},
		"a wait passes a bad release":    {"third wait", []Entry{{Kind: Waited}}, TrueWait},
		"a rollback is bought":           {"rollback", []Entry{{Kind: Served, N: 1}, shows("r1", 1)}, NeverReread},
		"a held version is pruned":       {"still held", []Entry{{Kind: Holds, Text: "r1"}}, HeldIsKept},
		"a lender's forgery is taken":    {"get", []Entry{{Kind: Fetched, Peer: "get", N: 1}}, ExactCopy},
		"an old release is not lent":     {"get", []Entry{{Kind: Fetched, Peer: "get"}}, Finishes},
		"an agent exits of its own will": {"stop", nil, ExitStatus},
	} {
		var entries []Entry
		for _, s := range goodSeason() {
			if s.name == c.step {
				entries = append(entries, c.with...)
			} else {
				entries = append(entries, s.Entry)
			}
		}
		for i := range entries {
			if e := &entries[i]; e.Kind != Pointed {
				e.Peer = cmp.Or(e.Peer, "a")
			}
		}
		found := CheckSeason(Terms{Honest: []string{"a"}}, entries).Violations
		if caught := slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == c.want }); !caught && (c.want != "" || found != nil) {
			t.Errorf("%s breaks %v, but should break %q", name, found, c.want)
		}
	}
}
