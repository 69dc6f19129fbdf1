package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"mete/internal/status/alerttest"
)

// These fates need a process for --prepare. The rest are in internal/fleettest/nightly, in fates_test.go.
func TestTheWaitTheMetricsAndTheAlertsAgreeOnANodeThatPrepareKeepsBack(t *testing.T) {
	t.Parallel()
	for standing, c := range map[string]struct {
		prepare, limit string
		exit           int
		alerts         []string
	}{
		"rejected": {"false", "1h", 1, []string{"MeteNodeBehind", "MeteNodeFaulty"}},
		"behind":   {"while [ -e hosts ]; do sleep 0.05; done", "2s", 3, []string{"MeteNodeBehind"}},
	} {
		t.Run(standing, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 2)
			k := &keeper{site: s}
			k.publish("A")
			v, _, _ := s.countingVault()
			flags := []string{"--every", "200ms", "--settle", "0s", "--prepare"}
			s.startAgents(s.names[:1], v, append(flags, `grep -q A "$1/db" || { echo begun; `+c.prepare+"; }")...)
			s.startAgents(s.names[1:], v, append(flags, "true")...)
			status := func(name string, flags ...string) *process {
				p := spawn(t, s.dir, name, append([]string{"status", "--fleet", "fleet.json", "--key", "keys/p0.key", "--refresh", "50ms"}, flags...)...)
				t.Cleanup(p.kill)
				return p
			}
			status("wait", "--wait", "1h").exits(t, 0)
			k.publish("B")
			s.peers["p0"].await(t, "begun\n", 1)
			s.peers["p1"].await(t, `"switched"`, 2)
			status("wait", "--wait", "1h", "--tolerate", "1").exits(t, 0)
			status("wait", "--wait", c.limit).exits(t, c.exit)
			k.expect("out/p0/current/db", "A")
			k.expect("out/p1/current/db", "B")

			page := freeAddress()
			status("web", "--web", page)
			var metrics string
			shown := func() bool {
				if answer, err := http.Get("http://" + page + "/metrics"); err == nil {
					defer answer.Body.Close()
					text, _ := io.ReadAll(answer.Body)
					metrics = string(text)
				}
				return strings.Contains(metrics, `standing="current"} 1`) && strings.Contains(metrics, fmt.Sprintf("standing=%q} 1", standing))
			}
			if !until(shown) {
				t.Fatalf("the metrics are:\n%s", metrics)
			}
			alerttest.Expect(t, "../../deploy/alerts.yml", []string{metrics}, 3*time.Hour, c.alerts...)
		})
	}
}
