package protocol

// This file has what a node asks of the core in order to lend and borrow across jobs; see package lend.

import (
	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/protocol/advice"
)

// A borrowersAccount is a member's budget, as its advisor sees it. It has no room while loans feed a member that has no company,
// since that member's share would finish nothing. With company it reads as usual, or one liar's trickle could hold up a whole fleet.
// The backstop has the budget itself.
type borrowersAccount struct {
	advice.Account
	fed, hasCompany func() bool
}

func (a borrowersAccount) HasRoom() bool {
	return a.Account.HasRoom() && (a.fed == nil || !a.fed() || a.hasCompany())
}

// NextToBorrow returns the first piece from this one on that the peer would take from a lender.
func (p *Peer) NextToBorrow(from int) (piece int, ok bool) {
	wanted := p.state.Wanted()
	for w := from >> 6; w < len(wanted); w++ {
		for piece := range bitset.Members(w, wanted[w]) {
			if piece >= from && p.state.Sealed(piece, p.state.Truth(piece)) {
				return piece, true
			}
		}
	}
	return 0, false
}

// Sealed reports whether the seal gives a piece this root.
func (p *Peer) Sealed(piece int, root dataset.Hash) bool { return p.state.Sealed(piece, root) }

// SealedRoots returns the seal's root of each file of a pack, or nil if the peer has yet to learn them.
func (p *Peer) SealedRoots(piece int) []dataset.Hash { return p.state.SealedRoots(piece) }

// Lends reports whether the peer has hashed a piece in this run, and found it to match the seal.
func (p *Peer) Lends(piece int) bool { return p.state.Relayed().Has(piece) }

// HeldBytes is that of Status, which takes far longer.
func (p *Peer) HeldBytes() int64 { return p.state.Progress().HeldBytes }
