package sim

import (
	"fmt"
	"slices"
	"time"

	"mete/internal/job"
	"mete/internal/plan"
)

// floor is the least time that the night could take, given its lasting faults. The
// honest peers that stay must carry each other's copies, and share out the reading.
func (w *World) floor() time.Duration {
	size := float64(w.Job.Layout.Bytes())
	var staying, uplinks, seconds float64
	for _, h := range w.hosts {
		if !h.Liar && !h.gone {
			staying, uplinks = staying+1, uplinks+h.uplink
			if h.downlink > 0 {
				seconds = max(seconds, size/h.downlink)
			}
		}
	}
	readers := 1.0 // of each chunk
	switch w.Job.Rule {
	case job.Direct:
		readers = staying
	case job.Quorum:
		readers = min(float64(w.Job.QuorumTable().Quiet()), staying)
	}
	if staying > 0 {
		reading := readers * float64(w.Job.Layout.Chunks()) / staying / w.cfg.VaultRate
		seconds = max(seconds, reading, (staying-readers)*size/uplinks)
	}
	return time.Duration(seconds * float64(time.Second))
}

// OverFloor is the slowest honest peer's time, from when the last fault ended, over the floor.
func (r *Result) OverFloor() float64 {
	return max(r.Time-r.Calm, 0).Seconds() / max(r.Floor, time.Millisecond).Seconds()
}

// WorstShares is the most that an honest peer read, in shares.
func (r *Result) WorstShares() float64 {
	if worst := r.worst(func(o Outcome) int64 { return o.Reads }); worst > 0 {
		return worst / r.Job.Share()
	}
	return 0
}

// WorstRecorded is the most bytes that an honest peer recorded beside its data.
func (r *Result) WorstRecorded() float64 {
	return r.worst(func(o Outcome) int64 { return o.Recorded })
}

func (r *Result) worst(of func(Outcome) int64) (worst float64) {
	for _, o := range r.Peers {
		if !o.Liar {
			worst = max(worst, float64(of(o)))
		}
	}
	return worst
}

// sum adds a figure up over the honest peers, in units of so much.
func (r *Result) sum(of func(Outcome) int64, unit int64) (sum float64) {
	for _, o := range r.Peers {
		if !o.Liar {
			sum += float64(of(o))
		}
	}
	return sum / float64(max(unit, 1))
}

// zoneCopies is what crossed between zones, those of different regions included.
func (r *Result) zoneCopies() float64 {
	return r.sum(func(o Outcome) int64 { return o.FarBytes + o.ZoneBytes }, r.Job.Layout.Bytes())
}

// leavingRacks is the part of all traffic that left its rack, or its zone if that has no racks.
func (r *Result) leavingRacks() float64 {
	all := r.sum(func(o Outcome) int64 { return o.PieceBytes + o.ControlBytes }, 1)
	return r.sum(func(o Outcome) int64 { return o.FarBytes + o.ZoneBytes + o.RackBytes }, int64(all))
}

type figure struct {
	name string
	of   func(*Result) float64
}

// figures are what a heuristic is judged by.
var figures = []figure{
	{"time over floor", (*Result).OverFloor},
	{"worst reads, shares", (*Result).WorstShares},
	{"of the plan's ceiling", func(r *Result) float64 {
		return r.worst(func(o Outcome) int64 { return o.Reads }) / float64(max(plan.Ceiling(r.Job), 1))
	}},
	{"all reads, copies", func(r *Result) float64 {
		return r.sum(func(o Outcome) int64 { return o.Reads }, r.Job.Layout.Chunks())
	}},
	{"between regions, copies", func(r *Result) float64 {
		return r.sum(func(o Outcome) int64 { return o.FarBytes }, r.Job.Layout.Bytes())
	}},
	{"between zones, copies", (*Result).zoneCopies},
	{"leaving a rack, percent", func(r *Result) float64 { return 100 * r.leavingRacks() }},
	{"worst control, kB", func(r *Result) float64 { return r.worst(func(o Outcome) int64 { return o.ControlBytes }) / 1e3 }},
	{"visits, by all", func(r *Result) (n float64) {
		for _, o := range r.Peers {
			n += float64(o.Visits)
		}
		return n
	}},
	{"worst recorded, kB", func(r *Result) float64 { return r.WorstRecorded() / 1e3 }},
}

// Summary gives each figure's median and range over some nights, a line each.
// Nights that broke a promise ended early, and are left out.
func Summary(nights []*Result) (text string) {
	kept := slices.DeleteFunc(slices.Clone(nights), func(r *Result) bool { return r.Err != nil })
	all := figures
	if len(kept) > 0 && len(kept[0].Peers) > kept[0].Job.Peers {
		all = slices.Concat(figures, followerFigures)
	}
	for _, f := range all {
		var values []float64
		for _, r := range kept {
			values = append(values, f.of(r))
		}
		if slices.Sort(values); len(values) > 0 {
			text += fmt.Sprintf("%-24s %9.2f  (%.2f to %.2f)\n", f.name, values[len(values)/2], values[0], values[len(values)-1])
		}
	}
	return text
}

// Copies is what the honest peers read between them, in copies of the dataset.
func (r *Result) Copies() float64 {
	return r.sum(func(o Outcome) int64 { return o.Reads }, r.Job.Layout.Chunks())
}

// Excuses returns those that the night needed, once each.
func (r *Result) Excuses() (used []Excuse) {
	for _, o := range r.Peers {
		if r.Err == nil && o.Excuse != "" && !slices.Contains(used, o.Excuse) {
			used = append(used, o.Excuse)
		}
	}
	return used
}
