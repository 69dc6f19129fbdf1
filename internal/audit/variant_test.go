package audit

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestAnyTwoHundredVariantsDrawEveryFeature(t *testing.T) {
	for first := uint64(0); first < 2000; first += 200 {
		drawn := map[string]bool{}
		for seed := first; seed < first+200; seed++ {
			n := DrawVariant(seed)
			drawn[n.Form], drawn[n.Source], drawn[n.Shape], drawn[n.kindOfUpload()] = true, true, true, true
			mishaps := n.Mishaps
			for _, role := range n.Peers {
				mishaps, drawn[role.Behaviour] = append(mishaps, role.Mishaps...), true
				drawn[membersGone] = drawn[membersGone] || role.Latecomer
				drawn[directIO] = drawn[directIO] || role.Disk != "" && n.IsLarge()
			}
			for _, m := range mishaps {
				drawn[m.Kind] = true
			}
		}
		drawn[rotInData] = drawn[rotBeneath]
		for _, feature := range Features() {
			if !drawn[feature] {
				t.Errorf("seeds from %d never draw %s", first, feature)
			}
		}
	}
}

func TestPlantedViolationsOfEachFormAreCaught(t *testing.T) {
	launch, seated := Entry{Kind: Launched}, Entry{Kind: Member}
	rest, report := Entry{Kind: Served, N: 5, Rest: true}, Entry{Kind: Progress}
	for name, c := range map[string]struct {
		form, step string
		with       []Entry
		want       Promise
	}{
		"a follower reads":             {withFollowers, "", nil, OnlyMembersRead},
		"a seat lasts past a restart":  {withSeats, "launch", []Entry{launch, seated}, OnlyMembersRead},
		"power is lost before a sync":  {withRoster, "no output", []Entry{{Kind: PowerLost}, {Kind: Served, N: 4}}, ""},
		"power is lost after two":      {withRoster, "reread", []Entry{{Kind: PowerLost}, {Kind: Served, N: 4}}, PaidOnce},
		"the rest of a cut chunk":      {withRoster, "reread", []Entry{{Kind: Served, N: 4, Rest: true}}, ""},
		"the rest of a saved chunk":    {withRoster, "reread", []Entry{{Kind: Served, N: 1, Rest: true}}, NeverReread},
		"the same rest again":          {withRoster, "reread", []Entry{rest, report, report, report, report, rest}, PaidOnce},
		"an agent":                     {withDatasets, "", nil, ""},
		"an agent leaves when done":    {withDatasets, "term", nil, ExitStatus},
		"an agent dies of a full disk": {withDatasets, "kill", []Entry{{Kind: DiskFull}, {Kind: Exited, N: 1}, {Kind: Signalled, Text: "kill"}}, ExitStatus},
		"a stage":                      {byStage, "term", []Entry{{Kind: StageEnded, N: 1, Text: "term"}}, ""},
		"a stage forgets a host":       {byStage, "term", []Entry{{Kind: StageEnded}}, ExitStatus},
		"a stage fails with no cause":  {byStage, "kill", []Entry{{Kind: StageEnded, N: 1}}, ExitStatus},
		"a stage panics when stopped":  {byStage, "kill", []Entry{{Kind: StageEnded, N: 2, Text: "term"}}, ExitStatus},
		"a peer outlives its stage":    {byStage, "term", []Entry{{Kind: StageEnded}, {Kind: Outlived}}, StageStopsPeers},
		"a new round reads the saved":  {byStage, "reread", []Entry{{Kind: Job, Text: "new"}, {Kind: Served, N: 1}}, NeverReread},
		"a new round is heard of late": {byStage, "reread", []Entry{{Kind: Served, N: 4}, {Kind: Job, Text: "new"}}, PaidOnce},
		"its first reads are its own":  {byStage, "reread", append(served(6, 7), Entry{Kind: Job, Text: "new"}), ""},
		"the same round pays twice":    {byStage, "reread", []Entry{{Kind: Job}, {Kind: Served, N: 4}}, PaidOnce},
	} {
		terms := terms
		terms.Form = c.form
		if broken := brokenBy(terms, c.step, c.with...); !slices.Contains(broken, c.want) && (c.want != "" || broken != nil) {
			t.Errorf("%s breaks %v, but should break %q", name, broken, c.want)
		}
	}
}

