package background

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestTicksThatBeginApartFallTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		often := make(chan time.Time, 100)
		go func() {
			for now := range Ticks(ctx, 100*time.Millisecond) {
				often <- now
			}
		}()
		time.Sleep(37 * time.Millisecond)
		seen, count := map[time.Time]bool{}, 0
		for now := range Ticks(ctx, 500*time.Millisecond) {
			for synctest.Wait(); len(often) > 0; {
				seen[<-often] = true
			}
			if count++; !seen[now] {
				t.Errorf("the tick at %v woke up alone", now)
			}
		}
		if count < 5 || count > 6 {
			t.Errorf("%d ticks in three seconds", count)
		}
	})
}
