package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Hours are the times of day at which an agent may begin on new data. The zero value is always open.
// It is a flag.Value, written as "22:00-06:00,12:00-13:00 Europe/Berlin". The zone is UTC unless one
// is named, because all the agents of a fleet must begin together, wherever they are.
type Hours struct {
	text    string
	zone    *time.Location
	windows []window
}

// A window runs from one minute of the day up to another, over midnight if need be.
type window struct{ from, to int }

var errHours = errors.New("want times of day and perhaps a zone, such as 22:00-06:00 or '01:00-03:00,13:00-14:00 Asia/Tokyo'")

func (h *Hours) String() string { return h.text }

func (h *Hours) Type() string { return "hours" }

func (h *Hours) Set(text string) error {
	parsed := Hours{text: text, zone: time.UTC}
	words := strings.Fields(strings.ReplaceAll(text, ",", " "))
	if last := len(words) - 1; last > 0 && !strings.Contains(words[last], ":") {
		zone, err := time.LoadLocation(words[last])
		if err != nil {
			return err
		}
		parsed.zone, words = zone, words[:last]
	}
	for _, word := range words {
		first, second, _ := strings.Cut(strings.Replace(word, "-24:00", "-00:00", 1), "-")
		from, err1 := time.Parse("15:04", first)
		to, err2 := time.Parse("15:04", second)
		if err1 != nil || err2 != nil {
			return errHours
		}
		parsed.windows = append(parsed.windows, window{minuteOf(from), minuteOf(to)})
	}
	if len(words) == 0 && text != "" {
		return errHours
	}
	*h = parsed
	return nil
}

func minuteOf(t time.Time) int { return 60*t.Hour() + t.Minute() }

// has is true all day for a window that ends where it starts.
func (w window) has(minute int) bool {
	if w.from < w.to {
		return w.from <= minute && minute < w.to
	}
	return w.from <= minute || minute < w.to
}

func (h *Hours) open(t time.Time) bool {
	return len(h.windows) == 0 || slices.ContainsFunc(h.windows, func(w window) bool { return w.has(minuteOf(t.In(h.zone))) })
}

// next returns the first time from t on at which the hours are open.
// It walks the clock, which is right on the days when that is put forward or back.
func (h *Hours) next(t time.Time) time.Time {
	for !h.open(t) {
		t = t.Truncate(time.Minute).Add(time.Minute)
	}
	return t
}

// lateJoining is how long after the hours close an agent still joins a sync that its fleet has begun.
// Agents do not start in the same instant, and those that came before the close may be too few to finish.
const lateJoining = 10 * time.Minute

// hasData reports whether the data of an observation is on the disk already, in whole or in part.
func (a *agent) hasData(s *observation) bool {
	return s.sameVault(a.syncing) || a.versions.keeps(s.named.Release) || a.versions.latestHas(s.listing.Files)
}

// awaitHours puts off new data until the hours open, unless the operator has ordered a sync, and says so.
// Data that is on the disk, in whole or in part, is served or resumed at any hour.
func (a *agent) awaitHours(ctx context.Context, s *observation) error {
	now := time.Now()
	if a.ordered || a.Hours.open(now) || a.hasData(s) {
		return nil
	}
	if a.Hours.next(now.Add(-lateJoining)).Before(now) && a.fleetIsSyncing(ctx, s, now.Add(4*askTimeout)) {
		return nil
	}
	a.lookAt(a.Hours.next(now))
	return fmt.Errorf("there is a new version, which waits for --hours %s", &a.Hours)
}
