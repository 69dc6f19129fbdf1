package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"mete/internal/job"
	"mete/internal/node"
)

// A screen shows a peer's work: log lines and, on a terminal, a progress bar
// on standard error; and events on standard output if they were asked for.
type screen struct {
	log      *slog.Logger
	terminal bool

	mu     sync.Mutex
	events *json.Encoder // nil without --json
	bar    string        // as now shown
}

func newScreen(events, verbose bool) *screen {
	s := &screen{terminal: term.IsTerminal(int(os.Stderr.Fd()))}
	options := &slog.HandlerOptions{}
	if verbose {
		options.Level = slog.LevelDebug
	}
	s.log = slog.New(slog.NewTextHandler(s, options))
	if events {
		s.events = json.NewEncoder(os.Stdout)
	}
	return s
}

const eraseLine = "\r\x1b[K"

// Write puts a log line above the bar.
func (s *screen) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bar == "" {
		return os.Stderr.Write(line)
	}
	_, err := fmt.Fprint(os.Stderr, eraseLine, string(line), s.bar)
	return len(line), err
}

func (s *screen) setBar(bar string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bar != s.bar {
		s.bar = bar
		fmt.Fprint(os.Stderr, eraseLine, bar)
	}
}

func (s *screen) close() { s.setBar("") }

func (s *screen) report(e node.Event) {
	if s.events != nil {
		s.mu.Lock()
		s.events.Encode(e)
		s.mu.Unlock()
	}
	switch e.Event {
	case "start":
		s.log.Info("starting", "rule", e.Rule, "why", e.Why, "size", humanize.Bytes(uint64(e.TotalBytes)))
	case "convicted":
		s.log.Warn("convicted a liar", "peer", e.Peer, "offence", e.Reason, "evidence", e.Evidence)
	case "waiting":
		s.log.Warn("waiting", "why", e.Reason)
	case "mismatch":
		s.log.Warn("a peer disagrees", "peer", e.Peer, "how", e.Reason)
	case "done":
		s.log.Info("done; serving other peers from now on", "reads", e.Reads)
	}
}

// follow shows a node's progress until the function that it returns is called.
func (s *screen) follow(n *node.Node, j *job.Job) (stop func()) {
	quit := make(chan struct{})
	var follower sync.WaitGroup
	follower.Go(func() {
		began, total := time.Now(), j.Layout.Bytes()
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		for ticks := 1; ; ticks++ {
			select {
			case <-quit:
				return
			case <-ticker.C:
			}
			now := n.Status()
			if now.Complete {
				s.setBar("")
				continue
			}
			s.report(node.Event{Event: "progress", HeldBytes: now.HeldBytes, TotalBytes: total, Reads: now.Reads})
			part := float64(now.HeldBytes) / float64(max(total, 1))
			shares := fmt.Sprintf("%.2f", float64(now.Reads)/max(j.Share(), 1))
			if s.terminal {
				const width = 24
				filled := int(part * width)
				s.setBar(fmt.Sprintf("[%s%s] %3.0f%% of %s  %s  %s shares  %d links", strings.Repeat("#", filled), strings.Repeat(".", width-filled),
					100*part, humanize.Bytes(uint64(total)), time.Since(began).Round(time.Second), shares, now.Links))
			} else if ticks%5 == 0 {
				s.log.Info("progress", "percent", fmt.Sprintf("%.1f", 100*part), "shares_read", shares, "links", now.Links,
					"suspects", len(now.Suspects), "convicted", len(now.Convicted), "depth", now.Depth)
			}
		}
	})
	return func() {
		close(quit)
		follower.Wait()
	}
}
