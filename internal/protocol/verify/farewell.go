package verify

import (
	"crypto/sha256"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A peer may leave once every other has said farewell. Where peers may lie, one may have kept the farewells
// of an earlier run of the same job. So each carries a nonce, and a peer that has them all signs
// again, over the roll of those nonces. That is good only with a peer whose own nonce is on the roll.
type parting struct {
	farewells []*wire.Farewell      // by peer: the latest
	nonce     wire.Nonce            // lasts as long as the records do
	rolls     map[dataset.Hash]bool // that this peer has signed
	parted    bool                  // FleetDone was said
}

// Farewell returns a peer's latest, or nil.
func (v *View) Farewell(peer int) *wire.Farewell { return v.farewells[peer] }

// Farewells is how many a peer is known to have signed.
func (v *View) Farewells(peer int) int {
	if v.farewells[peer] == nil {
		return 0
	}
	return v.farewells[peer].Seq + 1
}

// SayFarewell signs that this peer needs nothing more, if that is so, and if it has something new to say or must say it again.
func (s *State) SayFarewell(again bool) {
	last, f := s.farewells[s.Self], wire.Farewell{Seq: s.Farewells(s.Self), Nonce: s.nonce, Roll: s.roll()}
	if s.Concluded() && f.Seq < wire.MaxFarewells && (again || last == nil || last.Nonce != f.Nonce || last.Roll != f.Roll) {
		if s.complete && s.Job.Rule == job.Quorum && s.Pieces() > 0 {
			f.Contents = ledger.NewRootList(s.truth).Contents()
		}
		s.takeFarewell(s.notary.SignFarewell(f))
	}
}

// roll hashes the nonces of all that are not convicted. It is zero while one is lacking, or if nobody lies.
func (v *View) roll() dataset.Hash {
	var nonces []byte
	for peer, f := range v.farewells {
		switch {
		case v.Ledger.Convicted(peer):
		case f == nil || v.Job.Liars == 0 || peer == v.Self && f.Nonce != v.nonce:
			return dataset.Hash{}
		default:
			nonces = append(nonces, f.Nonce[:]...)
		}
	}
	return sha256.Sum256(nonces)
}

func (s *State) takeFarewell(f *wire.Farewell) (sound bool) {
	if f.Peer >= s.Job.Peers || !s.notary.ValidFarewell(f) {
		return false
	}
	if f.Seq < s.Farewells(f.Peer) {
		return true
	}
	s.farewells[f.Peer] = f
	s.changes.Notes = append(s.changes.Notes, wire.NoteID{Kind: wire.FarewellNote, Peer: f.Peer, Seq: f.Seq})
	if f.Peer != s.Self {
		s.recordNote(f)
	} else if f.Nonce == s.nonce { // or it is from before the disk was emptied
		s.recordNote(f)
		s.rolls[f.Roll] = f.Roll != dataset.Hash{} || s.Job.Liars == 0
	}
	if s.Job.Rule == job.Quorum && !s.complete && !s.Endorsed() {
		s.endorsed, _ = s.ledger.Endorsed(s.farewells)
	}
	return true
}

// Unneeded reports whether every peer that is not convicted has said farewell to this one, or takes nothing from others.
func (v *View) Unneeded() bool {
	for peer, f := range v.farewells {
		if peer != v.Self && !v.Ledger.Convicted(peer) && v.Job.Rule != job.Direct && (f == nil || !v.rolls[f.Roll]) {
			return false
		}
	}
	return v.Concluded()
}

// Part says FleetDone, once, if nobody needs this peer.
func (s *State) Part() {
	if !s.parted && s.Unneeded() {
		s.parted = true
		s.out.Emit(step.FleetDone{})
	}
}
