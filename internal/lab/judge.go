package lab

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"mete/internal/quorum"
)

// An observation is all that the lab saw of a run.
type observation struct {
	seconds        float64
	chunks         int64
	requests       int64
	betweenZones   int64
	betweenRegions int64
	turnedAway     int64
	labCPU         time.Duration
	steps          []TakenStep
	peers          []PeerReport // without the figures that the judge derives
}

func (p *peer) report(began time.Time, reads int64) PeerReport {
	seen := p.witness.testify()
	r := PeerReport{
		Name: p.name, Region: p.region, Group: p.group.Name, Liar: p.group.lies(), Link: p.link,
		Disturbed: p.disturbed, Starts: p.starts, DiskLosses: seen.diskLosses,
		Rule: seen.rule, Exact: seen.exact, Reads: reads, Delivered: seen.deliveries,
		Received: p.host.Received(), Sent: p.host.Sent(), MemoryMiB: p.memoryMiB, DiskBytes: p.diskBytes, CPUSeconds: p.cpu.Seconds(),
	}
	if !seen.doneAt.IsZero() {
		r.Seconds = seen.doneAt.Sub(began).Seconds()
	}
	if !r.Liar { // nothing is promised of a liar
		r.Convicted, r.Breaches = seen.convicted, seen.breaches
	}
	return r
}

// judge works out a run's figures, and holds them against the promises and the scenario's limits.
func judge(sc *Scenario, seen observation) *Report {
	r := &Report{
		About: sc.About, Seed: sc.Seed, Bytes: sc.Vault.Bytes, Chunks: seen.chunks,
		Share:    float64(seen.chunks) / ((1 - sc.Declare.Beta) * float64(sc.members())),
		Requests: seen.requests, BetweenZones: seen.betweenZones,
		BetweenRegions: seen.betweenRegions, LabCPUSeconds: seen.labCPU.Seconds(), TurnedAway: seen.turnedAway,
		Steps: seen.steps, Peers: seen.peers, Misses: brokenPromises(seen.peers),
	}
	throttled := vaultFloor(sc, seen)
	cpu := r.LabCPUSeconds
	caught := map[string]bool{}
	var overFloor, lateness, shares, received []float64
	for i := range r.Peers {
		p := &r.Peers[i]
		cpu += p.CPUSeconds
		if p.Liar {
			r.Liars++
			r.FromLiars.add(p.Delivered)
			continue
		}
		// A peer that lost its disk may pay again: for its share, and for a copy.
		disks := float64(1 + p.DiskLosses)
		p.Shares = float64(p.Reads) / r.Share / disks
		p.Copies = float64(p.Received) / float64(r.Bytes) / disks
		r.Reads += p.Reads
		r.FromHonest.add(p.Delivered)
		r.Seconds, r.MemoryMiB = max(r.Seconds, p.Seconds), max(r.MemoryMiB, p.MemoryMiB)
		r.DiskBytes = max(r.DiskBytes, p.DiskBytes)
		for _, c := range p.Convicted {
			caught[c.Peer] = true
		}
		if p.Exact {
			r.Exact++
		}
		if p.Starts > 0 {
			r.Honest++
			shares, received = append(shares, p.Shares), append(received, p.Copies)
		}
		p.Floor = throttled
		if p.Link.Down > 0 {
			p.Floor = max(p.Floor, float64(r.Bytes)/(p.Link.Down*bytesPerMbit))
		}
		if !p.Disturbed && p.Seconds > 0 && p.Floor > 0 {
			overFloor = append(overFloor, p.Seconds/p.Floor)
			lateness = append(lateness, (p.Seconds-time.Duration(sc.Limits.Slack).Seconds())/p.Floor)
		}
	}
	for _, p := range r.Peers {
		if p.Liar && caught[p.Name] {
			r.Caught++
		}
	}
	r.OverFloor, r.Shares, r.Received = spreadOf(overFloor), spreadOf(shares), spreadOf(received)
	r.Busy = cpu / seen.seconds / float64(runtime.NumCPU())
	r.checkLimits(sc, spreadOf(lateness))
	r.Holds = len(r.Misses) == 0
	return r
}

