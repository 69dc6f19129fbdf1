package verify

import (
	"mete/internal/bitset"
	"mete/internal/dataset"
)

// A quorum of fewer votes than there are liars holds only if they have not had time to choose their places in the reader orders.
// A peer that begins under an old seed takes no such quorum. One that began in time but resumes
// under an old seed takes one only after it has heard its fleet, and only if nobody has voted otherwise.

// seedAge is how far such a peer has come.
type seedAge struct {
	joined bool // it began late, but the fleet needs its reads

	resumedLate bool
	canvassed   bool // since then it has heard all that k-f members have to say
	exposedThen int  // the peers that were exposed at the end of the last such round of visits
}

// DistrustOrders says that the seed was old when this peer began. It comes before Recover.
func (s *State) DistrustOrders() { s.ledger.DistrustOrders() }

// ResumeLate says that the seed has grown old since this peer began. It comes before Recover.
func (s *State) ResumeLate() { s.resumedLate = true }

// Canvassing reports whether such a peer has yet to hear its fleet.
func (v *View) Canvassing() bool { return v.resumedLate && !v.canvassed }

// Canvassed follows a round of visits that reached k-f members. It reports whether that ends Canvassing.
// A member can dispute only one piece at a time, so it has had its say only if no dispute is open or has just ended.
func (s *State) Canvassed() bool {
	if !s.Canvassing() {
		return false
	}
	heard := s.exposedThen == s.ledger.Liars()
	for i := range s.Unfinished() {
		heard = heard && !s.Disputed(i)
	}
	s.canvassed, s.exposedThen, s.unswept = heard, s.ledger.Liars(), s.Pieces()
	return heard
}

// quorumOf returns the root of a piece that has a quorum which this peer may take.
func (s *State) quorumOf(i int) (root dataset.Hash, ok bool) {
	if root, ok = s.ledger.Settled(i); !ok || !s.resumedLate || s.votesFor(i, root) > s.Job.Liars {
		return root, ok
	}
	leading, living := s.ledger.Leading(i)
	return root, s.canvassed && living == 1 && leading.Root == root
}

// AwaitsVouchers reports whether this peer leaves it to others to read a piece for its quorum, because of the seed's age.
func (v *View) AwaitsVouchers(i int) bool {
	return (v.Ledger.OrdersKnown() && !v.joined || v.Canvassing()) && v.Kind(i) == Quorum && !v.sure.Has(i) && !v.reread.Has(i)
}

// joinReaders ends that wait if the fleet has begun without this peer, and reports whether it did. With f members
// faulty and f late, k-2f are left to vote. A fleet that is late as a whole has no voters but its liars, and goes on waiting.
func (s *State) joinReaders() bool {
	if !s.ledger.OrdersKnown() {
		return false
	}
	voters := bitset.New(s.Job.Peers)
	for i := range s.Unfinished() {
		if s.AwaitsVouchers(i) {
			s.ledger.AddVoters(i, voters)
		}
	}
	if voters.Count(0, s.Job.Peers) < max(min(s.Job.Peers-2*s.Job.Faulty, s.Job.Liars+1), 1) {
		return false
	}
	s.joined = true
	return true
}
