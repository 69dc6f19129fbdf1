package swarm

import (
	"cmp"
	"time"
)

// A member works out when its reads will have left it, and at what price it reads for others. delegate.go acts on both.

// reading is how this member's own reads go.
type reading struct {
	arrived     int     // bytes since the last tick
	bytes, time float64 // that have come, and the seconds spent waiting for them, with a fading memory
	rate        float64 // bytes a second that the vault and the disk allow, or 0
	behind      bool    // at their present rate, its reads would end after the horizon
	behindFor   time.Duration
	late        time.Duration // for how long it has been late
	out         int64         // bytes that it has read and passed on
	stuck       time.Duration // since that last rose, while more were to come
	favours     []favour
}

// measureReads is called at each tick.
func (s *Swarm) measureReads(elapsed time.Duration) {
	r, down := &s.reading, &s.flow.Down
	if r.behind = false; s.advice.Awaiting() {
		keep := 1 - min(elapsed.Seconds()/max(0.7, seconds(float64(4*s.job.ChunkSize), down.Best).Seconds()), 1)
		r.bytes, r.time = r.bytes*keep+float64(r.arrived), r.time*keep+elapsed.Seconds()
		if rate := max(r.bytes/r.time, 1); r.time > 0.3 {
			// Reads that share a full downlink with pulls could go faster, and will once the pulls give way.
			shared := down.Rate > 0.8*down.Best && down.Rate > 1.25*rate && s.flow.MostPulls() != 0 && r.behindFor < 2*settleIn
			if !shared || r.rate > 0 && rate > r.rate {
				r.rate = rate
			}
			r.behind = seconds(float64(s.advice.Unread()*s.job.Layout.PieceSize()), rate) > s.horizon()
		}
	}
	if r.behindFor += elapsed; !r.behind {
		r.behindFor = 0
	}
	r.arrived = 0
	s.advice.Hold(s.backlogged())
}

// wantsRoom reports whether pulls should leave the downlink to the reads. If these have had it for a while and still use
// little of it, then the way to the vault is what holds them back.
func (r *reading) wantsRoom(downlink float64) bool {
	return r.behind && (r.behindFor < 2*settleIn || 8*r.rate > downlink)
}

// outRate is the bytes a second at which this member can get reads out, or 0 if that is not known yet.
func (s *Swarm) outRate() float64 {
	return min(cmp.Or(s.reading.rate, s.sendRate()), cmp.Or(s.sendRate(), s.reading.rate))
}

// due is how long this member would need to get its reads out, if it had so many more.
func (s *Swarm) due(more int) time.Duration {
	size := float64(s.job.Layout.PieceSize())
	if s.outRate() == 0 {
		return 0
	}
	reads := seconds(float64(s.advice.Unread()+more)*size, s.outRate())
	return max(reads, s.timeToSend()+seconds(float64(more)*size, cmp.Or(s.sendRate(), s.outRate())))
}

// price is the time that this member says its reads are due. It rises as its credit runs out, so the last goes to those who are latest.
func (s *Swarm) price() time.Duration { return s.priceWith(1) }

func (s *Swarm) priceWith(more int) time.Duration {
	if used := s.advice.Obliged(); used < 1 && !s.view.Complete() {
		return min(max(s.due(more)*5/4, time.Duration(float64(s.horizon())*(0.85+used*used))), time.Hour)
	}
	return time.Hour
}
