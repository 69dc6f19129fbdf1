package status

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/mesh/memnet"
)

func TestLiarsThatAreDoneFirstNameNoDigest(t *testing.T) {
	n := newNight(7, 2)
	for _, r := range n.reports {
		r.Job.Byzantine = true
	}
	for peer, digest := range []string{"forged", "forged", "true", "true", "true"} {
		if v := n.view(); v.Digest != "" || v.States[Differs] > 0 || (v.Doubt != "") != (peer > 2) {
			t.Errorf("with %d done, the digest is %q, %d differ, and the doubt is %q", peer, v.Digest, v.States[Differs], v.Doubt)
		}
		n.reports[peer].Done, n.reports[peer].Digest = true, digest
	}
	wantStates(t, n.view(), Differs, Differs, Done, Done, Done)
}

func TestAnAgentThatStopsAnsweringIsSilent(t *testing.T) {
	n := newNight(2, 0)
	n.reports[0].Done, n.reports[0].Agent = true, true
	all := n.records()
	all[0].record(nil, io.EOF)
	wantStates(t, newView(n.roster, all), Silent)
}

// A blackHole leads every call for a host named "liar..." to one machine, and lets those for "void..." hang.
type blackHole struct{ mesh.Transport }

func (b blackHole) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if strings.HasPrefix(address, "void") {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if strings.HasPrefix(address, "liar") {
		address = "liar:1"
	}
	return b.Transport.DialContext(ctx, network, address)
}

func TestAFollowerThatNamesThousandsOfDeadAddressesStallsNoRefresh(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	roster, path := must(fleet.Init(strings.NewReader("member member:1 eu\n"), dir)), filepath.Join(dir, "secret")
	must(0, os.WriteFile(path, []byte(fleet.NewSecret()), 0o600))
	secret, key := must(fleet.LoadSecret(path)), must(fleet.LoadKey(fleet.KeyPath(dir, "member")))
	roster.Trust = secret.Roster(0).Trust
	access := must(fleet.NewAccess(fleet.Files{Roster: func() (*fleet.Roster, error) { return roster, nil },
		Credential: func() (*fleet.Credential, error) { return secret.Issue("liar") }}))
	faketime.Test(t, func(t *testing.T) {
		network, named := memnet.New(), make(chan string, 1<<13)
		for i := range cap(named) {
			named <- fmt.Sprintf("%s%d:1", map[bool]string{true: "liar", false: "void"}[i < cap(named)/maxMet-1], i)
		}
		for name, id := range map[string]*fleet.Identity{"member": must(fleet.NewIdentity(roster, key)), "liar": must(access.Identity(roster, nil))} {
			host := must(mesh.NewHost(mesh.Network{Listen: ":1", Transport: network.Machine(name)}))
			defer host.Close()
			host.Handle(mesh.StatusProtocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
				r := newNight(1, 0).reports[0]
				if name == "member" {
					r.Met = []string{"liar:1"}
				}
				for name == "liar" && len(r.Met) < maxMet {
					r.Met = append(r.Met, <-named)
				}
				json.NewEncoder(conn).Encode(r)
			})
			must(0, host.Stay(id))
		}
		w := must(NewWatcher(roster, key, Options{Transport: blackHole{network.Machine("operator")}}))
		defer w.Close()
		began := time.Now()
		if v := w.Refresh(t.Context()); v.Size != 2 || time.Since(began) > 4*DefaultTimeout {
			t.Errorf("it took %v to show %d nodes", time.Since(began), v.Size)
		}
	})
}
