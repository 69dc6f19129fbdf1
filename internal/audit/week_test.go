package audit

import (
	"cmp"
	"os"
	"slices"
	"testing"
	"time"
)

func TestAnyTenWeeksDrawEveryTurnUnderEveryRule(t *testing.T) {
	for seed := range uint64(100) {
		var kinds []string
		for _, turn := range DrawWeek(seed).Week {
			kinds = append(kinds, turn.Kind)
		}
		if !slices.Equal(distinct(kinds), distinct(Turns())) || !slices.Contains(Turns()[:2], kinds[0]) || DrawWeek(seed).Rule != Draw(seed, 0).Rule {
			t.Errorf("week %d has %v", seed, kinds)
		}
	}
}

// Each peer in turn gets another wrong command, which must cost it nothing, not even the seal.
func TestAWeekOfAnOperatorsMishapsBreaksNoPromise(t *testing.T) {
	mete := compile(t, "mete/cmd/mete")
	night := Night{Rule: "seal", Beta: 0.25, Liars: 0.25, Chunks: 80, ChunkSize: 1000, Patience: time.Second, Lingers: true,
		Busy: time.Millisecond, Peers: make([]Role, 4)}
	for _, kind := range Turns() {
		night.Week = append(night.Week, Turn{Kind: kind, For: 200 * time.Millisecond})
	}
	folder := t.TempDir()
	v, err := Run(t.Context(), night, mete, folder)
	if err != nil || v.Violations != nil || v.Counts[string(Deadline)] != 6 || v.Counts[string(Mistaken)] != 4 {
		record, _ := os.ReadFile(folder + "/record.jsonl")
		t.Errorf("%+v, %v\n%s", v, err, record)
	}
}

// goodWeek has a wrong command, a change in mid-sync, a restored backup and a wiped fellow.
// Chunks 0 and 1 are of the file that never changes.
func goodWeek() []step {
	all := Ranges{{0, 4}}
	return []step{
		{"", Entry{Kind: Launched}}, {"", Entry{Kind: Saved, Ranges: Ranges{{0, 3}}}},
		{"", Entry{Kind: Signalled, Text: "kill"}}, {"", Entry{Kind: Exited, N: -1}},
		{"", Entry{Kind: Launched}}, {"", Entry{Kind: Mistaken}}, {"", Entry{Kind: Start, Text: "crash"}},
		{"", Entry{Kind: Saved, Ranges: all}}, {"slip ends", Entry{Kind: Exited, N: 1}},
		{"after the slip", Entry{Kind: OnDisk, Ranges: Ranges{{0, 3}}}},
		{"", Entry{Kind: Launched}}, {"resumed", Entry{Kind: Served, N: 3}},
		{"", Entry{Kind: Published, Text: "second"}}, {"", Entry{Kind: Exited, N: 1}},
		{"", Entry{Kind: Published, Text: "third"}},
		{"after two changes", Entry{Kind: OnDisk, Ranges: Ranges{{0, 2}}}},
		{"", Entry{Kind: Launched}}, {"third read", Entry{Kind: Served, N: 2}}, {"", Entry{Kind: Saved, Ranges: all}},
		{"third copy", Entry{Kind: Output, Text: "third"}}, {"", Entry{Kind: Done}}, {"", Entry{Kind: Exited}},
		{"", Entry{Kind: Copied}}, {"", Entry{Kind: Published, Text: "fourth"}},
		{"", Entry{Kind: Launched}}, {"last night's copy", Entry{Kind: Output, Text: "third"}}, {"", Entry{Kind: Saved, Ranges: all}},
		{"", Entry{Kind: Output, Text: "fourth"}}, {"", Entry{Kind: Done}}, {"", Entry{Kind: Exited}},
		{"restore", Entry{Kind: RolledBack}}, {"", Entry{Kind: Damaged, Peer: "gone"}},
		{"", Entry{Kind: Launched}}, {"", Entry{Kind: Output, Text: "third"}},
		{"restored read", Entry{Kind: Served, N: 2}}, {"", Entry{Kind: Saved, Ranges: all}},
		{"last copy", Entry{Kind: Output, Text: "fourth"}}, {"", Entry{Kind: Done}},
		{"late start", Entry{Kind: Launched, Peer: "gone"}}, {"last exit", Entry{Kind: Exited}},
		{"", Entry{Kind: Deadline}},
	}
}

