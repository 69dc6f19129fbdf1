package adversary

import (
	"slices"

	"mete/internal/job"
	"mete/internal/wire"
)

// A team settles a wave only if every member signs all of it. These attacks spoil that, and prove nothing.

// CanForge reports whether some peers hold a quorum of the first readers of a lane.
// That is the chance which a job's risk allows. Without it, no attack can win.
func CanForge(j *job.Job, liars []int) bool {
	table, orders, lies := j.QuorumTable(), j.Orders(), make([]bool, j.Peers)
	for _, peer := range liars {
		lies[peer] = true
	}
	for piece := range min(j.Layout.Pieces(), j.Peers) { // the first stripe has one of each lane
		held := 0
		for rank, peer := range orders.Voters(piece) {
			if lies[peer] {
				held++
			}
			if held >= table.Need(rank+1) {
				return true
			}
		}
	}
	return false
}

// byWave cuts a list of pieces, in ascending order, where a new wave begins.
func (k *knowledge) byWave(pieces []int) (waves [][]int) {
	for n, i := range pieces {
		if n == 0 || k.orders.Lanes.Wave(i) != k.orders.Lanes.Wave(pieces[n-1]) {
			waves = append(waves, nil)
		}
		waves[len(waves)-1] = append(waves[len(waves)-1], i)
	}
	return waves
}

// skipOne signs nearly as much as any other, and so is never suspected. Each liar leaves out another piece.
func skipOne(l *liar) {
	for _, wave := range l.byWave(l.part(l.self)) {
		at := l.rand.IntN(len(wave))
		l.oblige(slices.Delete(wave, at, at+1))
	}
}

// maskWaves gives half of the fleet its waves. The rest get, under the same numbers, true claims
// that count for nothing. So those who could read in its place may see no need to.
func maskWaves(l *liar) {
	part := l.part(l.self)
	var others []int
	for i := range l.pieces {
		if _, signed := l.claimed[i]; !signed && !slices.Contains(part, i) {
			others = append(others, i)
		}
	}
	for n, wave := range l.byWave(part) {
		if n >= len(others) {
			return
		}
		for _, i := range append(wave, others[n]) {
			if _, signed := l.claimed[i]; !signed {
				l.claimed[i] = l.trueRoot(i)
			}
		}
		l.nextBatch(func(peer int) (claims []wire.Claim) {
			for _, i := range [][]int{wave, others[n : n+1]}[peer%2] {
				claims = append(claims, wire.Claim{Piece: i, Root: l.claimed[i]})
			}
			return claims[:min(len(claims), l.job.LongestBatch())]
		})
	}
}

// misname passes on the batches of others under the name of a list that nobody has, however they are asked for.
func misname(l *liar) {
	l.overhear(func(batch *wire.Claims) {
		l.publish(wire.NoteID{Kind: wire.ClaimsNote, Peer: batch.Signer, Seq: batch.Seq},
			always(&wire.Claims{Signer: batch.Signer, Seq: batch.Seq, List: l.rand.Int64(), Signature: batch.Signature}))
	})
}
