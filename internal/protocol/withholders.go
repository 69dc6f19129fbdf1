package protocol

import (
	"slices"
	"time"

	"mete/internal/bitset"
	"mete/internal/job"
)

// A withholder seems alive, yet the pieces that it reads first do not come: it
// lies, or its vault or uplink has stalled. Every honest peer misses the same
// pieces, so they come to suspect the same peers without taking anyone's word.

// sightings is when this peer last looked for withholders, and whom it doubted then.
type sightings struct {
	at       time.Duration
	doubtful []int
}

// countByFirstReader counts a set of pieces by who reads them first. Where a
// quorum reads, no one reader can withhold, so those pieces are left out.
func (p *Peer) countByFirstReader(pieces bitset.Set) []int {
	counts := make([]int, p.job.Peers)
	for i := range pieces.All() {
		if !p.needsQuorum(i) {
			counts[p.order.First(i)]++
		}
	}
	return counts
}

// markEarlyWithholders acts while the links are still busy. Once eight of the typical peer's
// pieces have been seen, it marks the peers that have next to none to show, twice running.
func (p *Peer) markEarlyWithholders() {
	s := &p.hints.sightings
	every := max(p.patience()/2, time.Duration(p.pieces.count)*200*time.Microsecond)
	if p.job.Rule != job.Seal && p.job.Rule != job.Checksum || p.now-max(s.at, p.hints.since) < every || p.complete || p.hints.cutOff {
		return
	}
	seen := slices.Clone(p.pieces.held)
	for _, l := range p.mesh.links {
		if p.reliable(l) {
			for w, word := range l.have {
				seen[w] |= word
			}
		}
	}
	if p.job.Rule == job.Checksum {
		seen.RemoveRange(p.front(), p.pieces.count)
	}
	counts := p.countByFirstReader(seen)
	typical := slices.Sorted(slices.Values(counts))[len(counts)*3/4] // fewer than half lie
	var doubtful, found []int
	for peer, n := range counts {
		if typical >= 8 && n <= typical/6 {
			doubtful = append(doubtful, peer)
			if slices.Contains(s.doubtful, peer) {
				found = append(found, peer)
			}
		}
	}
	s.at, s.doubtful = p.now, doubtful
	p.markWithholders(found)
}

// front is the first stripe of which less than half is held. A file with a checksum is
// pulled in waves from its start, so beyond the front pieces come only by chance.
func (p *Peer) front() (piece int) {
	for s := &p.pieces; piece < s.count; piece += p.job.Peers {
		if end := min(piece+p.job.Peers, s.count); 2*s.held.Count(piece, end) < end-piece {
			return piece
		}
	}
	return p.pieces.count
}

// markLateWithholders follows a stall. It marks the first readers of much that is
// missing, and reports whether there are any.
func (p *Peer) markLateWithholders() bool {
	if !p.job.Declaration.Byzantine {
		return false
	}
	missing := slices.Clone(p.gate.lacking)
	for w, word := range p.pieces.held {
		missing[w] &^= word
	}
	counts := p.countByFirstReader(missing)
	var found []int
	for peer, n := range counts {
		if n >= max(p.pieces.count/p.job.Peers/4, 2) {
			found = append(found, peer)
		}
	}
	slices.SortStableFunc(found, func(a, b int) int { return counts[b] - counts[a] })
	return p.markWithholders(found)
}

// markWithholders marks as many of these peers, from the first, as the
// declaration leaves room for, and reports whether any was not suspect already.
func (p *Peer) markWithholders(peers []int) bool {
	h := &p.hints
	peers = slices.DeleteFunc(peers, func(peer int) bool { return peer == p.self || h.suspect[peer] })
	peers = peers[:min(len(peers), max(p.job.Faulty-h.suspects, 0))]
	for _, peer := range peers {
		h.withholds[peer] = true
	}
	return len(peers) > 0
}