func TestPlantedViolationsOfAWeekAreCaught(t *testing.T) {
	terms := terms
	terms.Chunks, terms.Steady, terms.Leaves = 4, 2, true
	for name, c := range map[string]struct {
		step string
		with []Entry
		want Promise
	}{
		"nothing":                       {"nowhere", nil, ""},
		"a slip panics":                 {"slip ends", []Entry{{Kind: Exited, N: 2}}, ExitStatus},
		"a slip wipes what was saved":   {"after the slip", []Entry{{Kind: OnDisk}}, SavedIsKept},
		"a slip has it read again":      {"resumed", served(2), NeverReread},
		"two changes wipe it":           {"after two changes", []Entry{{Kind: OnDisk}}, SavedIsKept},
		"two changes have it read":      {"third read", served(1), NeverReread},
		"a replaced version is done":    {"third copy", []Entry{{Kind: Output, Text: "second"}}, ExactCopy},
		"the copy goes back":            {"last night's copy", []Entry{{Kind: Output, Text: "second"}}, WholeOutput},
		"the copy goes away":            {"last night's copy", []Entry{{Kind: Output}}, WholeOutput},
		"rot is called done":            {"last copy", []Entry{{Kind: Damaged}, {Kind: Output, Text: "rotten"}}, ExactCopy},
		"a backup is read again":        {"restored read", served(0), NeverReread},
		"a backup is called done":       {"last copy", nil, ExactCopy},
		"a wiped fellow is left behind": {"late start", nil, Stays},
		"it never leaves":               {"last exit", nil, Leaves},
	} {
		var entries []Entry
		for _, s := range goodWeek() {
			if s.name == c.step {
				entries = append(entries, c.with...)
			} else {
				entries = append(entries, s.Entry)
			}
		}
		for i := range entries {
			e := &entries[i]
			e.Peer, e.At, e.Asked = cmp.Or(e.Peer, "a"), time.Duration(i)*time.Second, time.Duration(i)*time.Second
		}
		found := Check(terms, entries).Violations
		if caught := slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == c.want }); !caught && (c.want != "" || found != nil) {
			t.Errorf("%s breaks %v, but should break %q", name, found, c.want)
		}
	}
}

// A process that began just before a release can find that release, and what it reads of it is kept.
func TestTheDirectRuleCountsEachReadForTheVersionThatWasServed(t *testing.T) {
	terms := Terms{Rule: "direct", Chunks: 2, Steady: 1, SHA256: "first", Bound: 4, Honest: []string{"a"}}
	launch, release, read := Entry{Kind: Launched}, Entry{Kind: Published, Text: "second"}, Entry{Kind: Served, N: 1}
	for name, c := range map[string]struct {
		entries []Entry
		broken  bool
	}{
		"read by the next process":     {[]Entry{release, launch, read}, false},
		"read by one that had begun":   {[]Entry{release, read, launch}, false},
		"read before the release":      {[]Entry{read, release, launch}, true},
		"the old bytes came after it":  {[]Entry{release, {Kind: Served, N: 1, Text: replaced}, launch}, true},
		"an older backup was restored": {[]Entry{{Kind: Copied}, release, launch, read, {Kind: RolledBack}, launch}, true},
	} {
		entries := slices.Concat([]Entry{launch, {Kind: Served}}, c.entries, []Entry{{Kind: Done}})
		for i := range entries {
			entries[i].Peer = "a"
		}
		found := Check(terms, entries).Violations
		if slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == RightRule }) != c.broken {
			t.Errorf("%s breaks %v", name, found)
		}
	}
}
