package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"mete/internal/event"
	"mete/internal/stage"
)

// A stageScreen shows many hosts' work as one.
type stageScreen struct {
	*screen
	verbose bool
	began   time.Time
	sum     progress // of all hosts
	ticks   int
	repeats map[string]int             // how often each warning has come, by its message
	given   map[[sha256.Size]byte]bool // the warnings so far, by their message and fields
	hinted  bool                       // the operator has been told that repeats are left out
	last    event.Event                // the latest done
	size    int64

	read, requests, moved int64          // the sums of the hosts' cost events
	unbilled              map[string]int // for each host, the jobs that began and that no cost event has followed
}

func newStageScreen(s *screen, verbose bool) *stageScreen {
	return &stageScreen{screen: s, verbose: verbose, began: time.Now(), repeats: map[string]int{}, given: map[[sha256.Size]byte]bool{}, unbilled: map[string]int{}}
}

func (s *stageScreen) event(host string, e event.Event) {
	if s.events != nil {
		s.events.Encode(struct {
			event.Event
			Host string `json:"host"`
		}{e, host})
	}
	switch e.Event {
	case event.Start:
		s.size = e.TotalBytes
		s.unbilled[host]++
	case event.Done:
		s.last = e
	case event.Cost:
		s.read, s.requests, s.moved = s.read+e.ReadBytes, s.requests+e.Requests, s.moved+e.MovedBytes
		if s.unbilled[host]--; s.unbilled[host] <= 0 {
			delete(s.unbilled, host)
		}
	case event.Failed:
		s.warn(slog.LevelWarn, "a host is not done", host, "why", e.Reason)
	}
}

// peerLog shows a record of a host's JSON log. Without --verbose it shows only warnings.
func (s *stageScreen) peerLog(host string, record []byte) {
	var head struct {
		Level slog.Level
		Msg   string
	}
	var fields map[string]any
	if json.Unmarshal(record, &head) != nil || json.Unmarshal(record, &fields) != nil || head.Level < slog.LevelWarn && !s.verbose {
		return
	}
	var args []any
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains([]string{slog.TimeKey, slog.LevelKey, slog.MessageKey, "host"}, key) {
			args = append(args, key, fields[key])
		}
	}
	s.warn(head.Level, head.Msg, host, args...)
}

// warn logs a host's message, unless the very same has been shown, or so many like it that they would hide the rest.
func (s *stageScreen) warn(level slog.Level, message, host string, args ...any) {
	const shown, kinds = 5, 1000
	if len(s.given) > kinds {
		clear(s.given)
	}
	whole := sha256.Sum256(fmt.Appendln(nil, message, args))
	if s.given[whole] && !s.verbose && s.events == nil {
		if !s.hinted {
			s.log.Info("a warning that several hosts give is shown once; --verbose shows all")
		}
		s.hinted = true
		return
	}
	s.given[whole] = true
	if len(s.repeats) > kinds {
		clear(s.repeats)
	}
	kind := fmt.Sprintf("%.200s", message)
	if s.repeats[kind]++; s.verbose || s.repeats[kind] <= shown {
		s.log.Log(context.Background(), level, message, append([]any{"host", host}, args...)...)
	} else if s.repeats[kind] == shown+1 {
		s.log.Warn("leaving out more of the same; --verbose shows all", "of", kind)
	}
}

func (s *stageScreen) progress(p stage.Progress) {
	s.sum.note(time.Now(), p.Held, p.Size*int64(p.Hosts-p.Failed))
	if s.ticks++; s.terminal {
		bar := fmt.Sprintf("%s  %d of %d hosts done", s.sum.bar(), p.Done, p.Hosts)
		if p.Size == 0 {
			bar = fmt.Sprintf("starting on %d hosts  %s", p.Hosts, time.Since(s.began).Round(time.Second))
		}
		if p.Failed > 0 {
			bar += fmt.Sprintf(", %d failed", p.Failed)
		}
		s.setBar(bar)
	} else if s.ticks%5 == 0 {
		s.log.Info("progress", s.sum.attrs("done", p.Done, "failed", p.Failed, "hosts", p.Hosts)...)
	}
}

func (s *stageScreen) done(hosts int) {
	s.setBar("")
	facts := []any{"hosts", hosts, "size", size(s.size), "took", time.Since(s.began).Round(100 * time.Millisecond)}
	if len(s.unbilled) == 0 { // otherwise the sums may be too low
		facts = append(facts, "from_vault", size(s.read), "requests", s.requests, "from_peers", size(s.moved))
	}
	s.log.Info("done on every host", append(facts, "digest", s.last.Digest)...)
}
