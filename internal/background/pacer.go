package background

import (
	"context"
	"sync"
	"time"
)

const (
	// restFactor is how many times as long as it has used the disk idle work then rests. That leaves other programs nine tenths of the disk's time.
	restFactor = 9
	// longestRest keeps a step that was suspended, or that waited for an absent disk, from holding up all idle work.
	longestRest = time.Minute
)

// A Pacer holds all idle work that shares it to a small part of the disk's time. It needs no figure for the disk's speed:
// a step takes longer on a slow or busy disk, and so the rest after it is longer too. The zero value is ready for use.
type Pacer struct {
	mu   sync.Mutex
	free time.Time // when the rests for all steps so far will be over
}

// Rest follows a step that used the disk for some time. It returns when the next step may begin, or with an error when ctx ends.
func (p *Pacer) Rest(ctx context.Context, worked time.Duration) error {
	p.mu.Lock()
	wait := min(max(time.Until(p.free)+worked, 0)+restFactor*worked, longestRest)
	p.free = time.Now().Add(wait)
	p.mu.Unlock()
	timer := time.NewTimer(wait)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err()
}
