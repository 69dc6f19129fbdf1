package protocol

import "time"

// uplink measures what the fast path serves, so that visitors can be kept to a part of that.
type uplink struct {
	since      time.Duration
	sent       int     // bytes, since then
	rate, peak float64 // bytes a second
}

// tick reports whether a new half-second has begun.
func (u *uplink) tick(now time.Duration) bool {
	elapsed := now - u.since
	if elapsed < 450*time.Millisecond {
		return false
	}
	u.rate += (float64(u.sent)/elapsed.Seconds() - u.rate) / 2
	u.peak, u.since, u.sent = max(u.peak, u.rate), now, 0
	return true
}

// inUse is the rate of which visitors get a part, or 0 if the fast path has next to nothing to serve.
// The peak counts bursts, so it is a quarter of the peak while the swarm is busy, and rises to all of it as the swarm slackens.
func (u *uplink) inUse() float64 {
	if u.rate < u.peak/64 {
		return 0
	}
	return max(u.peak/4, u.peak-2*u.rate)
}
