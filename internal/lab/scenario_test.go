package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/lab/relay"
)

func TestShippedScenariosParse(t *testing.T) {
	paths := must(filepath.Glob("../../scenarios/*.json"))
	if len(paths) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range paths {
		sc, err := ReadScenario(strings.NewReader(string(must(os.ReadFile(path)))))
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		for _, g := range sc.Groups {
			if err := adversary.Check(g.Attacks); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestBadScenariosAreExplained(t *testing.T) {
	for fields, want := range map[string]string{
		`"pears": 3`:             "pears",
		`"deadline": "soon"`:     "not a duration",
		`"declare": {"beta": 1}`: "beta",
		`"groups": [{"name": "region1", "count": 1}]`:                    "name of its own",
		`"groups": [{"name": "a", "count": 3, "region": 2}]`:             "1 peers short",
		`"timeline": [{"do": "explode", "who": ["all"]}]`:                "choose from",
		`"timeline": [{"do": "kill", "who": ["all"], "busiest": 0.1}]`:   `goes with a "by"`,
		`"timeline": [{"do": "kill"}]`:                                   `needs a "who"`,
		`"timeline": [{"do": "kill", "who": ["nobody"]}]`:                "none of all, region1",
		`"timeline": [{"do": "kill", "who": ["all"], "after_saved": 2}]`: "fraction",
	} {
		_, err := ReadScenario(strings.NewReader(`{"peers": 6, "vault": {"bytes": 1}, ` + fields + `}`))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error about %q", fields, err, want)
		}
	}
}

func TestRegionalGroupsAreDrawnFirst(t *testing.T) {
	sc := parse(`{"peers": 30, "vault": {"bytes": 1}, "groups": [
		{"name": "anywhere", "count": 15, "link": {"up_mbit": 1}}, {"name": "captured", "count": 10, "region": 2}]}`)
	counts := map[string]int{}
	for _, r := range must(sc.cast()) {
		counts[r.group.Name]++
		if r.among([]string{"captured"}) != r.among([]string{"region2"}) || r.among([]string{"anywhere"}) != (r.link.Up == 1) {
			t.Errorf("%s of group %s is in region %d with link %v", r.name, r.group.Name, r.region, r.link)
		}
	}
	if counts["anywhere"] != 15 || counts["rest"] != 5 {
		t.Errorf("drew %v", counts)
	}
}

func TestTheBusiestAreChosenByTheirCounts(t *testing.T) {
	var peers []*peer
	carried := map[*relay.Host]int64{}
	for n, bytes := range []int64{5, 9, 1, 7, 3} {
		p := &peer{role: role{name: fmt.Sprint(n)}, host: &relay.Host{}}
		peers, carried[p.host] = append(peers, p), bytes
	}
	if got := busiest(peers, 0.4, func(h *relay.Host) int64 { return carried[h] }); len(got) != 2 || got[0].name != "1" || got[1].name != "3" {
		t.Errorf("chose %d peers, beginning with %s", len(got), got[0].name)
	}
}

func TestRoundTripsGoToPairsInOrder(t *testing.T) {
	sc := parse(`{"peers": 4, "regions": 4, "vault": {"bytes": 1}, "round_trips": ["1s", "2s", "3s"]}`)
	for pair, want := range map[[2]int]time.Duration{{1, 2}: 1, {1, 3}: 2, {2, 3}: 3, {1, 4}: 1} {
		if got := sc.roundTrip(pair[0], pair[1]); got != want*time.Second {
			t.Errorf("regions %v: %v", pair, got)
		}
	}
}
