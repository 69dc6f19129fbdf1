package pipeline

import (
	"math"
	"time"
)

// Tuning of vault reads; journal/vault-speed.md has the measurements.
const (
	// maxReadingBytes bounds the buffers of the requests that are out, each of which fills one piece at a time.
	maxReadingBytes = 48 << 20
	maxRequests     = 256
	// maxRangeBytes is the longest range. Past that, latency and the price of a request hardly matter.
	maxRangeBytes = 16 << 20
	// Requests grow in number up to ampleRequests, then in length, and then in number again.
	ampleRequests = 16
	// maxWindow bounds the core's list of reads, which it searches.
	maxWindow = 768

	// The horizon is how much reading is asked for ahead: so many of the vault's latencies, within these bounds.
	// It keeps a throttled vault from holding many pieces back from the fleet, and bounds what a kill can waste.
	horizonLatencies = 8
	minHorizon       = 100 * time.Millisecond
	maxHorizon       = 750 * time.Millisecond // beyond the latency itself

	// growth is how many pieces the window gains at most for each that is read, since a throttle lets a first burst through.
	growth = 3
	// worthwhile is how much the rate must rise for twice as many requests to be kept.
	worthwhile = 1.4
	// The number of rounds between two probes starts here, and doubles after each that fails.
	firstProbeRest = 16
)

// A pacer chooses the window, which is how many pieces to ask the vault for at once, and cuts it into requests.
//
// The window is what the vault delivers within the horizon. So it grows for as long as the rate rises with it, and shrinks with the rate.
// If one piece takes longer than the horizon, the cause may be a throttle or a slow connection. Only a probe can tell which.
type pacer struct {
	mostRequests, longestRange, mostPieces int // the last two in pieces
	leastPieces                            int // see leastAhead

	window  int
	rate    float64       // pieces a second
	latency time.Duration // the shortest wait for a first chunk
	probe   probe
}

// A probe finds the least window that is worth having, by doubling it now and then.
type probe struct {
	least    int     // the largest window that has raised the rate
	reached  float64 // to this
	trying   int     // the window on trial, or 0
	before   float64 // the rate without it
	samples  int     // requests that have ended since the last trial, or that this one has begun and ended
	sum      float64 // of their rates, during a trial
	failures int     // trials in a row
}

// newPacer returns a pacer whose window starts at first, and stays within mostPieces.
func newPacer(pieceSize, first, mostPieces int) pacer {
	p := pacer{mostRequests: min(max(maxReadingBytes/pieceSize, 2), maxRequests), longestRange: max(maxRangeBytes/pieceSize, 1)}
	p.mostPieces = max(min(mostPieces, p.mostRequests*p.longestRange, maxWindow), 2)
	p.window = min(first, p.mostPieces)
	return p
}

// A sample is the outcome of one request, or of all those for a pack.
type sample struct {
	pieces     int
	window     int     // when it began
	beside     float64 // how many times its own pieces were out on average
	wait, took time.Duration
}

func (p *pacer) observe(s sample) {
	rate := float64(s.pieces) * s.beside / max(s.took, time.Microsecond).Seconds()
	if p.rate == 0 {
		p.latency = s.wait
	}
	p.latency = min(p.latency, s.wait)
	p.rate = max(rate, p.rate+(rate-p.rate)/4)
	horizon := min(max(horizonLatencies*p.latency, minHorizon), p.latency+maxHorizon)
	enough := 1 + int(math.Ceil(min(p.rate*horizon.Seconds(), maxWindow)))
	if s.took > horizon || p.probe.trying > 0 {
		p.probe.observe(s, rate, p.window, p.mostRequests)
	}
	p.window = min(max(enough, p.leastPieces, p.probe.least, p.probe.trying), p.window+growth*s.pieces, p.mostPieces)
}

func (p *probe) observe(s sample, rate float64, window, most int) {
	if p.trying == 0 {
		p.samples++
		p.before += (rate - p.before) / float64(min(p.samples, window))
		rounds := 1
		if p.failures > 0 {
			rounds = firstProbeRest << min(p.failures-1, 10)
		}
		if p.samples >= rounds*window && window < most {
			p.trying, p.samples, p.sum = min(2*window, most), 0, 0
		}
		return
	}
	if s.window < min(p.trying, window) {
		return
	}
	if p.samples, p.sum = p.samples+1, p.sum+rate; 2*p.samples < p.trying {
		return
	}
	p.failures++
	if mean := p.sum / float64(p.samples); mean >= worthwhile*p.before {
		p.least, p.reached, p.failures = p.trying, mean, 0
	} else if worthwhile*p.before < p.reached { // a throttle has begun since
		p.least, p.reached = p.least/2, p.reached/2
	}
	p.trying, p.samples = 0, 0
}

// shape cuts the window into a number of requests, and the pieces in each. Ranges are of one piece unless long is set.
func (p *pacer) shape(long bool) (requests, pieces int) {
	if pieces = 1; long {
		pieces = min(max(p.window/ampleRequests, 1), p.longestRange)
	}
	return min(p.window/pieces, p.mostRequests), pieces
}
