package fleettest

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// The manifest's address is served twice: on the fleet's network, and by a real listener that catches a command which leaves that.
func TestManifestsAreFetchedOverTheFleetsNetworkAlone(t *testing.T) {
	outside := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("%s was asked for over real TCP", r.URL)
		w.Header().Set("Connection", "close") // an open socket would hold up the virtual clock
		w.WriteHeader(http.StatusForbidden)
	}))
	defer outside.Close()
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		listener, err := f.Net.Machine(VaultHost).Listen(outside.Listener.Addr().String())
		f.Must(err)
		var asked atomic.Bool
		inside := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Store(true)
			w.WriteHeader(http.StatusForbidden)
		})}
		go inside.Serve(listener)
		defer inside.Close()
		p := f.Peers[0]
		plan := func(flags ...string) *Process {
			return f.start("operator", append([]string{"plan", p.URL(), "--peers", "3"}, flags...))
		}
		for command, start := range map[string]func(...string) *Process{"get": p.Get, "agent": p.Agent, "plan": plan} {
			for _, flag := range []string{"--seal", "--checksums"} {
				asked.Store(false)
				run := start(flag, outside.URL+"/"+command+flag)
				if Until(func() bool { return asked.Load() || run.Exited() }); !asked.Load() {
					f.Errorf("%s %s never asked:\n%s", command, flag, run.Output())
				}
				run.Stop()
				Until(run.Exited)
			}
		}
	})
}
