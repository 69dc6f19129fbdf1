package verify

import (
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// The declaration counts only members. Where nodes may lie, any number of followers may, even if no member does.
// So a follower has no vote and no report, gives no evidence, and its bytes count only under a root that
// is sure already, or that a member has signed. A follower takes no evidence either, as judging it costs a read.

// Follows reports whether this node is a follower.
func (v *View) Follows() bool { return v.Self == step.Follower }

// Attested reports whether followers may lie though members do not. Members then take each other's
// copies, as under the crash rule, and sign claims only so that followers can check what they pass on.
func (v *View) Attested() bool { return v.Job.Rule == job.Crash && v.Job.Declaration.Byzantine }

// HasClaims reports whether members sign roots in this job, and endorse the list of them.
func (v *View) HasClaims() bool { return v.Job.Rule.Signed() || v.Attested() }

// Backed reports whether more than a follower's word stands behind a root, or that word is enough.
func (v *View) Backed(i int, root dataset.Hash) bool {
	return !v.Job.Declaration.Byzantine || v.sure.Has(i) && root == v.truth[i] || v.Ledger.Lives(v.Ledger.Tally(i, root))
}

// Convincing reports whether this node's farewells would make the list of roots sure at any other node.
func (v *View) Convincing() bool { return v.endorsers > v.Job.Liars }

// LacksSpareEndorser reports whether this is a follower that would convince nobody once a key is retired. It may outlast all the members.
func (v *View) LacksSpareEndorser() bool { return v.Follows() && v.endorsers <= v.Job.Liars+1 }

func (s *State) countEndorsers() {
	s.endorsers = 0
	for _, f := range s.farewells {
		if f != nil && s.Endorsed() && f.Contents == s.endorsed {
			s.endorsers++
		}
	}
}

// learnEndorsed takes a root from the endorsed list. In an Attested job that comes from a member whose
// checksums have matched, so it replaces a root that rests on one read, unless this node's checksum has matched too.
func (s *State) learnEndorsed(i int, root dataset.Hash) {
	if s.Attested() && s.sure.Has(i) && s.truth[i] != root {
		if s.fileOf(i).rootsMatched() {
			return
		}
		s.confirmed.Remove(i)
	}
	s.learn(i, root, step.Voted)
}

// Concede ends the job at a follower, which cannot read the vault to see for itself that a published hash is wrong.
func (s *State) Concede() {
	if s.Follows() {
		s.blame("the members have found that the data does not match its seal or checksum; their logs name the file")
	}
}
