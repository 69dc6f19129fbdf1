package background

import (
	"context"
	"iter"
	"time"
)

// On slow links, waking up costs more than the work does. So all periodic work
// falls on multiples of its period, counted from one moment, and shares its wake-ups.
var epoch = time.Now()

// UntilNext is how long it is until the next multiple of a period.
func UntilNext(period time.Duration) time.Duration {
	return period - (time.Since(epoch)%period+period)%period // a test's clock may be before the epoch
}

// Ticks yields at each multiple of a period, until ctx ends. Those that are missed are left out.
func Ticks(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		timer := time.NewTimer(UntilNext(period))
		defer timer.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case now := <-timer.C:
				timer.Reset(UntilNext(period))
				if !yield(now) {
					return
				}
			}
		}
	}
}
