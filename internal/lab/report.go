package lab

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// A Report is the verdict on a run. Its figures are of honest peers only.
type Report struct {
	About  string   `json:"about"`
	Seed   uint64   `json:"seed"`
	Holds  bool     `json:"holds"`
	Misses []string `json:"misses"` // broken promises, then passed limits

	Bytes  int64   `json:"bytes"`
	Chunks int64   `json:"chunks"`
	Share  float64 `json:"share"` // n/((1-β)k) chunks

	Honest int `json:"honest"` // that were ever started
	Exact  int `json:"exact"`  // of them, said done and had the right hash
	Liars  int `json:"liars"`
	Caught int `json:"caught"` // of them, convicted by an honest peer

	FromHonest Deliveries `json:"from_honest,omitzero"` // these two need a wiretap
	FromLiars  Deliveries `json:"from_liars,omitzero"`

	Seconds        float64 `json:"seconds"`    // until the last done
	OverFloor      Spread  `json:"over_floor"` // undisturbed peers only
	Reads          int64   `json:"reads"`
	Shares         Spread  `json:"shares"`
	Passes         *Passes `json:"passes,omitempty"`
	Requests       int64   `json:"requests"`              // to the vault, listings included
	BetweenZones   int64   `json:"bytes_between_zones"`   // within regions
	BetweenRegions int64   `json:"bytes_between_regions"` // liars' included
	Received       Spread  `json:"copies_received"`       // the vault's bytes included
	MemoryMiB      float64 `json:"memory_mib"`            // the highest peak; measured only on Linux
	DiskBytes      int64   `json:"disk_bytes,omitzero"`   // likewise; looked at once a second, if there is a limit

	Busy          float64 `json:"busy"` // the part of the machine's processors that the peers and the lab used
	LabCPUSeconds float64 `json:"lab_cpu_seconds"`
	TurnedAway    int64   `json:"dials_turned_away"` // because the lab was short of open files

	Steps []TakenStep  `json:"steps"`
	Peers []PeerReport `json:"peers"`
}

// Passes is what the adversary has cost under the checksum rule.
type Passes struct {
	LongestRun int     `json:"longest_run"` // of liars at the head of a lane
	Bound      float64 `json:"bound"`       // on Shares, for that run
	Shares     float64 `json:"shares"`      // the worst peer's, spot checks aside
	SpotChecks int64   `json:"spot_checks"` // the most that a peer made
}

// A Spread sums up one figure over Count peers.
type Spread struct {
	Count  int     `json:"count"`
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
	Worst  float64 `json:"worst"`
}

func (s Spread) String() string {
	if s.Count == 0 {
		return "none to measure"
	}
	return fmt.Sprintf("median %.2f, p99 %.2f, worst %.2f", s.Median, s.P99, s.Worst)
}

// A PeerReport is one peer's figures, over all its restarts.
type PeerReport struct {
	Name       string `json:"name"`
	Region     int    `json:"region"`
	Group      string `json:"group"`
	Liar       bool   `json:"liar"`
	Link       Link   `json:"link"`
	Disturbed  bool   `json:"disturbed"` // absent, or named by a step
	Starts     int    `json:"starts"`
	DiskLosses int    `json:"disk_losses"`
	Rule       string `json:"rule"` // as the peer says

	Exact   bool    `json:"exact"`
	Seconds float64 `json:"seconds"` // from the start of the run to its last process's done; zero if none
	Floor   float64 `json:"floor_seconds"`

	Reads      int64      `json:"reads"`
	SpotChecks int64      `json:"spot_checks"` // of those, chunks that were read alone
	Shares     float64    `json:"shares"`      // for each disk it had
	Received   int64      `json:"bytes_received"`
	Copies     float64    `json:"copies_received"` // for each disk it had
	Sent       int64      `json:"bytes_sent"`
	Delivered  Deliveries `json:"delivered,omitzero"` // as others' wiretaps saw it

	MemoryMiB  float64 `json:"memory_mib"`
	DiskBytes  int64   `json:"disk_bytes,omitzero"`
	CPUSeconds float64 `json:"cpu_seconds"`

	Convicted []Conviction `json:"convicted,omitempty"`
	Breaches  []Breach     `json:"breaches,omitempty"`
}

// String gives the report for people, the verdict last.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-9s %s\n", label, fmt.Sprintf(format, args...))
	}
	line("copies", "%d exact, of %d honest peers that ran", r.Exact, r.Honest)
	if r.Liars > 0 {
		line("liars", "%d convicted, of %d", r.Caught, r.Liars)
	}
	if honest, liars := r.FromHonest, r.FromLiars; honest.Pieces+liars.Pieces > 0 {
		line("wiretap", "%d forged, of %d pieces from honest peers; %d of %d from liars", honest.Forged, honest.Pieces, liars.Forged, liars.Pieces)
	}
	line("time", "%.1f s to the last done; undisturbed peers over their floor: %v", r.Seconds, r.OverFloor)
	line("reads", "%.2f times the dataset; in shares of %.0f chunks: %v", float64(r.Reads)/float64(r.Chunks), r.Share, r.Shares)
	if p := r.Passes; p != nil {
		line("passes", "%.2f shares at worst, and %d spot checks; the longest run of liars is %d, so the bound is %.2f", p.Shares, p.SpotChecks, p.LongestRun, p.Bound)
	}
	line("regions", "%s crossed between them, or %.2f copies", humanize.Bytes(uint64(r.BetweenRegions)), float64(r.BetweenRegions)/float64(r.Bytes))
	if r.BetweenZones > 0 {
		line("zones", "%s crossed between them, or %.2f copies", humanize.Bytes(uint64(r.BetweenZones)), float64(r.BetweenZones)/float64(r.Bytes))
	}
	line("received", "in copies: %v", r.Received)
	if r.DiskBytes > 0 {
		line("disk", "%s at most for a peer, or %.2f copies", humanize.Bytes(uint64(r.DiskBytes)), float64(r.DiskBytes)/float64(r.Bytes))
	}
	line("machine", "%.0f MiB at most for a peer; processors %.0f%% busy, with %.1f s for the lab", r.MemoryMiB, 100*r.Busy, r.LabCPUSeconds)
	if r.Busy > 0.75 {
		line("", "the machine may have set the pace; compare a run with --slow 2")
	}
	if r.TurnedAway > 0 {
		line("", "the lab turned away %d dials for want of open files, which may have cost time; run fewer peers", r.TurnedAway)
	}
	for _, miss := range r.Misses {
		line("MISS", "%s", miss)
	}
	if r.Holds {
		line("holds", "every promise was kept, within the limits")
	}
	return b.String()
}
