package pipeline

import (
	"testing"
	"time"
)

// A modelVault gives its rates in pieces a second.
type modelVault struct {
	latency               time.Duration
	perRequest, perReader float64
}

// play runs rounds of requests that begin together. It returns the mean rate of the later half, the mean window, and the pieces for each request.
func (m modelVault) play(p *pacer, rounds int) (rate, window, length float64) {
	var got, asked int
	var spent time.Duration
	for round := range rounds {
		requests, pieces := p.shape(true)
		took := m.latency + time.Duration(float64(pieces)/min(m.perRequest, m.perReader/float64(requests))*float64(time.Second))
		s := sample{pieces: pieces, window: p.window, beside: float64(requests), wait: m.latency, took: took}
		for range requests {
			p.observe(s)
		}
		if round >= rounds/2 {
			got, asked, spent = got+requests*pieces, asked+requests, spent+took
		}
	}
	return float64(got) / spent.Seconds(), float64(got) / float64(rounds/2), float64(got) / float64(asked)
}

func TestThePacerFillsWhatAVaultAllowsAndAsksForNoMore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		modelVault
		leastRate, mostWindow, leastLength float64
	}{
		"S3, to a fast link":   {modelVault{30 * time.Millisecond, 90, 3000}, 2200, maxWindow, 16},
		"S3, to a slow link":   {modelVault{100 * time.Millisecond, 90, 120}, 100, 120, 4},
		"a throttle":           {modelVault{10 * time.Millisecond, 1000, 2}, 1.9, 2.2, 1},
		"slow connections":     {modelVault{10 * time.Millisecond, 0.5, 8}, 7.5, 18, 1},
		"seconds of latency":   {modelVault{3 * time.Second, 90, 3000}, 100, maxWindow, 8},
		"a server in the rack": {modelVault{time.Millisecond / 4, 600, 1200}, 1150, 130, 6},
	} {
		p := newPacer(1<<20, 2, maxWindow)
		if rate, window, length := c.play(&p, 100); rate < c.leastRate || window > c.mostWindow || length < c.leastLength {
			t.Errorf("%s: %.1f pieces a second, %.1f at once, and %.1f in a request", name, rate, window, length)
		}
	}
}

func TestThePacerBacksOffWhenAThrottleBegins(t *testing.T) {
	t.Parallel()
	p := newPacer(1<<20, 2, maxWindow)
	modelVault{30 * time.Millisecond, 90, 3000}.play(&p, 20)
	if _, window, _ := (modelVault{30 * time.Millisecond, 90, 2}).play(&p, 20); window > 3 {
		t.Errorf("it still asks for %.1f pieces at once", window)
	}
}

// Each request has a whole piece in memory, and so has its saved part.
func TestReadsAreBoundedInBytes(t *testing.T) {
	t.Parallel()
	p := newPacer(8<<20, 2, maxWindow)
	modelVault{10 * time.Second, 1000, 1e6}.play(&p, 100)
	if requests, _ := p.shape(true); requests*8<<20 > maxReadingBytes {
		t.Errorf("a slow vault gets %d reads of 8 MiB at once", requests)
	}
}

// While a throttle sets the rate, probes fail and become rare. Neighbours may then fill the link, and leave each request little.
func TestAQuorumsReaderKeepsItsPaceWhenItsLinkFills(t *testing.T) {
	t.Parallel()
	p := newPacer(6000, 2, maxWindow)
	p.leastPieces = 6
	modelVault{time.Millisecond, 1000, 10}.play(&p, 130)
	if rate, _, _ := (modelVault{time.Millisecond, 1.5, 10}).play(&p, 40); rate < 8 {
		t.Errorf("it reads %.1f pieces a second, where the vault allows 10", rate)
	}
}
