package status

// Any one report may be a lie. So the job, the convictions and the digest of a View are decided by counting reports.

import (
	"cmp"
	"fmt"
	"slices"
)

const namedAccusers = 3

// chooseJob takes the job from the peers that answer now. If none does, it uses the last reports of the rest.
// Among followers, those that keep a part or stay on one release have a say only if there are no others.
func (v *View) chooseJob(records []peerRecord, followers bool) {
	hasOwnJob := func(w peerRecord) bool {
		return w.report.hasJob() && (w.report.Selection != "" || w.report.Release.fixed())
	}
	if followers && slices.ContainsFunc(records, func(w peerRecord) bool { return w.report.hasJob() && w.err == nil && !hasOwnJob(w) }) {
		records = slices.DeleteFunc(slices.Clone(records), hasOwnJob)
	}
	answering, all := map[Job]int{}, map[Job]int{}
	for _, w := range records {
		if !w.report.hasJob() {
			continue
		}
		j := &w.report.Job
		all[*j]++
		if w.err == nil {
			answering[*j]++
		}
		if v.Job == nil || cmp.Or(answering[*j]-answering[*v.Job], all[*j]-all[*v.Job]) > 0 {
			v.Job = j
		}
	}
	v.Agreed = v.Job != nil && all[*v.Job] > len(records)/2
}

// followersMayLie is taken to be so unless most members say otherwise.
func (v *View) followersMayLie() bool { return !v.Agreed || v.Job.Byzantine }

func (v *View) convicted(p *Peer) bool { return v.Agreed && p.AccusedBy > v.Job.mayLie() }

// countAccusations counts who accuses whom, and then again without the accusations that convicted peers made.
func (v *View) countAccusations(records []peerRecord) {
	for i := range records {
		if w := &records[i]; v.onJob(w) {
			w.report.Convicted.each(len(records), func(accused int) { v.Peers[accused].AccusedBy++ })
		}
	}
	for i := range v.Peers {
		p := &v.Peers[i]
		if v.convicted(p) {
			p.State = Convicted
		}
		p.AccusedBy = 0
	}
	for i := range records {
		w := &records[i]
		if !v.onJob(w) || v.Peers[i].State == Convicted {
			continue
		}
		w.report.Convicted.each(len(records), func(accused int) {
			p := &v.Peers[accused]
			p.AccusedBy++
			if len(p.Accusers) < namedAccusers {
				p.Accusers = append(p.Accusers, v.Peers[i].Name)
			}
		})
		if w.err == nil && !w.report.Done { // suspicion goes stale, unlike a conviction
			w.report.Suspects.each(len(records), func(suspect int) { v.Peers[suspect].SuspectedBy++ })
		}
	}
}

// compareDigests flags the peers whose copy is not the majority's, or all if there is none.
// Liars may be the first to say done, so where there are any, it takes more members than they to name a digest or to flag a peer.
func (v *View) compareDigests() {
	votes, voters := map[string]int{}, 0
	electorate := v.Peers[:v.voters]
	if !slices.ContainsFunc(electorate, func(p Peer) bool { return p.Counted && p.Digest != "" }) && !v.Agreed {
		electorate = v.Peers
	}
	for _, p := range electorate {
		if p.Counted && p.Digest != "" {
			votes[p.Digest]++
			voters++
		}
	}
	for digest, n := range votes {
		if n > voters/2 {
			v.Digest = digest
		}
	}
	if voters > 0 && v.Job.Byzantine && (votes[v.Digest] <= min(v.Job.mayLie(), v.voters-1) || !v.Agreed) {
		if v.Digest = ""; len(votes) > 1 {
			v.Doubt = "the peers that are done report different digests, and too few are done to tell which is right"
		}
		return
	}
	for i := range v.Peers {
		if p := &v.Peers[i]; p.Counted && p.Digest != "" && p.Digest != v.Digest && voters > 0 {
			p.State = Differs
			p.Note = fmt.Sprintf("%d of the %d peers that are done report %s", votes[p.Digest], voters, p.Digest)
		}
	}
}
