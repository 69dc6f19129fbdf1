package verify

import (
	"mete/internal/wire"
)

// Under --exact-reads, convicts lower the quorums; see package ledger. This peer's own reads may be the wrong
// ones, so a conviction is not enough for that. The piece that the convict lied about must have a quorum against it.

// Grounds returns the piece whose quorum will decide whether a convict is struck. An equivocation needs none.
func (v *View) Grounds(peer int) (piece int, ok bool) {
	e := v.Ledger.Evidence(peer)
	if e == nil || e.Offence == wire.Equivocation {
		return 0, false
	}
	piece, _ = v.Job.Layout.Locate(e.Truth.Chunk)
	return piece, true
}

// strikeConvicts strikes those whose conviction was upheld by the very root that has a quorum.
func (s *State) strikeConvicts() {
	if !s.ledger.Strikes() {
		return
	}
	slice := s.Slice()
	for peer := range s.upheld.All() {
		if s.ledger.Struck(peer) || slice.Spent() {
			continue
		}
		if i, ok := s.Grounds(peer); (!ok || s.hasQuorum(i) && s.upheldBy[peer] == s.truth[i]) && s.ledger.Strike(peer) {
			s.caught()
		}
	}
}

// hasQuorum reports whether the sure root of a piece has a quorum in this run.
func (s *State) hasQuorum(i int) bool {
	if !s.agreed.Has(i) || !s.sure.Has(i) {
		return false
	}
	root, ok := s.quorumOf(i)
	return ok && root == s.truth[i]
}
