package status

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"mete/internal/fleet"
)

// listed is how many peers of each state the short form names.
const listed = 5

// WriteText shows the View to a person: every peer if all is set, and otherwise a few of those that need attention.
func (v *View) WriteText(w io.Writer, all bool) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if v.Size == 0 {
		fmt.Fprintln(out, "No node answers.")
	} else if !v.Answered() {
		fmt.Fprintf(out, "None of the %d peers answers.\n", v.Size)
	} else if v.Job == nil {
		fmt.Fprintf(out, "No peer has begun a job: %s.\n", v.census())
	} else {
		v.writeSummary(out)
		v.writeZones(out)
	}
	v.writePeers(out, all)
	return out.Flush()
}

func (v *View) writeZones(out io.Writer) {
	heading := "REGION\tHELD\tPEERS"
	if slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.Zone != "" }) {
		heading = "ZONE\tHELD\tPEERS"
	}
	if v.Slowest != "" {
		heading += "\tSLOWEST"
	}
	fmt.Fprintln(out, "\n"+heading)
	for _, g := range v.Zones {
		fmt.Fprintf(out, "%s\t%s\t%s", g.Name, percent(g.Part), g.census())
		if g.Slowest != "" {
			fmt.Fprintf(out, "\t%s, at %s", g.Slowest, percent(g.SlowestPart))
		}
		fmt.Fprintln(out)
	}
}

// writeFollowers gives a member's reads in the shares of the whole fleet, which is what they would be if every node read.
func (v *View) writeFollowers(out io.Writer) {
	members := max(v.Size-v.Followers, 1)
	fmt.Fprintf(out, "Followers\t%s, which do not share the reads; the busiest member has read %.1f shares of a fleet of %s\n",
		humanize.Comma(int64(v.Followers)), v.Job.shares(v.Reads.Most)*float64(v.Size)/float64(members), humanize.Comma(int64(v.Size)))
	if v.Followers > fleet.ManyFollowers*members {
		fmt.Fprintln(out, "\tFollowers far outnumber members; with more members, each would read less.")
	}
}

func (v *View) writeSummary(out io.Writer) {
	j := v.Job
	label, headline := v.headline()
	fmt.Fprintf(out, "%s\t%s\nNodes\t%s\n", label, headline, v.Nodes.text())
	v.writeCost(out)
	fmt.Fprintln(out)
	fmt.Fprintf(out, "Job\t%s: %s under the %s rule; %d of %d peers may fail, %d may lie\n", j.ID, humanize.Bytes(uint64(j.Bytes)), j.Rule, j.Faulty, cmp.Or(v.seats, v.Size-v.Followers), j.Liars)
	if !v.Agreed {
		fmt.Fprintln(out, "\tNo majority of the roster says so, so all of this is doubtful.")
	}
	if v.Doubt != "" {
		fmt.Fprintf(out, "Warning\t%s\n", v.Doubt)
	}
	if v.OtherProtocols > 0 {
		fmt.Fprintf(out, "Protocol\t%s, but it differs on %d of %d peers; run the same mete on all of them\n", v.Protocol, v.OtherProtocols, v.Size)
	}
	fmt.Fprintf(out, "Held\t%s; %s\n", percent(v.Part), v.census())
	if v.Digest != "" {
		fmt.Fprintf(out, "Digest\t%s\n", v.Digest)
	}
	if whole := v.Release.Digest; v.selection != "" && whole != "" {
		fmt.Fprintf(out, "Whole\t%s is the digest of the whole release, of which the members keep a part\n", whole)
	}
	if v.stuck() {
		fmt.Fprintf(out, "Time left\tunknown, because %d members do not answer, and only %d may fail\n", v.absentMembers(), j.Faulty)
	} else if v.LastLeft > 0 && v.TypicalLeft == 0 {
		fmt.Fprintf(out, "Time left\t%s for the last peer that is moving\n", duration(v.LastLeft))
	} else if v.LastLeft > 0 {
		fmt.Fprintf(out, "Time left\t%s for the median peer, %s for the last\n", duration(v.TypicalLeft), duration(v.LastLeft))
	}
	if v.Reused > 0 {
		fmt.Fprintf(out, "Reused\t%s by the median peer, which took %s from others\n", humanize.Bytes(uint64(v.Reused)), humanize.Bytes(uint64(v.Moved)))
	}
	if v.Reads.Most > 0 || v.Reads.Credit > 0 {
		fmt.Fprintf(out, "Reads\t%.2f shares for the median peer, %.2f at most, against a credit of %.2f\n", j.shares(v.Reads.Median), j.shares(v.Reads.Most), j.shares(v.Reads.Credit))
		if v.Reads.Most > v.Reads.Credit {
			fmt.Fprintf(out, "\tThe most that any peer has read is %.2f times its own credit.\n", v.Reads.MostCredits)
		}
	}
	if v.Followers > 0 {
		v.writeFollowers(out)
	}
	fmt.Fprintf(out, "Bill\t%s chunks for this version since it was first synced; direct download takes %s\n", humanize.Comma(v.Reads.Total), humanize.Commaf(v.Reads.Direct))
	v.writeCoverage(out)
}

