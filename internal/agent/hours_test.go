package agent

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestWhenHoursOpen(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ hours, now, want string }{
		{"", "2027-01-08T12:00:30Z", "2027-01-08T12:00:30Z"},
		{"22:00-06:00", "2027-01-08T12:00:30Z", "2027-01-08T22:00:00Z"},
		{"22:00-06:00", "2027-01-08T05:59:59Z", "2027-01-08T05:59:59Z"},
		{"22:00-06:00", "2027-01-08T06:00:00Z", "2027-01-08T22:00:00Z"},
		{"1:00-2:00, 13:00-24:00", "2027-01-08T02:00:00Z", "2027-01-08T13:00:00Z"},
		{"00:00-24:00", "2027-01-08T02:00:00Z", "2027-01-08T02:00:00Z"},
		{"01:00-02:00 Asia/Tokyo", "2027-01-08T01:30:00Z", "2027-01-08T16:00:00Z"},
		{"02:30-04:00 Europe/Berlin", "2027-03-28T00:00:00Z", "2027-03-28T01:00:00Z"}, // the clock jumps from 02:00 to 03:00
	} {
		var h Hours
		if err := h.Set(c.hours); err != nil {
			t.Fatal(c.hours, err)
		}
		now, _ := time.Parse(time.RFC3339, c.now)
		if got := h.next(now).UTC().Format(time.RFC3339); got != c.want {
			t.Errorf("%q at %s opens at %s, want %s", c.hours, c.now, got, c.want)
		}
	}
	for _, bad := range []string{"22:00", "22-06", "25:00-01:00", "night", "01:00-02:00 Mars/Olympus", "UTC", ","} {
		if new(Hours).Set(bad) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
