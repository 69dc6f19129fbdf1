package agent

import (
	"log/slog"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/nudge"
)

func TestFalseStartsAtMostTripleTheListingsOfAChangingTree(t *testing.T) {
	listings := func(nudged bool) (count int) {
		faketime.Test(t, func(t *testing.T) {
			a := &agent{Config: Config{Every: time.Minute, Settle: 30 * time.Second, Log: slog.New(slog.DiscardHandler)}}
			for range 4 * 60 * 60 {
				if !time.Now().Before(a.due) { // as step does, when it finds the tree changed again
					a.beginLook()
					a.awaitStillness()
					count++
				}
				if time.Sleep(time.Second); nudged {
					a.heed(t.Context(), hint{from: "liar", flags: nudge.Started, page: nudge.None})
				}
			}
		})
		return count
	}
	if calm, nudged := listings(false), listings(true); nudged <= calm || nudged > 3*calm {
		t.Errorf("%d listings with nudges, and %d without", nudged, calm)
	}
}

func TestAFollowerChecksADoubtfulSealWhenAMemberStartsOnAVaultThatLooksTheSame(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flags     nudge.Flags
		sinceLook time.Duration
		checks    int
	}{"a start": {nudge.Started, time.Hour, 1}, "the start that it has just made too": {nudge.Started, -time.Hour, 0}, "no start": {0, time.Hour, 0}} {
		a := &agent{sealCheck: &sealCheck{strangers: make(chan struct{}, 1)}}
		a.looked = time.Now().Add(-c.sinceLook)
		a.follows.Store(true)
		if a.heed(t.Context(), hint{from: "member", flags: c.flags, page: nudge.None}); len(a.sealCheck.strangers) != c.checks {
			t.Errorf("%s prompts %d checks", name, len(a.sealCheck.strangers))
		}
	}
}
