package verify

import (
	"slices"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
)

// A quorum can be wrong though nobody lies: its readers may share a stale cache, or have come before the data did.
// Where every file has a trusted checksum, no vote is needed for an exact copy. So once a run has ended in a conflict between
// a quorum and a checksum, later runs of that job begin afresh. They hold the saved bytes as provisional, and a file
// that still fails is read again, as after any mismatch.
//
// The failed run's signatures stay valid, and a second one on a piece would be an equivocation. So a peer
// that has begun afresh signs no claims, takes none, and convicts nobody. Its votes are vouches, which last for one run.

// afresh is the state of such a run.
type afresh struct {
	unsigned bool       // the job has begun afresh, in this run or an earlier one
	former   bitset.Set // pieces that still have the bytes which an earlier run settled
}

// Unsigned reports whether this peer has no use for claims or evidence, because it has begun afresh.
func (v *View) Unsigned() bool { return v.unsigned }

// Blame returns the record, if any, that has a job begin afresh. It must outlast the journal, as the job's signatures do.
func Blame(records [][]byte) []byte {
	for _, r := range records {
		if kind, _ := numberIn(r); kind == blameRecord {
			return r
		}
	}
	return nil
}

// beginAfresh starts a recovery, if the records call for that. It returns the pieces as they are to be believed.
func (s *State) beginAfresh(pieces []step.Held, records [][]byte) []step.Held {
	if !s.allTrusted || Blame(records) == nil {
		return pieces
	}
	s.unsigned, s.questions = true, nil
	for _, r := range records {
		if kind, _ := numberIn(r); kind == noteRecord {
			s.replay(r, true)
		}
	}
	if endorses(s.Farewell(s.Self)) { // every file has matched since
		return pieces
	}
	pieces = slices.Clone(pieces)
	for n, h := range pieces {
		s.former.Put(h.Index, h.Settled)
		pieces[n].Settled = false
	}
	return pieces
}

// Reaffirm follows a round of reads in a run that began afresh. If those show no change in a file, each piece that two
// members are sure of has its old quorum back. So a checksum that is simply wrong costs a few readers in each run, and not a quorum.
// It reports whether any piece has become sure.
func (s *State) Reaffirm() (some bool) {
	for _, f := range s.watched {
		changed := !s.unsigned || !f.failed
		for i := f.first; i < f.end && !changed; i++ {
			changed = !s.former.Has(i) || s.contested(i) || len(s.ledger.Tallies(i)) > 0 && s.ledger.Tally(i, s.root[i]) == nil
		}
		for i := f.first; i < f.end && !changed; i++ {
			votes := s.votesFor(i, s.root[i])
			if s.own.Has(i) {
				votes++
			}
			if !s.confirmed.Has(i) && !s.reread.Has(i) && votes > 1 {
				s.learn(i, s.root[i], step.NoEvidence)
				some = true
			}
		}
	}
	return some
}
