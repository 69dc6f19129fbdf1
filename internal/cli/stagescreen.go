package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"mete/internal/event"
	"mete/internal/stage"
)

// A stageScreen shows many hosts' work as one.
type stageScreen struct {
	*screen
	verbose    bool
	began      time.Time
	ticks      int
	repeats    map[string]int // how often each warning has come, by its message
	last       event.Event    // the latest done
	size       int64
	read       int64 // bytes from the vault, by the hosts that are done
	unfinished int   // jobs that were started and not done, whose bytes read lacks
}

func newStageScreen(s *screen, verbose bool) *stageScreen {
	return &stageScreen{screen: s, verbose: verbose, began: time.Now(), repeats: map[string]int{}}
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
		s.unfinished++
	case event.Done:
		s.last, s.read = e, s.read+e.ReadBytes
		s.unfinished--
	case event.Failed:
		s.warn(slog.LevelWarn, "a host is not done", "host", host, "why", e.Reason)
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
	args := []any{"host", host}
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains([]string{slog.TimeKey, slog.LevelKey, slog.MessageKey, "host"}, key) {
			args = append(args, key, fields[key])
		}
	}
	s.warn(head.Level, head.Msg, args...)
}

// warn logs a message, unless so many hosts have given it that it would hide the rest.
func (s *stageScreen) warn(level slog.Level, message string, args ...any) {
	const shown, kinds = 5, 1000
	if len(s.repeats) > kinds {
		clear(s.repeats)
	}
	kind := fmt.Sprintf("%.200s", message)
	if s.repeats[kind]++; s.verbose || s.repeats[kind] <= shown {
		s.log.Log(context.Background(), level, message, args...)
	} else if s.repeats[kind] == shown+1 {
		s.log.Warn("leaving out more of the same; --verbose shows all", "of", kind)
	}
}

func (s *stageScreen) progress(p stage.Progress) {
	part := float64(p.Held) / max(float64(p.Size)*float64(p.Hosts-p.Failed), 1)
	part = min(max(part, 0), 1) // whatever the hosts say
	if s.ticks++; s.terminal {
		bar := fmt.Sprintf("%s  %d of %d hosts done", progressBar(part, p.Size, s.began), p.Done, p.Hosts)
		if p.Size == 0 {
			bar = fmt.Sprintf("starting on %d hosts  %s", p.Hosts, time.Since(s.began).Round(time.Second))
		}
		if p.Failed > 0 {
			bar += fmt.Sprintf(", %d failed", p.Failed)
		}
		s.setBar(bar)
	} else if s.ticks%5 == 0 {
		s.log.Info("progress", "percent", math.Floor(1000*part)/10, "done", p.Done, "failed", p.Failed, "hosts", p.Hosts)
	}
}

func (s *stageScreen) done(hosts int) {
	facts := []any{"hosts", hosts, "size", size(s.size), "took", time.Since(s.began).Round(100 * time.Millisecond)}
	if s.unfinished == 0 {
		facts = append(facts, "read", size(s.read))
	}
	s.log.Info("done on every host", append(facts, "digest", s.last.Digest)...)
}
