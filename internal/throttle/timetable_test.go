package throttle

import (
	"strconv"
	"testing"
	"time"

	"mete/internal/faketime"
)

func parse(text string) (Timetable, error) {
	return Parse(text, func(word string) (int64, error) { return strconv.ParseInt(word, 10, 64) })
}

func TestTimetables(t *testing.T) {
	const refused = -1
	for text, want := range map[string][4]int64{ // at 00:00, 08:00, 18:59 and 19:00 UTC, in January
		"5":                          {5, 5, 5, 5},
		"off":                        {},
		"08:00,5 19:00,off":          {0, 5, 5, 0},
		" 19:00,7\t8:00,5 ":          {7, 5, 5, 7},
		"12:00,5":                    {5, 5, 5, 5},
		"09:00,5 17:00,7 Asia/Tokyo": {5, 7, 7, 7},
		"08:00":                      {refused},
		"08:00,":                     {refused},
		"08:00,5 08:00,7":            {refused},
		"25:00,5":                    {refused},
		"08:00,5,19:00,off":          {refused},
		"08:00,5 19:00, off":         {refused},
		"08:00,5 Mars/Olympus":       {refused},
		"Mon-08:00,5":                {refused},
		"":                           {refused},
	} {
		table, err := parse(text)
		got := [4]int64{refused}
		for n, minute := range []int{0, 8 * 60, 19*60 - 1, 19 * 60} {
			if err == nil {
				got[n] = table.At(time.Date(2027, 1, 5, 0, minute, 0, 0, time.UTC))
			}
		}
		if got != want {
			t.Errorf("%q gives %v, not %v (%v)", text, got, want, err)
		}
	}
}

func TestAThrottleFollowsItsTimetableInMidTransfer(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Now().UTC().Truncate(24 * time.Hour).Add(24 * time.Hour)))
		table, err := parse("00:00,10000 00:01,100000 00:02,off")
		if err != nil {
			t.Fatal(err)
		}
		limit, began := New(table), time.Now()
		for _, c := range []struct{ bytes, seconds int }{{300_000, 30}, {3_300_000, 90}, {1e9, 120}} {
			if err := limit.Wait(t.Context(), c.bytes, false); err != nil || (time.Since(began)-time.Duration(c.seconds)*time.Second).Abs() > time.Second {
				t.Errorf("%d more bytes had passed after %v, not %d s (%v)", c.bytes, time.Since(began), c.seconds, err)
			}
		}
	})
}