func (v *View) writeCost(out io.Writer) {
	if v.Cost != (Cost{}) {
		fmt.Fprintf(out, "Cost\t%s\n", v.Cost.text())
	}
	if v.FollowersCost != (Cost{}) {
		fmt.Fprintf(out, "\tthe followers, which may lie, report a further %s\n", v.FollowersCost.text())
	}
}

// writeCoverage says whose reads the sums include, if some node may be missing. A get that is on no roster leaves no trace when it exits.
func (v *View) writeCoverage(out io.Writer) {
	counted, unlistedGets := 0, false
	for _, p := range v.Peers {
		if unlistedGets = unlistedGets || p.get && !p.isMember(); p.Counted {
			counted++
		}
	}
	if unlistedGets || counted < v.Size+v.unmet() {
		fmt.Fprintf(out, "\tThese sums cover only the %s counted here; any that left or are silent may have read more.\n", english.Plural(counted, "peer", ""))
	}
}

func (v *View) writePeers(out io.Writer, all bool) {
	peers := slices.DeleteFunc(slices.Clone(v.Peers), func(p Peer) bool {
		return !all && p.AccusedBy == 0 && p.Note == "" && (p.State == Done || p.State == Left || p.State == Working)
	})
	if len(peers) == 0 {
		return
	}
	slices.SortStableFunc(peers, func(a, b Peer) int {
		return cmp.Or(slices.Index(states, b.State)-slices.Index(states, a.State), cmp.Compare(a.Part, b.Part))
	})
	fmt.Fprintln(out, "\nPEER\tREGION\tSTATE\tHELD\tREADS\tNOTE")
	shown, hidden := map[State]int{}, 0
	for _, p := range peers {
		shown[p.State]++
		if !all && shown[p.State] > listed {
			hidden++
			continue
		}
		held, reads := "-", "-"
		if p.Counted || p.apart {
			held, reads = percent(p.Part), humanize.Comma(p.Reads)
		}
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%s\n", p.Name, p.zone(), p.State, held, reads, p.remarks())
	}
	if hidden > 0 {
		fmt.Fprintf(out, "and %d more; --all lists every peer\n", hidden)
	}
}

func (p *Peer) remarks() string {
	if p.AccusedBy == 0 {
		return p.Note
	}
	who := strings.Join(p.Accusers, ", ")
	if more := p.AccusedBy - len(p.Accusers); more > 0 {
		who += fmt.Sprintf(" and %d more", more)
	}
	if p.State == Convicted {
		return "by " + who
	}
	return strings.TrimSuffix("accused by "+who+", who may be lying; "+p.Note, "; ")
}

func (g *Group) census() string {
	var counts []string
	for _, s := range states {
		if n := g.States[s]; n > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", n, s))
		}
	}
	return strings.Join(counts, ", ")
}

func (j *Job) shares(chunks int64) float64 { return float64(chunks) / max(j.Share, 1) }

// percent rounds down, so that 100% means all.
func percent(part float64) string { return fmt.Sprintf("%.0f%%", math.Floor(100*part+1e-9)) }

func duration(seconds float64) time.Duration { return time.Duration(math.Ceil(seconds)) * time.Second }

func (c Cost) text() string {
	return fmt.Sprintf("%s from the vault in %s requests; %s between peers", humanize.Bytes(uint64(c.Bytes)), humanize.Comma(c.Requests), humanize.Bytes(uint64(c.Moved)))
}
