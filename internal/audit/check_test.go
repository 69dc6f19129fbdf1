package audit

import (
	"go/build"
	"slices"
	"strings"
	"testing"
	"time"
)

var terms = Terms{Rule: "quorum", Chunks: 8, SHA256: "true", Bound: 4, Honest: []string{"a", "gone"}, Dead: []string{"gone"}}

// A step is an entry about peer a, with a name by which a test can find it.
type step struct {
	name string
	Entry
}

// goodNight has a peer that is killed once, and keeps every promise.
func goodNight() []step {
	return []step{
		{"launch", Entry{Kind: Launched}},
		{"start", Entry{Kind: Start, Text: "quorum"}},
		{"", Entry{Kind: Served, N: 0}},
		{"", Entry{Kind: Served, N: 4}},
		{"save", Entry{Kind: Saved, Ranges: Ranges{{0, 2}}}},
		{"", Entry{Kind: Progress}}, {"", Entry{Kind: Progress}}, {"", Entry{Kind: Progress}}, {"", Entry{Kind: Progress}},
		{"", Entry{Kind: Served, N: 5}},
		{"kill", Entry{Kind: Signalled, Text: "kill"}},
		{"death", Entry{Kind: Exited, N: -1}},
		{"no output", Entry{Kind: Output}},
		{"disk", Entry{Kind: OnDisk, Ranges: Ranges{{0, 3}}}},
		{"", Entry{Kind: Launched}}, {"", Entry{Kind: Alone}},
		{"resave", Entry{Kind: Saved, Ranges: Ranges{{0, 2}}}},
		{"", Entry{Kind: Signalled, Text: "kill"}}, {"", Entry{Kind: Exited, N: -1}},
		{"relaunch", Entry{Kind: Launched, N: 6}},
		{"", Entry{Kind: Saved, Ranges: Ranges{{0, 2}}}},
		{"reread", Entry{Kind: Served, N: 5}}, // it had no time to keep this one
		{"conviction", Entry{Kind: Convicted, Text: "liar"}},
		{"save all", Entry{Kind: Saved, Ranges: Ranges{{2, 8}}}},
		{"output", Entry{Kind: Output, Text: "true", N: 1}},
		{"done", Entry{Kind: Done}},
		{"deadline", Entry{Kind: Deadline}},
		{"memory", Entry{Kind: Memory, N: 30 << 20}},
		{"term", Entry{Kind: Signalled, Text: "term"}},
		{"exit", Entry{Kind: Exited}},
		{"last look", Entry{Kind: Output, Text: "true", N: 1}},
	}
}

// brokenBy checks the good night, with one step replaced.
func brokenBy(t Terms, name string, with ...Entry) (broken []Promise) {
	var entries []Entry
	for _, s := range goodNight() {
		if name != "" && s.name == name {
			entries = append(entries, with...)
		} else {
			entries = append(entries, s.Entry)
		}
	}
	for i := range entries {
		e := &entries[i]
		e.Peer, e.At, e.Asked = "a", time.Duration(i)*time.Second, time.Duration(i)*time.Second
	}
	for _, v := range Check(t, entries).Violations {
		broken = append(broken, v.Promise)
	}
	return broken
}

func served(chunks ...int) (entries []Entry) {
	for _, chunk := range chunks {
		entries = append(entries, Entry{Kind: Served, N: chunk})
	}
	return entries
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	if broken := brokenBy(terms, ""); broken != nil {
		t.Fatalf("the good night breaks %v", broken)
	}
	for name, c := range map[string]struct {
		step string
		with []Entry
		want Promise
	}{
		"a wrong copy":              {"output", []Entry{{Kind: Output, Text: "forged", N: 1}}, ExactCopy},
		"done with no copy":         {"output", nil, ExactCopy},
		"half a copy":               {"no output", []Entry{{Kind: Output, Text: "half"}}, WholeOutput},
		"a write after done":        {"last look", []Entry{{Kind: Output, Text: "true", N: 2}}, DoneIsFinal},
		"no output after done":      {"last look", []Entry{{Kind: Output}}, DoneIsFinal},
		"a chunk never saved":       {"save all", []Entry{{Kind: Saved, Ranges: Ranges{{2, 7}}}}, SavedByDone},
		"saved bytes are lost":      {"disk", []Entry{{Kind: OnDisk, Ranges: Ranges{{1, 3}}}}, SavedIsKept},
		"their record is lost":      {"resave", []Entry{{Kind: Saved, Ranges: Ranges{{1, 2}}}}, SavedIsKept},
		"nothing is said again":     {"resave", nil, SavedIsKept},
		"a saved chunk is read":     {"reread", served(1), NeverReread},
		"also from an old disk":     {"reread", append([]Entry{{Kind: Copied}, {Kind: RolledBack}}, served(1)...), NeverReread},
		"a paid chunk is read":      {"reread", served(4), PaidOnce},
		"too many chunks":           {"reread", served(6, 7), ReadBound},
		"one chunk without end":     {"kill", served(7, 7, 7, 7, 7, 7), ReadBound},
		"a ceiling that forgets":    {"relaunch", []Entry{{Kind: Launched, N: 3}}, MaxReads},
		"another rule":              {"start", []Entry{{Kind: Start, Text: "crash"}}, RightRule},
		"an honest convict":         {"conviction", []Entry{{Kind: Convicted, Text: "gone"}}, NoFalseGuilt},
		"never done":                {"done", nil, Finishes},
		"a record cut short":        {"deadline", nil, Finishes},
		"failure after done":        {"exit", []Entry{{Kind: Exited, N: 1}}, ExitStatus},
		"success before done":       {"death", []Entry{{Kind: Exited}}, ExitStatus},
		"a panic":                   {"death", []Entry{{Kind: Exited, N: 2}}, ExitStatus},
		"a death that nobody dealt": {"kill", nil, ExitStatus},
		"too much memory":           {"memory", []Entry{{Kind: Memory, N: 257 << 20}}, BoundedMemory},
	} {
		if broken := brokenBy(terms, c.step, c.with...); !slices.Contains(broken, c.want) {
			t.Errorf("%s breaks %v, but not %s", name, broken, c.want)
		}
	}
}

