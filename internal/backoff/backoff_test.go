package backoff

import (
	"context"
	"maps"
	"testing"
	"time"
)

func TestAWaitDoublesUpToItsLimitAndNeverOverflows(t *testing.T) {
	for times, want := range map[int]time.Duration{0: 3, 1: 6, 5: 96, 6: 100, 63: 100, 1000: 100} {
		if got := Doubled(3, 100, times); got != want {
			t.Errorf("doubled %d times: %d, want %d", times, got, want)
		}
	}
}

func TestJitterCoversTheUpperHalf(t *testing.T) {
	seen := map[time.Duration]bool{}
	for range 1000 {
		seen[Jitter(4)] = true
	}
	if !maps.Equal(seen, map[time.Duration]bool{2: true, 3: true, 4: true}) || Jitter(0) != 0 {
		t.Error(seen)
	}
}

func TestSleepEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Sleep(ctx, time.Hour); err != context.Canceled {
		t.Error(err)
	}
}
