package status

// This file gives each peer of a View its State.

import (
	"cmp"
	"fmt"

	"mete/internal/job"
)

// A State is the one word that best describes a peer.
type State string

// The states, of which a peer is in the first that fits.
const (
	Convicted State = "convicted" // by more peers than may lie, so by an honest one
	Unasked   State = "unasked"   // its first answer is still awaited
	Differs   State = "differs"   // it is done, with another digest than most
	Left      State = "left"      // a get that was done, and no longer answers
	Silent    State = "silent"
	Failed    State = "failed"    // its last sync failed, and it says why
	Pinned    State = "pinned"    // an agent whose current was moved by hand
	Rejected  State = "rejected"  // an agent that has the latest version, and whose own test of it has failed
	Postponed State = "postponed" // an agent that is not syncing, and could not sync a new version now
	Astray    State = "astray"    // it works on another job than most
	Behind    State = "behind"    // its job is done, but it may not show the latest version, and says why
	Done      State = "done"
	Waiting   State = "waiting" // it cannot go on, and says why
	Slow      State = "slow"
	Working   State = "working"
)

// states is in the order in which they are shown: good news first.
var states = []State{Done, Left, Working, Behind, Slow, Waiting, Postponed, Pinned, Astray, Silent, Rejected, Failed, Differs, Convicted, Unasked}

const (
	slowLag = 0.15 // a slow peer is this part of the dataset behind the median
	never   = 1e7  // seconds; a longer estimate is not worth showing
)

func (v *View) describe(p *Peer, w *peerRecord) {
	r := w.report
	if r != nil {
		p.Version, p.Protocol = r.Version, r.Protocol
		p.Release, p.Shown = r.Shown.Release, r.Shown.Time
		p.agent, p.get, p.answers = r.Agent, r.Get, w.err == nil
	}
	if v.onJob(w) {
		p.Counted, p.Part, p.Reads, p.Links = p.State != Convicted, r.part(), r.Reads, r.Links
		if r.Done {
			p.Digest, p.Note = r.Digest, v.whyBehind(w)
		}
	} else if p.apart = v.apart(p, w); p.apart {
		p.Part, p.Reads, p.Links = r.part(), r.Reads, r.Links
		if r.Done {
			p.Digest, p.Note = cmp.Or(r.Release.Digest, r.Digest), v.whyBehind(w)
		}
	}
	p.Behind = p.Note != ""
	fits := v.onJob(w) || p.apart
	if p.answers && p.agent && !r.Release.fixed() {
		p.mirror, p.vouches = r.Mirror, r.Failed != "" && r.Postponed == "" && fits && !v.onOtherMove(r) && !w.unchecked
	}
	switch {
	case p.State == Convicted: // as an honest peer can be, for one damaged read
		p.agrees = p.Digest != "" && (w.err == nil || !r.Agent) && r.Failed == "" && r.Postponed == "" && !v.onOtherMove(r)
	case r == nil && w.err == nil:
		p.State = Unasked
	case w.err != nil && fits && r.Done && !r.Agent:
		p.State = Left
	case w.err != nil:
		p.State, p.Note = Silent, printable(w.err.Error(), maxText)
	case r.foreign():
		p.State, p.Note = Astray, fmt.Sprintf("its protocol is %s, not %s, so it cannot work with this release of mete", cmp.Or(r.Protocol, unknown), job.Version)
	case r.Shown.Rejected != "":
		p.State, p.Note = Rejected, r.Shown.Rejected
		p.rejects = fits && !v.onOtherMove(r) && !w.unchecked && (r.Behind == "" || r.Behind == HasRejected)
	case r.Shown.Pinned != "":
		p.State, p.Note = Pinned, r.Shown.Pinned
	case r.Failed != "":
		p.State, p.Note = Failed, r.Failed
	case r.Postponed != "" && (r.Done || !r.hasJob()):
		p.State, p.Note = Postponed, fmt.Sprintf("for %v: %s", duration(r.SinceLook), r.Postponed)
	case r.hasJob() && v.onOtherMove(r):
		p.State, p.Note = Astray, fmt.Sprintf("it is acting on another move of the pointer than most, which gives it %s", r.Release.Name)
	case !fits && r.hasJob() && r.Job.ID == v.Job.ID && r.Job.Shape != v.Job.Shape:
		p.State, p.Note = Astray, "it has the same bytes as most, but has found other folders, links or permissions in the vault"
	case !fits:
		p.State = Astray
		p.Note = fmt.Sprintf("it describes job %s (version %s of %s, rule %s, %d bytes, roster %s); its log says how it disagrees",
			r.Job.ID, cmp.Or(r.DataVersion, unknown), cmp.Or(r.Dataset, unknown), r.Job.Rule, r.Job.Bytes, r.Job.Roster)
	case p.Behind:
		p.State = Behind
	case r.Done:
		p.State = Done
	case r.Waiting != "":
		p.State, p.Note = Waiting, r.Waiting
	default:
		p.State, p.Rate = Working, w.rate()
		if left := float64(r.Job.Bytes-r.Held) / p.Rate; left < never {
			p.Left = left
		}
	}
}

func (v *View) findSlow() {
	var parts []float64
	for _, p := range v.Peers {
		if p.present() {
			parts = append(parts, p.Part)
		}
	}
	typical, _ := medianAndMost(parts)
	for i := range v.Peers {
		if p := &v.Peers[i]; p.State == Working && p.Counted && p.Part < typical-slowLag {
			p.State, p.Note = Slow, fmt.Sprintf("the median peer holds %s", percent(typical))
		}
	}
}
