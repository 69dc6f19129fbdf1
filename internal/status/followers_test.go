package status

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/mesh/memnet"
	"mete/internal/testsize"
)

func TestAWatcherFindsEveryNodeFromOneAndSumsThemUpByZone(t *testing.T) {
	t.Parallel()
	nodes := 270
	if testsize.Full {
		nodes = 9999
	}
	path := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(path, []byte(fleet.NewSecret()), 0o600); err != nil {
		t.Fatal(err)
	}
	secret := must(fleet.LoadSecret(path))
	roster := secret.Roster(0)
	access := func(name string) *fleet.Access {
		return must(fleet.NewAccess(fleet.Files{Roster: func() (*fleet.Roster, error) { return roster, nil },
			Credential: func() (*fleet.Credential, error) { return secret.Issue(name) }}))
	}
	faketime.Test(t, func(t *testing.T) {
		network := memnet.New()
		for i := range nodes {
			name, r := fmt.Sprint("n", i), newNight(1, 0).reports[0]
			r.Place, r.Follower, r.Met = fmt.Sprintf("r%d/z%d/rack", i%3, i/3%3), i >= 9, []string{"gone:1"}
			for j := range 8 {
				r.Met = append(r.Met, fmt.Sprintf("n%d:1", (8*i+j)%nodes))
			}
			if i == 100 {
				r.Held = 4e9
			}
			host := must(mesh.NewHost(mesh.Network{Listen: ":1", Transport: network.Machine(name)}))
			defer host.Close()
			host.Handle(mesh.StatusProtocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) { json.NewEncoder(conn).Encode(r) })
			if err := host.Stay(must(access(name).Identity(roster, nil))); err != nil {
				t.Fatal(err)
			}
		}
		w := must(NewWatcher(roster, nil, Options{Access: access("operator"), Join: []string{"n1:1"}, Transport: network.Machine("operator")}))
		defer w.Close()
		v := w.Refresh(t.Context())
		var text strings.Builder
		v.WriteText(&text, false)
		if v.Size != nodes || v.Followers != nodes-9 || len(v.Zones) != 9 || v.Zones[3].Size != nodes/9 ||
			!strings.HasPrefix(v.Zones[3].Slowest, "n100#") || !strings.Contains(text.String(), v.Slowest+", at 10%") || strings.Count(text.String(), "\n") > 30 {
			t.Errorf("of %d nodes it says\n%s", nodes, &text)
		}
		t.Log(&text)
	})
}

func TestFollowersOutvoteNoMember(t *testing.T) {
	t.Parallel()
	n := newNight(3, 0)
	for _, r := range n.reports {
		r.Done, r.Digest = true, "blake3:aa"
	}
	records := n.records()
	for i := range 300 {
		r := *n.reports[0]
		r.Digest, r.Convicted, r.Reads, r.Place = "blake3:bb", newPeerSet([]int{0, 1, 2}), 1e9, fmt.Sprint("made-up-", i)
		if i%3 > 0 {
			r.Job.ID = "forged"
		}
		follower := peerRecord{name: fmt.Sprint("f", i), address: "f:1"}
		follower.record(&r, nil)
		records = append(records, follower)
	}
	v := newView(n.roster, records)
	wantStates(t, v, Done, Done, Done, Differs, Astray)
	if !v.Agreed || v.Digest != "blake3:aa" || v.Reads.Most != 4000 || len(v.Regions) > 4+maxNewZones {
		t.Errorf("followers have set the digest to %s, the most reads to %d, or the regions to %d", v.Digest, v.Reads.Most, len(v.Regions))
	}
}

func TestALyingFollowerMovesNoTotalAndCanBeTolerated(t *testing.T) {
	t.Parallel()
	n := newNight(3, 0)
	for _, r := range n.reports {
		r.Job.Byzantine, r.Done, r.Digest, r.Succeeded, r.Cost = true, true, "blake3:aa", 1e9, Cost{1, 1, 1, 1}
		r.Get = true // so that no check of the vault is awaited
	}
	lie, liar := *n.reports[0], peerRecord{name: "liar", address: "f:1"}
	lie.Done, lie.Reads, lie.Succeeded, lie.Cost = false, 1e12, 1, Cost{1e12, 1e12, 1e12, 1e12}
	liar.record(&lie, nil)
	honest, v := newView(n.roster, n.records()), newView(n.roster, append(n.records(), liar))
	if v.Cost != honest.Cost || v.Reads.Total != honest.Reads.Total || v.Succeeded != honest.Succeeded || v.FollowersCost != lie.Cost {
		t.Errorf("it has made the cost %v, the reads %d and the last success %d", v.Cost, v.Reads.Total, v.Succeeded)
	}
	if !strings.Contains(v.Unfinished("0"), "liar. Those are followers") || v.Unfinished("1") != "" {
		t.Errorf("with none tolerated: %q; with one: %q", v.Unfinished("0"), v.Unfinished("1"))
	}
	n.reports[1].Done = false
	for tolerated, succeeds := range map[Tolerance]bool{"1": false, "2": true, "49.9%": false, "50%": true} {
		if rest := newView(n.roster, append(n.records(), liar)).Unfinished(tolerated); (rest == "") != succeeds {
			t.Errorf("with two of four not done, --tolerate %s says %q", tolerated, rest)
		}
	}
}
