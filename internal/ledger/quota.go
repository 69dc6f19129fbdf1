package ledger

import (
	"math"

	"mete/internal/job"
	"mete/internal/quorum"
	"mete/internal/wire"
)

// A quota is what one key may have in the ledger before its next batch is refused. Nothing lifts it.
// An honest peer must size its batches so as not to reach it: others would then take it for silent, and read on credit.
type quota struct {
	batches, claims, novel int
	planned                int // the claims of one key if nothing goes wrong, which is no limit
}

func quotaOf(j *job.Job, t *quorum.Table) quota {
	if j.Rule == job.Crash { // no member lies, so only the wire's limit holds
		return quota{batches: math.MaxUint16 - 1, claims: math.MaxInt, novel: math.MaxInt, planned: j.Layout.Pieces()}
	}
	perRank := j.Layout.Pieces()/j.Peers + 1
	planned := perRank
	if NeedsQuorums(j) {
		planned *= t.Quiet()
	}
	return quota{batches: 256, claims: 3*t.Silent(j.Faulty)*perRank/2 + 64, novel: 4*perRank + 64, planned: planned}
}

// PlannedClaims is about how many claims a peer signs if nothing goes wrong.
func (v *View) PlannedClaims() int { return v.quota.planned }

// LongestBatch is the most claims that an honest peer signs at once.
func (v *View) LongestBatch() int {
	return min(max(2*v.quota.planned, 2*v.quota.fullBatch(), 16), wire.MaxClaims)
}

func (q quota) fullBatch() int { return min(q.claims/(q.batches*3/8)+1, wire.MaxClaims) }

// HasRoom reports whether a peer is within its quota.
func (v *View) HasRoom(peer int) bool {
	s := &v.voters[peer]
	return len(s.batches) < v.quota.batches && s.claims < v.quota.claims && s.novel < v.quota.novel
}

// LeastBatch is how many claims a peer's next batch should hold, so that its batches last as long as its claims.
// The first half of them are free.
func (v *View) LeastBatch(peer int) int {
	if len(v.voters[peer].batches) < v.quota.batches/2 {
		return 1
	}
	return v.quota.fullBatch()
}

// ShortBatches is how many of a peer's batches held fewer claims than LeastBatch asked for. There is room for an eighth of them to.
func (v *View) ShortBatches(peer int) (short int) {
	batches := v.voters[peer].batches
	for _, b := range batches[min(v.quota.batches/2, len(batches)):] {
		if len(b.entries) < v.LeastBatch(peer) {
			short++
		}
	}
	return short
}

// charge counts a root that a peer is about to sign against somebody's quota. A root that must be spelt out takes ten
// times the room, here and on disk. The signer with most to spare pays for it, or the quickest reader of a quorum would pay for all.
func (l *Ledger) charge(piece, tally, signer int) {
	t, s := &l.tallies[piece][tally], &l.voters[signer]
	switch payer := &l.voters[t.payer]; {
	case len(t.Signers) == 0:
		s.novel, t.payer = s.novel+1, uint16(signer)
	case l.hidden(piece, tally):
		s.novel++
	case !t.refunded && s.novel+1 < payer.novel:
		s.novel, payer.novel, t.payer = s.novel+1, payer.novel-1, uint16(signer)
	}
}

// refund takes a true root off the quota of the peer that pays for it.
func (l *Ledger) refund(piece, tally int) {
	if t := &l.tallies[piece][tally]; len(t.Signers) > 0 && !t.refunded {
		t.refunded = true
		l.voters[t.payer].novel--
	}
}
