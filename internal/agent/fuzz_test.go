package agent

import (
	"testing"
	"time"
)

func FuzzHours(f *testing.F) {
	f.Add("22:00-24:00,02:10-02:20 Europe/Berlin", uint32(1711846800))
	f.Fuzz(func(t *testing.T, text string, second uint32) {
		var h Hours
		if now := time.Unix(int64(second), 0); h.Set(text) == nil && h.next(now).Sub(now) > 72*time.Hour {
			t.Fatalf("from %v, %q first opens at %v", now, text, h.next(now))
		}
	})
}
