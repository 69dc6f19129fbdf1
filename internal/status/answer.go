package status

// This file works out the answer that the text and the page lead with: which release the fleet is on, and how many nodes have it.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
)

// A Release is what an agent's job is of, under --release.
type Release struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time"` // of its publication
	Digest string    `json:"digest"`
	// Move is the serial of the pointer that the agent is acting on. It is 0 if the agent stays on one release by its name.
	Move int64 `json:"move,omitempty"`
	// During a roll-out, only the nodes that match To switch to the release, and the others stay on Current.
	To      string `json:"to,omitempty"`
	Current string `json:"current,omitempty"`
}

func (r Release) printable() Release {
	r.Name, r.Digest, r.To, r.Current = printable(r.Name, maxText), printable(r.Digest, maxDigest), printable(r.To, maxText), printable(r.Current, maxText)
	r.Time = printableTime(r.Time)
	return r
}

func (r Release) fixed() bool { return r.Name != "" && r.Move == 0 }

// A Standing is what the users of a node would see. The wait, the page, the metrics and the alerts all go by it.
type Standing string

const (
	current  Standing = "current"
	behind   Standing = "behind"
	rejected Standing = "rejected"
	down     Standing = "down"
)

// standing classifies a peer whose State is settled.
func (p *Peer) standing() Standing {
	switch {
	case p.State == Done || p.State == Left || p.agrees && !p.Behind:
		return current
	case p.State == Rejected:
		return rejected
	case p.State == Silent || p.State == Unasked:
		return down
	}
	return behind
}

// Standings count the nodes by what their users would see. Each node is in one.
type Standings struct {
	Current  int `json:"current"`  // it has all that the vault asks of it
	Behind   int `json:"behind"`   // it answers, and is at work, stuck or pinned
	Rejected int `json:"rejected"` // its own test of the release has failed
	Down     int `json:"down"`     // it does not answer
}

func (s *Standings) of(standing Standing) *int {
	return map[Standing]*int{current: &s.Current, behind: &s.Behind, rejected: &s.Rejected, down: &s.Down}[standing]
}

func (s Standings) text() string {
	count := func(n int) string { return humanize.Comma(int64(n)) }
	return fmt.Sprintf("%s current, %s behind, %s rejected, %s down", count(s.Current), count(s.Behind), count(s.Rejected), count(s.Down))
}

// chooseRelease takes the release and the move of the pointer from most of the nodes on the job. Two moves may make the same job,
// as when a roll-out ends, so the job alone cannot show that a node has switched. Where members may lie, a release needs more votes than they have.
func (v *View) chooseRelease(records []peerRecord) {
	votes, seals, liars := map[Release]int{}, map[[2]string]int{}, 0
	if v.Job != nil {
		liars = min(v.Job.mayLie(), (v.voters-1)/2)
	}
	rank := func(r Release) int { return votes[r] + len(records)*int(oneIf(r.Move != 0)) }
	for i := range records {
		w := &records[i]
		if i >= v.voters && len(seals) > 0 && (v.Release.Name != "" || v.Agreed) { // followers outvote nobody
			break
		} else if !v.onJob(w) {
			continue
		}
		seal := [2]string{w.report.Table, w.report.Selection}
		if seals[seal]++; seals[seal] > seals[[2]string{v.table, v.selection}] {
			v.table, v.selection = seal[0], seal[1]
		}
		if r := w.report.Release; r.Name != "" && w.err == nil {
			if votes[r]++; votes[r] > liars && cmp.Or(cmp.Compare(rank(r), rank(v.Release)), cmp.Compare(r.Move, v.Release.Move)) > 0 {
				v.Release = r
			}
		}
	}
}

// findLatestMove notes the last move of the pointer that any agent is acting on. An agent on an earlier move has a mirror that lags,
// and is not current however many share that mirror. Where nodes may lie, one node's word cannot say that of the others.
func (v *View) findLatestMove(records []peerRecord) {
	i := slices.IndexFunc(records, func(w peerRecord) bool { return v.onJob(&w) })
	if i < 0 || v.Job.Byzantine {
		return
	}
	for _, w := range records {
		if r := w.report; r.hasJob() && w.err == nil && r.Postponed == "" && r.Job.Roster == v.Job.Roster && r.Dataset == records[i].report.Dataset {
			v.latestMove = max(v.latestMove, r.Release.Move)
		}
	}
}

// whyBehind says why a node that is done may not show the vault's latest version, if so.
func (v *View) whyBehind(w *peerRecord) string {
	switch r := w.report; {
	case r.Behind != "":
		return r.Behind
	case w.unchecked:
		return "it has not checked the vault since the wait began"
	case r.Release.Move != 0 && r.Release.Move < v.latestMove:
		return "another agent has seen a later move of the pointer"
	}
	return w.doubt
}

// onOtherMove reports whether an agent is acting on another move of the pointer than most are.
func (v *View) onOtherMove(r *Report) bool {
	return r.Release.Move != 0 && v.Release.Move != 0 && r.Release != v.Release
}

// apart reports whether a node that is on no roster has a job of its own by its operator's choice: it stays on a release by
// its name, or keeps a part of the one that the fleet has.
func (v *View) apart(p *Peer, w *peerRecord) bool {
	if p.isMember() || !w.report.hasJob() || v.onJob(w) {
		return false
	}
	r := w.report
	return r.Release.fixed() && !v.Release.fixed() || r.Table != "" && r.Table == v.table && r.Selection != v.selection && r.Release.Name == v.Release.Name
}

// findAge sets Since: when the release was published, or outside a repository, when the median node switched to the data.
func (v *View) findAge() {
	var times []int64
	for _, p := range v.Peers[:v.voters] {
		if p.Standing == current && !p.Shown.IsZero() {
			times = append(times, p.Shown.Unix())
		}
	}
	if v.Since, _ = medianAndMost(times); v.Release.Name != "" {
		v.Since = v.Release.Time.Unix()
	}
	if v.Since = max(v.Since, 0); v.Since > 0 {
		v.Age = max(time.Now().Unix()-v.Since, 0)
	}
}

// headline names what the fleet is on, and says how old that is.
func (v *View) headline() (label, text string) {
	label, text, verb := "Dataset", cmp.Or(v.Dataset, unknown)+", version "+cmp.Or(v.DataVersion, unknown), "in use for %s"
	if v.Release.Name != "" {
		label, text, verb = "Release", v.Release.Name+" of "+cmp.Or(v.Dataset, unknown), "published %s ago"
	}
	if v.Since > 0 {
		text += ", " + fmt.Sprintf(verb, age(v.Age))
	}
	if r := v.Release; r.To != "" {
		switched := 0
		for _, p := range v.Peers {
			switched += int(oneIf(p.Release == r.Name))
		}
		text += fmt.Sprintf("; only %s switch to it (%d so far), and the others stay on %s", r.To, switched, cmp.Or(r.Current, "no release"))
	}
	return label, text
}

// age gives seconds in the largest unit of which there are two.
func age(seconds int64) string {
	for _, unit := range []struct {
		name    string
		seconds int64
	}{{"days", 86400}, {"h", 3600}, {"min", 60}} {
		if seconds >= 2*unit.seconds {
			return fmt.Sprint(seconds/unit.seconds, " ", unit.name)
		}
	}
	return fmt.Sprint(seconds, " s")
}
