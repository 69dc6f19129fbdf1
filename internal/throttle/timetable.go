package throttle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Timetable gives a limit for each time of day. The zero value is no limit at any time.
type Timetable struct {
	zone    *time.Location
	periods []period // in order; each lasts until the next begins, and the last over midnight
}

type period struct {
	minute int   // of the day
	rate   int64 // bytes a second; 0 is no limit
}

// Constant returns the timetable of a limit that never changes.
func Constant(bytesPerSecond int64) Timetable {
	return Timetable{time.UTC, []period{{rate: bytesPerSecond}}}
}

var errTimetable = errors.New("write a rate such as 50MB, or times of day with their rates and perhaps a zone, such as '08:00,10MB 19:00,off Europe/Berlin'")

// Parse reads one rate, or a timetable such as "08:00,10MB 19:00,off Europe/Berlin". The zone is UTC unless one is named.
// parseRate reads each rate but "off".
func Parse(text string, parseRate func(string) (int64, error)) (Timetable, error) {
	rateOf := func(word string) (int64, error) {
		if strings.EqualFold(strings.TrimSpace(word), "off") {
			return 0, nil
		}
		return parseRate(word)
	}
	if !strings.Contains(text, ":") {
		rate, err := rateOf(text)
		return Constant(rate), err
	}
	t, words := Timetable{zone: time.UTC}, strings.Fields(text)
	if last := len(words) - 1; last > 0 && !strings.Contains(words[last], ":") {
		zone, err := time.LoadLocation(words[last])
		if err != nil {
			return Timetable{}, fmt.Errorf("%w; %w", err, errTimetable)
		}
		t.zone, words = zone, words[:last]
	}
	for _, word := range words {
		clock, size, found := strings.Cut(word, ",")
		from, err := time.Parse("15:04", clock)
		if !found || err != nil {
			return Timetable{}, errTimetable
		}
		p := period{minute: minuteOf(from)}
		if p.rate, err = rateOf(size); err != nil {
			return Timetable{}, fmt.Errorf("at %s: %w", clock, err)
		} else if slices.ContainsFunc(t.periods, func(other period) bool { return other.minute == p.minute }) {
			return Timetable{}, fmt.Errorf("%s has two rates", clock)
		}
		t.periods = append(t.periods, p)
	}
	slices.SortFunc(t.periods, func(a, b period) int { return a.minute - b.minute })
	return t, nil
}

func minuteOf(t time.Time) int { return 60*t.Hour() + t.Minute() }

// At returns the limit at some time, in bytes a second, or 0 for none.
func (t Timetable) At(when time.Time) int64 {
	if len(t.periods) == 0 {
		return 0
	}
	minute, rate := minuteOf(when.In(t.zone)), t.periods[len(t.periods)-1].rate
	for _, p := range t.periods {
		if p.minute <= minute {
			rate = p.rate
		}
	}
	return rate
}
