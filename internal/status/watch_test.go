package status

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/protocol"
	"mete/internal/testport"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serveFleet starts the real mesh's port for each way of answering. A nil one is a peer that is down.
func serveFleet(t *testing.T, answers ...mesh.Service) (*fleet.Roster, ed25519.PrivateKey) {
	roster := &fleet.Roster{}
	var keys []ed25519.PrivateKey
	for i := range answers {
		public, key, _ := ed25519.GenerateKey(nil)
		roster.Peers = append(roster.Peers, fleet.Peer{Name: fmt.Sprint("p", i), Addr: testport.Reserve(), Region: "eu", Key: public})
		keys = append(keys, key)
	}
	for i, answer := range answers {
		if answer != nil {
			host := must(mesh.NewHost(mesh.Network{Listen: roster.Peers[i].Addr}))
			t.Cleanup(host.Close)
			host.Handle(mesh.StatusProtocol, answer)
			if err := host.Stay(must(fleet.NewIdentity(roster, keys[i]))); err != nil {
				t.Fatal(err)
			}
		}
	}
	return roster, keys[0]
}

func newReporter(s protocol.Status) *Reporter {
	r := &Reporter{Version: "test"}
	j := must(job.New(job.Spec{Peers: 4, Files: dataset.ListOf([]dataset.File{{Size: 1000, Version: "v"}}), ChunkSize: 10, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.1}}))
	r.Follow(j, func() protocol.Status { return s })
	return r
}

func watch(t *testing.T, roster *fleet.Roster, key ed25519.PrivateKey, o Options) *Watcher {
	w := must(NewWatcher(roster, key, o))
	t.Cleanup(w.Close)
	return w
}

func TestAsksOverThePeersOwnPorts(t *testing.T) {
	endless := func(_ context.Context, _ mesh.Remote, c net.Conn) {
		for spaces := strings.Repeat(" ", 4096); ; {
			if _, err := io.WriteString(c, spaces); err != nil {
				return
			}
		}
	}
	roster, key := serveFleet(t,
		newReporter(protocol.Status{HeldBytes: 900, Reads: 25}).Answer,
		newReporter(protocol.Status{HeldBytes: 1000, Reads: 30, Complete: true}).Answer,
		nil, new(Reporter).Answer, endless)
	v := watch(t, roster, key, Options{Timeout: time.Minute}).Refresh(t.Context())
	wantStates(t, v, Working, Done, Silent, Silent, Silent)
	if v.Reads.Total != 55 || v.Peers[0].Part != 0.9 || v.Peers[4].Note != errGarbled.Error() {
		t.Errorf("%+v", v)
	}
}

func TestAStrangerIsToldNothing(t *testing.T) {
	var asked atomic.Bool
	roster, _ := serveFleet(t, func(context.Context, mesh.Remote, net.Conn) { asked.Store(true) })
	public, key, _ := ed25519.GenerateKey(nil)
	theirs := &fleet.Roster{Peers: []fleet.Peer{roster.Peers[0], {Name: "stranger", Addr: roster.Peers[0].Addr, Key: public}}}
	v := watch(t, theirs, key, Options{Timeout: time.Minute}).Refresh(t.Context())
	if asked.Load() || !strings.Contains(v.Peers[0].Note, "bad certificate") {
		t.Errorf("a key that is not on the roster got in: %+v", v.Peers[0])
	}
}

func TestAPeerThatHangsIsWaitedForOnlyOnce(t *testing.T) {
	roster, key := serveFleet(t, func(_ context.Context, _ mesh.Remote, c net.Conn) { io.Copy(io.Discard, c) })
	w := watch(t, roster, key, Options{Every: time.Nanosecond, Timeout: 100 * time.Millisecond})
	if note := w.Refresh(t.Context()).Peers[0].Note; note != "no answer in 100ms" {
		t.Errorf("the note is %q", note)
	}
	if awaited := w.askMembers(); len(awaited) > 0 {
		t.Error("it would hold up the next refresh too")
	}
}

func TestManyViewersCostOneQuestion(t *testing.T) {
	var asked atomic.Int32
	roster, key := serveFleet(t, func(context.Context, mesh.Remote, net.Conn) { asked.Add(1) })
	w := watch(t, roster, key, Options{Every: time.Hour, Timeout: time.Minute})
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for _, ctx := range []context.Context{impatient, impatient, t.Context(), t.Context()} {
		w.Refresh(ctx)
	}
	if asked.Load() != 1 {
		t.Errorf("the peer was asked %d times", asked.Load())
	}
}

// watcher shows the night, and asks nobody.
func (n *night) watcher(t *testing.T) *Watcher {
	w := &Watcher{options: Options{Every: time.Hour}, roster: n.roster, ctx: t.Context(), asking: make([]chan struct{}, len(n.reports))}
	n.show(w)
	return w
}

func (n *night) show(w *Watcher) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.peers = n.records()
	for i := range w.peers {
		w.peers[i].asked = time.Now()
	}
}

func serve(t *testing.T, addr string, h http.Handler) *Server {
	s := must(Serve(addr, h))
	t.Cleanup(s.Close)
	return s
}

func get(url, host string) (code int, body string) {
	request := must(http.NewRequest("GET", url, nil))
	request.Host = host
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestHTTPIsClosedToStrangers(t *testing.T) {
	for _, addr := range []string{"0", ":0"} {
		s := serve(t, addr, newNight(3, 0).watcher(t).Handler())
		if !strings.HasPrefix(s.URL, "http://127.0.0.1:") {
			t.Errorf("%q listens at %s", addr, s.URL)
		}
		for host, want := range map[string]int{"": 200, "LOCALHOST:1": 200, "[::1]": 200, "rebound.example:1": 421, "localhost.example": 421} {
			if code, _ := get(s.URL+"status.json", host); code != want {
				t.Errorf("Host %q gets %d, want %d", host, code, want)
			}
		}
	}
}

func TestMetrics(t *testing.T) {
	n := newNight(6, 0)
	n.reports[0] = nil
	for handler, lines := range map[http.Handler][]string{
		n.watcher(t).Handler(): {`mete_fleet_peers{region="ap-south",state="silent"} 1`, `mete_fleet_held_ratio{region="us-east"} 0.5`, "mete_fleet_read_chunks 20000"},
		newReporter(protocol.Status{HeldBytes: 70, Reads: 5, Suspects: []int{1, 3}}).Handler(): {
			"mete_held_bytes 70", "# TYPE mete_read_chunks_total counter", "mete_job_read_chunks 5", "mete_suspected_peers 2", "mete_done 0"},
		(&Reporter{Version: "v9"}).Handler(): {`mete_build_info{version="v9",protocol="` + job.Version + `"} 1`},
	} {
		_, body := get(serve(t, "0", handler).URL+"metrics", "")
		for _, line := range lines {
			if !strings.Contains(body, line+"\n") {
				t.Errorf("no line %q in\n%s", line, body)
			}
		}
	}
}