// Each form of fleet and each kind of vault is played once by a real mete. Scripts then break promises on its behalf.
// No peer has a device, since another test's new mount namespace could keep that from being unmounted.
func TestVariantsOfRealFleets(t *testing.T) {
	mete := compile(t, "mete/cmd/mete")
	const prologue = `#!/bin/sh
mete=${0%-*}
case $1 in get | agent | stage | stage-peer) ;; *) exec "$mete" "$@" ;; esac
for arg; do [ "$last" = --out ] && out=$arg; [ "$last" = --config ] && out=${arg%.toml}; last=$arg; done
`
	restarted := Role{Mishaps: []Mishap{{Kind: "kill-when-done"}}}
	followers := Night{Form: withFollowers, Source: fromS3, Peers: []Role{{}, {Follower: true, Mishaps: restarted.Mishaps}, {Follower: true, Latecomer: true}}}
	seats := Night{Form: withSeats, Source: fromHTML, Seats: 2, Peers: []Role{{}, restarted}}
	agents := Night{Form: withDatasets, Source: fromGCS, Peers: []Role{restarted}} // and from Azure
	staged := Night{Form: byStage, Source: fromHub, Peers: []Role{{}}, Mishaps: []Mishap{{Kind: killStage, Saving: true, Side: []int{0}}}}
	mounted := Night{Form: withRoster, Source: fromPath, Peers: []Role{restarted}}
	uploaded := Night{Form: withRoster, Source: fromS3, Rule: "seal", Parts: []int{3*blockSize + 1}, Peers: []Role{{}, restarted}}
	cases := map[string]struct {
		Night
		script string
		want   Promise
		needs  string // a feature that not every machine can stage
	}{
		"followers": {Night: followers},
		"seats":     {Night: seats},
		"agents":    {Night: agents},
		"stage":     {Night: staged},
		"path":      {Night: mounted},
		"parts":     {Night: uploaded},

		"unseated": {seats, `mkfifo "$out$$"; grep --line-buffered -v '"role":"member"' <"$out$$" & exec >"$out$$"`, OnlyMembersRead, ""},
		"halfwit":  {agents, `chmod -Rf u+w "$out/more"; rm -rf "$out/more"`, NeverReread, ""},
		"restaged": {staged, `[ "$1" = stage ] || rm -rf copy .copy.mete`, NeverReread, ""},
		"careless": {mounted, `rm -rf "$out" "${out%copy}.copy.mete"`, NeverReread, fromPath},
	}
	for name, c := range cases { // before any is run, or a fork could hold one open
		if err := os.WriteFile(mete+"-"+name, []byte(prologue+c.script+"\nexec \"$mete\" \"$@\"\n"), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, folder := c.Night, t.TempDir()
			n.Rule, n.Shape, n.Chunks, n.ChunkSize, n.Patience, n.Lingers, n.Busy = cmp.Or(n.Rule, "crash"), smallFiles, 100, blockSize, time.Second, true, time.Millisecond
			v, err := Run(t.Context(), n, mete+"-"+name, folder)
			if err == nil && c.needs != "" && v.Counts[c.needs] == 0 {
				t.Skipf("this user cannot stage %s here", c.needs)
			}
			caught := slices.ContainsFunc(v.Violations, func(v Violation) bool { return v.Promise == c.want })
			if err != nil || !caught && (c.want != "" || v.Violations != nil) {
				log, _ := os.ReadFile(filepath.Join(folder, "p0.log"))
				t.Errorf("found %v, want %q: %v\n%s", v.Violations, c.want, err, log)
			}
		})
	}
}
