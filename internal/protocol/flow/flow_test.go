package flow

import (
	"slices"
	"testing"
	"time"

	"mete/internal/protocol/step"
)

const rate = 12e6 // bytes a second

// play has a controller receive at rate and send at a tenth of it, over eight links that are alike.
func play(c *Controller, p Path, d time.Duration) {
	p.Dialed, p.RoundTrip, p.Echo = true, time.Millisecond, p.In+p.Out+time.Millisecond
	paths := slices.Repeat([]Path{p}, usualLinks)
	for range d / step.TickEvery {
		c.SetTime(c.now + step.TickEvery)
		c.In.Pending += int(rate * step.TickEvery.Seconds())
		c.Down.Passed(int(rate * step.TickEvery.Seconds()))
		c.Up.Passed(int(rate / 10 * step.TickEvery.Seconds()))
		c.WatchDownlink(step.TickEvery, paths)
		c.Measure(step.TickEvery)
		c.Steer(step.TickEvery, paths, Need{Fetching: true})
	}
}

func TestWindowsDoNotGrowWithThePieces(t *testing.T) {
	for _, size := range []int{10_000, 640_000, 8 << 20} {
		c := New(size, false)
		play(c, Path{}, 10*time.Second)
		all := usualLinks * c.Window(Path{Rate: rate / usualLinks, RoundTrip: time.Millisecond}, 1, usualLinks)
		if seconds := float64(all) / rate; seconds < 0.02 || seconds > 0.06 {
			t.Errorf("with pieces of %d bytes, the windows add up to %.3f s", size, seconds)
		}
	}
}

func TestAQueueOnTheWayInNarrowsTheWindowsUntilItEnds(t *testing.T) {
	c := New(1000, false)
	play(c, Path{}, 10*time.Second)
	wide := c.Window(Path{}, 1, usualLinks)
	play(c, Path{In: 3 * time.Second}, 3*time.Second)
	if w := c.Window(Path{}, 1, usualLinks); w > wide/4 || !c.Crowded() || c.Pace().Rate > 0 {
		t.Errorf("the window went from %d to %d, and the uplink's limit is %.0f", wide, w, c.Pace().Rate)
	}
	play(c, Path{}, 5*time.Second)
	if w := c.Window(Path{}, 1, usualLinks); w < wide {
		t.Errorf("the window came back to %d, of %d", w, wide)
	}
}

func TestOnlyAQueueOnTheWayOutLimitsTheUplinkAndNotForEver(t *testing.T) {
	var c *Controller
	for _, told := range []time.Duration{600 * time.Millisecond, 0} { // of the neighbour's own queue
		c = New(1000, false)
		play(c, Path{Out: 600 * time.Millisecond, In: 600 * time.Millisecond, TheirQueue: told}, 10*time.Second)
		if c.Pace().Rate > 0 {
			t.Fatal("equal queues both ways were put down to the uplink")
		}
	}
	play(c, Path{Out: 600 * time.Millisecond}, time.Second)
	if c.Pace().Rate == 0 || c.Pace().Rate > c.Up.Rate/2 || !c.Pace().Strict || !c.Narrow() {
		t.Fatalf("the limit is %.0f, where %.0f filled the queue", c.Pace().Rate, c.Up.Rate)
	}
	play(c, Path{}, memory)
	if c.Pace().Rate > 0 {
		t.Errorf("a limit of %.0f outlasted its cause", c.Pace().Rate)
	}
}

func TestABriefQueueDoesNotMarkADownlinkFullWhileTheUplinkCarriesMore(t *testing.T) {
	c := New(1000, false)
	if play(c, Path{In: 50 * time.Millisecond}, time.Second); !c.Full() {
		t.Fatal("a queue at the best rate went unnoticed")
	}
	for range 4 { // bursts, which are too short to fill it
		c.Up.Passed(2 * rate)
		play(c, Path{}, 4*step.TickEvery)
		play(c, Path{In: 50 * time.Millisecond}, step.TickEvery)
	}
	if c.Full() {
		t.Error("it still counts as full")
	}
}

// In an even fleet every uplink is needed in full, so a queue on one is no sign that it is narrow.
func TestAFullUplinkIsNarrowOnlyIfADownlinkIsFaster(t *testing.T) {
	paths := slices.Repeat([]Path{{Dialed: true, RoundTrip: time.Millisecond, Out: 600 * time.Millisecond}}, usualLinks)
	for top, narrow := range map[float64]bool{rate: false, 2 * rate: true} {
		c := New(1000, false)
		for range 20 {
			c.SetTime(c.now + step.TickEvery)
			c.Down.Passed(rate / 10)
			c.Up.Passed(rate / 10)
			c.Steer(step.TickEvery, paths, Need{Top: top, Fetching: true})
		}
		if c.Narrow() != narrow {
			t.Errorf("beside a downlink of %.0f, an uplink of %.0f is narrow: %v", top, rate, c.Narrow())
		}
	}
}

func TestThePaceOfRecipesEndsWithThem(t *testing.T) {
	c := New(1000, false)
	c.In.Pending, c.Spared.Pending = 100*rate, 99*rate
	if c.Measure(time.Second); c.Peak < 99*rate {
		t.Errorf("with recipes the pace is %.0f", c.Peak)
	}
	if play(c, Path{}, 8*time.Second); c.Peak > 1.2*rate {
		t.Errorf("without them it is %.0f, on a link of %.0f", c.Peak, rate)
	}
}

func TestALiarThatSpeaksFirstCannotLimitTheUplink(t *testing.T) {
	c := New(1000, true)
	play(c, Path{}, time.Second)
	liar, notYetHeard := Path{Dialed: true, RoundTrip: time.Second, Out: 2 * time.Second}, Path{Dialed: true}
	hear := func(paths ...Path) {
		for range 5 {
			c.Steer(step.TickEvery, paths, Need{Fetching: true})
		}
	}
	if hear(liar, liar, notYetHeard); c.Pace().Rate > 0 {
		t.Errorf("one neighbour's word has set a limit of %.0f", c.Pace().Rate)
	}
	if hear(liar, liar); c.Pace().Rate == 0 {
		t.Error("the word of all has set none")
	}
}