// vaultFloor is the least time in which the throttle lets the fleet read what any protocol must.
func vaultFloor(sc *Scenario, seen observation) float64 {
	absent := 0
	for _, p := range seen.peers {
		if p.Starts == 0 && sc.Members == 0 { // or else only followers can be absent
			absent++
		}
	}
	if sc.Vault.Rate == 0 || absent == sc.Peers {
		return 0
	}
	alone := float64(seen.chunks) / sc.Vault.Rate
	if sc.Declare.direct() {
		return alone
	}
	liars := 0
	if d := sc.Declare; d.Faults == "byzantine" && sc.Vault.Publishes == "" && !slices.Contains(sc.Args, "--liars=0") {
		liars = int(cmp.Or(d.Liars, d.Beta) * float64(sc.members()))
	}
	return alone * quorum.Floor(sc.members(), liars, absent, sc.Declare.Risk) / float64(sc.members())
}

// brokenPromises gives a line for each promise that any peer broke.
func brokenPromises(peers []PeerReport) (misses []string) {
	count, example := map[Promise]int{}, map[Promise]string{}
	for _, p := range peers {
		for _, b := range p.Breaches {
			count[b.Promise]++
			example[b.Promise] = cmp.Or(example[b.Promise], p.Name+": "+b.Detail)
		}
	}
	for _, promise := range slices.Sorted(maps.Keys(count)) {
		misses = append(misses, fmt.Sprintf("%d broke the promise that %s, such as %s", count[promise], promise, example[promise]))
	}
	return misses
}

func (r *Report) checkLimits(sc *Scenario, lateness Spread) {
	miss := func(missed bool, format string, args ...any) {
		if missed {
			r.Misses = append(r.Misses, fmt.Sprintf(format, args...))
		}
	}
	atMost := func(what string, got, limit float64) {
		miss(limit > 0 && got > limit, "%s: %.2f, above the limit of %g", what, got, limit)
	}
	l := sc.Limits
	atMost("shares read, less the extra reads", r.Shares.Worst-l.ExtraReads/r.Share, l.Shares)
	atMost("copies read", float64(r.Reads)/float64(r.Chunks), l.CopiesRead)
	atMost("time over floor, less the slack", lateness.Worst, l.OverFloor)
	atMost("copies between regions", float64(r.BetweenRegions)/float64(r.Bytes), l.BetweenRegions)
	atMost("copies received", r.Received.Worst, l.Received)
	atMost("MiB of memory", r.MemoryMiB, l.MemoryMiB)
	atMost("copies on disk, less the extra", (float64(r.DiskBytes)-l.ExtraDiskMB*1e6)/float64(r.Bytes), l.DiskCopies)
	miss(r.Caught < l.Caught, "%d liars were caught, not %d", r.Caught, l.Caught)

	// A run that tested nothing must not pass for one that held.
	miss(r.Exact == 0, "no honest peer ended with an exact copy")
	miss(l.DiskCopies > 0 && r.DiskBytes == 0, "disks are limited, but none was weighed")
	miss(sc.Wiretap && r.FromHonest.Pieces == 0, "the wiretaps saw no piece from an honest peer")
	miss(len(r.Steps) < len(sc.Timeline), "only %d of the timeline's %d steps were taken", len(r.Steps), len(sc.Timeline))
	miss(l.OverFloor > 0 && lateness.Count == 0, "time is limited, but no undisturbed peer with a floor finished")
	miss(slices.ContainsFunc(r.Peers, func(p PeerReport) bool { return p.Exact && p.Received < r.Bytes }),
		"a peer has more than its link carried, so traffic went round the relay")
}

func spreadOf(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	at := func(fraction float64) float64 { return values[int(math.Ceil(fraction*float64(len(values))))-1] }
	return Spread{Count: len(values), Median: at(0.5), P99: at(0.99), Worst: at(1)}
}
