package verify

import (
	"slices"

	"mete/internal/dataset"
)

// A peer judges the others by its own reads. If a cache or a fault gives it wrong bytes, it is misled: it takes honest
// peers for liars, and they take it for one. Nobody else can tell it from a liar, so it has to save itself.
//
// It can do that where every file has a trusted checksum. No vote can then make a copy wrong, and convicts do not count
// towards quorums. Once the fleet has contradicted its reads, it takes back its verdicts, and goes by quorums and checksums alone.

// questionsRead reports whether a piece is sure by this peer's read alone, in a file that has failed its checksum.
func (v *View) questionsRead(i int) bool {
	return v.allTrusted && v.own.Has(i) && !v.confirmed.Has(i) && v.Doubted(i)
}

// dispensable reports whether the job can do without a true read of a piece by this peer.
func (v *View) dispensable(i int) bool { return v.allTrusted && (v.Provisional(i) || v.present(i)) }

// consults reports whether a file's checksum would be blamed, but that only this peer has vouched for some of its pieces.
func (v *View) consults(f *file) bool {
	return v.allTrusted && f.retried && f.verdict == mismatch && !f.asked && v.confirmed.Count(f.first, f.end) < f.end-f.first
}

// Consulting reports whether this peer wants votes, though it may hold every piece.
func (s *State) Consulting() bool { return !s.failed && slices.ContainsFunc(s.watched, s.consults) }

// countLiars acts if the declaration has proved false. Without a checksum for every file, that ends the job.
func (s *State) countLiars() {
	switch convicts := s.ledger.Convicts(); {
	case s.failed:
	case s.allTrusted && 2*s.ledger.Liars() > s.Job.Peers && s.doubtReads():
	case convicts <= s.Job.Liars:
	case s.allTrusted:
		s.refute()
	default:
		s.fail("%d peers are proven liars, but at most %d were declared, so no result can be trusted; raise --beta and --liars", convicts, s.Job.Liars)
		s.retract()
	}
}

// Standstill is for a peer that has long asked the fleet in vain; hopeful says that the fleet may yet return, or read more.
// It reports whether there is now something new to try.
func (s *State) Standstill(hopeful bool) bool {
	if s.misled && s.unchecked > 0 && !hopeful {
		s.failMisled()
	}
	for _, f := range s.watched {
		f.asked = f.asked || s.consults(f)
	}
	return s.doubtReads()
}

// doubtReads distrusts this peer's reads if it has seen more peers lie than were declared, and reports whether that is new.
func (s *State) doubtReads() bool {
	if !s.allTrusted || s.misled || s.failed || s.unchecked == 0 || s.ledger.Liars() <= s.Job.Liars {
		return false
	}
	if s.Follows() && s.own.Count(0, s.Pieces()) == 0 { // it has judged by quorums alone
		return false
	}
	s.distrustReads()
	return true
}

// distrustReads undoes all that rests on this peer's reads, for the rest of the run. The bytes stay, as provisional.
func (s *State) distrustReads() {
	s.misled = true
	s.refute() // for it may be the quorums that are wrong
	s.pardon()
	if !s.Follows() {
		s.ledger.Expose(s.Self) // so that its own claims keep no root alive
	}
	clear(s.disproved)
	for i := range s.sure.All() {
		if s.overruled.Add(i); !s.confirmed.Has(i) {
			if s.own.Has(i) { // a later job must not believe that read either
				s.emitRecord(OwnRead(i, dataset.Hash{}))
			}
			s.sure.Remove(i)
			s.own.Remove(i)
			s.update(i)
		}
	}
	s.unswept = s.Pieces()
}

// takeDoubtedRead treats a misled peer's read like a copy from a neighbour.
func (s *State) takeDoubtedRead(i int, root dataset.Hash, data []byte) {
	s.overruled.Add(i)
	if s.update(i); s.Takes(i, root) {
		s.store(i, root, data)
	}
}

// failMisled ends a job in which a misled peer has got no further by the fleet's word.
func (s *State) failMisled() {
	if !s.failed {
		s.fail("peers have voted against what this one has read, but have given it no copy that matches the checksum; "+
			"if the checksum is right and no cache in front of the vault has old bytes, more than %d peers lie, so raise --beta and --liars", s.Job.Liars)
		s.retract()
	}
}

// pardon follows the discovery that an own read was wrong. Anyone may have been judged by it.
func (s *State) pardon() {
	if s.ledger.Liars() > 0 {
		s.ledger.Pardon()
		clear(s.agreed)
		s.record(pardonRecord, 0)
		s.unswept = s.Pieces()
	}
}

// refute records that more peers seem to lie than were declared, so that no later run believes what their votes have settled.
func (s *State) refute() {
	if !s.refuted && !s.recovering {
		s.refuted = true
		s.record(refutedRecord, 0)
	}
}

// retract follows a failure that may be due to a bad read of this peer's own.
// The next run must not find that again, nor what was judged by it.
func (s *State) retract() {
	s.refute()
	s.record(pardonRecord, 0)
	s.forget(0, s.Pieces())
	for i := range s.held.All() {
		if (s.own.Has(i) || s.overruled.Has(i) && !s.confirmed.Has(i)) && s.contested(i) {
			s.drop(i)
		}
	}
}
