package stage

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"mete/internal/event"
)

// Whatever one host reports, a stage does not succeed while another has not even answered.
func FuzzReports(f *testing.F) {
	var lines []byte
	for _, r := range []report{{Ready: &seat{make([]byte, 32), "a:1"}}, {Round: 1, Job: &Job{ID: "j"}}, {Round: 1, Event: &event.Event{Event: event.Waiting}},
		{Round: 1, Event: &event.Event{Event: event.Done, Digest: "d"}}, {Round: 1, End: &End{Cause: Changed}}, {Log: []byte("{}")}} {
		lines = append(append(lines, "Welcome! "+marker...), jsonLine(r)...)
	}
	f.Add(lines, true)
	f.Add(lines, false)
	f.Fuzz(func(t *testing.T, output []byte, mayLie bool) {
		given, _ := ParseHosts("a,b")
		c := &coordinator{Config: Config{MayLie: mayLie, Log: slog.New(slog.DiscardHandler), Event: func(string, event.Event) {}, PeerLog: func(string, []byte) {}}}
		for _, h := range given {
			c.hosts = append(c.hosts, &host{Host: h, stop: func() {}})
		}
		reports, rounds := newReportReader(bytes.NewReader(output)), make(chan []byte, 1)
		for r, err := reports.next(); err == nil; r, err = reports.next() {
			c.apply(update{host: c.hosts[0], report: r, rounds: rounds}, false)
			if c.progress(); c.advance(time.Now()) {
				t.Fatal("the run is over")
			}
		}
		if c.result() == nil {
			t.Fatal("the run succeeded")
		}
	})
}
