package nightly

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mete/internal/fleet"
	. "mete/internal/fleettest"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/state"
	"mete/internal/status"
	"mete/internal/status/alerttest"
	"mete/internal/testsize"
)

// A fatedFleet has four agents on the release A, and no roster. Something happens to the last.
type fatedFleet struct {
	waitFleet
	releaser releaser
	access   *fleet.Access
}

func (f *fatedFleet) start(p *Peer) {
	p.Agent("--release", "current", "--members", "3", "--beta", "0.34", "--every", "1m")
}

// kill ends the last agent, and lets no goodbye out.
func (f *fatedFleet) kill() {
	f.Net.Partition([]string{f.last().Name}, f.others().Names())
	f.last().Stop()
	f.Net.Heal()
}

// startElsewhere starts an agent on another machine, in a folder.
func (f *fatedFleet) startElsewhere(out string) *Peer {
	p := f.Follower("elsewhere", f.operator...)
	p.Out = out
	f.start(p)
	p.Await("switched")
	return p
}

// A node that is rejected or stuck needs a process for --prepare, so those fates are in cmd/mete, in fates_test.go.
func TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fate func(*fatedFleet)
		want status.Standings
	}{
		"nothing happens": {func(*fatedFleet) {}, status.Standings{Current: 4}},
		"it is stopped":   {func(f *fatedFleet) { f.last().Stop(); f.nodes = f.others() }, status.Standings{Current: 3}},
		"it is killed":    {(*fatedFleet).kill, status.Standings{Current: 3, Down: 1}},
		"it is killed, and the others restart": {func(f *fatedFleet) {
			f.kill()
			for _, p := range f.others() {
				p.Stop()
				f.start(p)
			}
		}, status.Standings{Current: 3, Down: 1}},
		"it is stopped with all the others, which restart": {func(f *fatedFleet) {
			var stopping sync.WaitGroup
			for _, p := range f.nodes {
				stopping.Go(p.Stop)
				time.Sleep(100 * time.Millisecond)
			}
			stopping.Wait()
			f.nodes = f.others()
			for _, p := range f.nodes {
				f.start(p)
			}
		}, status.Standings{Current: 3}},
		"it is killed, and returns with an empty disk": {func(f *fatedFleet) {
			f.kill()
			f.last().Out += "2"
			f.start(f.last())
		}, status.Standings{Current: 4}},
		"it is killed, and returns at another address": {func(f *fatedFleet) {
			f.kill()
			f.Net.Partition([]string{f.last().Name}, append(f.others().Names(), "elsewhere", "operator")) // so nothing refuses at the old one
			f.nodes[3] = f.startElsewhere(f.last().Out)
		}, status.Standings{Current: 4}},
		"it is cloned while it runs, and is later killed": {func(f *fatedFleet) {
			clone := f.last().Out + "2"
			noteIn := func(out string) string { return filepath.Join(state.Dir(filepath.Join(out, "versions")), "note-roll") }
			note, err := os.ReadFile(noteIn(f.last().Out))
			f.Must(err)
			f.Must(os.MkdirAll(filepath.Dir(noteIn(clone)), 0o755))
			f.Must(os.WriteFile(noteIn(clone), note, 0o644))
			f.nodes = slices.Insert(f.nodes, 0, f.startElsewhere(clone))
			time.Sleep(4 * time.Minute) // in which the original introduces itself again
			f.kill()
		}, status.Standings{Current: 4, Down: 1}},
		"it is frozen": {func(f *fatedFleet) { f.Net.Pause(f.last().Name) }, status.Standings{Current: 3, Down: 1}},
		"it is firewalled": {func(f *fatedFleet) {
			f.Net.Refuse(f.last().Name)
			f.denyLast()
		}, status.Standings{Current: 3, Down: 1}},
		"it is pinned": {func(f *fatedFleet) {
			f.releaser.publish("B", "B")
			f.wait("2m").AwaitExit(0)
			link := filepath.Join(f.last().Out, "current")
			f.Must(os.Remove(link))
			f.Must(os.Symlink("releases/A", link))
		}, status.Standings{Current: 3, Behind: 1}},
		"its vault hangs": {func(f *fatedFleet) {
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				if reader, _, _ := r.BasicAuth(); reader == f.last().Name {
					<-r.Context().Done()
				} else {
					vault.ServeHTTP(w, r)
				}
			})
		}, status.Standings{Current: 3, Behind: 1}},
		"it lies": {func(f *fatedFleet) {
			f.kill()
			host, err := mesh.NewHost(mesh.Network{Listen: ":7946", Transport: f.Net.Machine(f.last().Name)})
			f.Must(err)
			f.Cleanup(host.Close)
			host.Handle(mesh.StatusProtocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
				fmt.Fprintf(conn, `{"protocol":%q,"agent":true,"done":true,"job":{"id":"forged"},"met_in_all":1000,"roll":"never served",
					"release":{"name":"forged","move":99},"shown":{"time":"2026-01-01T00:00:00+24:00"}}`, job.Version)
			})
			host.Handle(mesh.RollProtocol, mesh.HangUp)
			id, err := f.access.Identity(f.access.Roster(), nil)
			f.Must(err)
			f.Must(host.Stay(id))
		}, status.Standings{Current: 3, Behind: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			testsize.Sample(t, 2)
			if testsize.Race && !strings.Contains(name, "returns") { // each row takes ten times as long there
				t.Skip("this row runs without the race detector")
			}
			Run(t, 0, func(all *Fleet) {
				f := &fatedFleet{waitFleet: waitFleet{Fleet: all, nodes: all.Joiners(4)}, releaser: releaser{Fleet: all}}
				f.operator = f.nodes[0].Proof()
				f.releaser.publish("A", "A")
				for _, p := range f.nodes {
					f.start(p)
				}
				f.wait("2m").AwaitExit(0)
				scrape := f.servePage()
				scrape()

				c.fate(f)
				release := "B"
				if name != "it is pinned" { // a move of the pointer ends a pin
					f.releaser.publish(release, release)
				}
				stragglers := c.want.Behind + c.want.Down
				f.wait("150s", "--tolerate", fmt.Sprint(stragglers)).AwaitExit(0)
				wait := f.wait("30s")
				wait.AwaitExit(3 * stragglers)
				wait.Await(fmt.Sprintf("%d current, %d behind, 0 rejected, %d down", c.want.Current, c.want.Behind, c.want.Down))
				if on := slices.DeleteFunc(slices.Clone(f.nodes), func(p *Peer) bool { return !isOn(p, release) }); len(on) != c.want.Current {
					f.Errorf("%v show the release", on.Names())
				}

				time.Sleep(2 * time.Minute)                    // after which a check of the vault is overdue
				scrapes := []string{scrape(), f.servePage()()} // of a page that saw the node well, and of a new one
				for _, metrics := range scrapes {
					for standing, nodes := range map[string]int{"current": c.want.Current, "behind": c.want.Behind, "down": c.want.Down} {
						if line := fmt.Sprintf("mete_fleet_nodes{standing=%q} %d\n", standing, nodes); !strings.Contains(metrics, line) {
							f.Errorf("the metrics lack %s%s", line, metrics)
						}
					}
				}
				alerttest.Expect(f.T, "../../../deploy/alerts.yml", scrapes, 90*time.Minute, []string{"MeteNodeBehind"}[:stragglers]...)
			})
		})
	}
}

// servePage does what 'mete status --web' does, but opens no port. It returns a function that fetches the metrics.
func (f *fatedFleet) servePage() (scrape func() string) {
	secret, err := fleet.LoadSecret(f.operator[1])
	f.Must(err)
	host, _ := os.Hostname()
	roster := secret.Roster(0)
	credential, err := secret.Issue(host)
	f.Must(err)
	f.access, err = fleet.NewAccess(fleet.Files{Roster: func() (*fleet.Roster, error) { return roster, nil }, Credential: func() (*fleet.Credential, error) { return credential, nil }})
	f.Must(err)
	w, err := status.NewWatcher(roster, nil, status.Options{Access: f.access, Join: []string{JoinName}, Transport: f.Net.Machine("operator"), Timeout: time.Second})
	f.Must(err)
	f.Cleanup(w.Close)
	return func() string {
		page := httptest.NewRecorder()
		w.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
		return page.Body.String()
	}
}