func TestDirectRuleTakesNothingFromPeers(t *testing.T) {
	direct := terms
	direct.Rule = "direct"
	if broken := brokenBy(direct, "start"); !slices.Contains(broken, RightRule) {
		t.Errorf("got %v", broken)
	}
}

func TestWhatADiskLostMayBeReadAgain(t *testing.T) {
	if broken := brokenBy(terms, "reread", append([]Entry{{Kind: Damaged}}, served(0, 1, 4)...)...); broken != nil {
		t.Errorf("got %v", broken)
	}
}

func TestOnlyARequestThatWasGivenUpOnMayBeRepeated(t *testing.T) {
	for repeated, want := range map[time.Duration]int{2 * time.Second: 1, 21 * time.Second: 0} {
		entries := []Entry{{Kind: Launched}, {Kind: Served, Asked: time.Second, At: 30 * time.Second}}
		for n := range reportsToSync {
			entries = append(entries, Entry{Kind: Progress, At: time.Duration(31+n) * time.Second})
		}
		entries = append(entries, Entry{Kind: Served, Asked: repeated, At: 40 * time.Second})
		for i := range entries {
			entries[i].Peer = "a"
		}
		broken := slices.DeleteFunc(Check(terms, entries).Violations, func(v Violation) bool { return v.Promise != PaidOnce })
		if len(broken) != want {
			t.Errorf("repeated at %v: got %v", repeated, broken)
		}
	}
}

func TestSharesNothingWithMete(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range pkg.Imports {
		if strings.HasPrefix(path, "mete/") {
			t.Errorf("imports %s", path)
		}
	}
}

func TestACountStartsAfreshOnlyWithANewJobOnAPublishedCopy(t *testing.T) {
	for _, c := range []struct {
		output, nextJob string
		count           int
		broken          bool
	}{
		{"", "first", 2, false},
		{"", "first", 1, true},
		{"", "second", 0, true},
		{"true", "first", 0, true},
		{"true", "second", 0, false},
	} {
		broken := brokenBy(terms, "launch", slices.Concat(
			[]Entry{{Kind: Launched}, {Kind: Job, Text: "first"}}, served(6, 7),
			[]Entry{{Kind: Output, Text: c.output}, {Kind: Job, Text: c.nextJob}, {Kind: Counted, N: c.count}})...)
		if slices.Contains(broken, TrueCount) != c.broken {
			t.Errorf("%+v breaks %v", c, broken)
		}
	}
}

func TestADeadProcessesLastAnswersCountOnlyOnItsOwnDisk(t *testing.T) {
	killed := []Entry{{Kind: Signalled, Text: "kill"}, {Kind: Exited, N: -1}}
	for _, wiped := range []bool{false, true} {
		entries := slices.Clone(killed)
		if wiped {
			entries = append(entries, Entry{Kind: Damaged})
		}
		broken := brokenBy(terms, "launch", slices.Concat([]Entry{{Kind: Launched}}, entries, served(6),
			[]Entry{{Kind: Launched}}, served(7), []Entry{{Kind: Counted, N: 1}})...)
		if slices.Contains(broken, TrueCount) == wiped {
			t.Errorf("with wiped=%t the record breaks %v", wiped, broken)
		}
	}
}
