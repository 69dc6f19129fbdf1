package order

import (
	"iter"
	"slices"

	"mete/internal/dataset"
)

// mostWaves bounds the signatures of a night. Nothing moves until the first wave is read,
// so fewer would cost time; see journal/teams-and-lanes.md.
const mostWaves = 32

// Lanes gives the orders that quorums go by. A quorum's risk is divided among all the orders
// that there are, so here pieces share them: a lane is all the pieces that one peer, its owner,
// is first to read, and is named by that peer.
//
// One shuffle seats the fleet round a table, and each run of so many seats is a team. A lane's order
// goes round its owner's team, and then on to the tail: the seats at certain distances from the
// owner's. Peers that are left over own no lane, and read only in tails. So:
//
//   - An order is a list of seats that is fixed apart from the shuffle, and thus uniformly random.
//   - All lanes of a team begin with the same peers, so that risk is taken once for each team.
//   - A peer has each rank in one lane at most, but for the last ranks, which are fewer than a team.
//
// With teams of one, every peer owns a lane, and is also first in its pieces' own Order.
// Lanes never change once they are in use.
type Lanes struct {
	pieces, team int
	owners       int // the seats before this one are in teams

	peerAt, seatOf []uint16
	// far is the distances that lead out of the team from any of its seats, in the order of the tail.
	far, placeOf []uint16 // both less the team's size

	deck  deck
	draws []draw // by stripe, which here has a piece for each owner
}

// NewLanes seats a fleet of 1 to 65,535 peers in teams of one size, of which there are at least two unless that is 1.
func NewLanes(seed dataset.Hash, peers, team, pieces int) *Lanes {
	if team < 1 || team > 1 && peers < 2*team {
		panic("order: no fleet has such teams")
	}
	l := &Lanes{pieces: pieces, team: team, owners: peers / team * team,
		peerAt: permutation[uint16](stream(seed, []byte("seats")), peers),
		far:    permutation[uint16](stream(seed, []byte("tail")), peers-2*team+1)}
	l.seatOf, l.placeOf, l.deck = inverse(l.peerAt), inverse(l.far), newDeck(seed, l.owners)
	for stripe := 0; stripe*l.owners < pieces; stripe++ {
		l.draws = append(l.draws, newDraw(stripeKeys(seed, stripe), l.owners))
	}
	return l
}

// Huddle has each tail begin with the so many seats that follow the team. Neighbouring lanes then share
// their first readers, so there are fewer chances for a long run of liars at the head of one.
func (l *Lanes) Huddle(seats int) {
	slices.SortStableFunc(l.far, func(a, b uint16) int { return min(int(a), seats) - min(int(b), seats) })
	l.placeOf = inverse(l.far)
}

func inverse(perm []uint16) []uint16 {
	back := make([]uint16, len(perm))
	for i, to := range perm {
		back[to] = uint16(i)
	}
	return back
}

// Team is the number of peers in a team.
func (l *Lanes) Team() int { return l.team }

// InTeam reports whether there are teams, and a peer is in that of a piece.
func (l *Lanes) InTeam(piece, peer int) bool {
	return l.team > 1 && l.Rank(l.Of(piece), peer) < l.team
}

// Spared is how many pieces a peer need not read for being in no team.
func (l *Lanes) Spared(peer int) int {
	if int(l.seatOf[peer]) < l.owners {
		return 0
	}
	return l.pieces * l.team / l.owners
}

// Of returns the lane of a piece.
func (l *Lanes) Of(piece int) int {
	cuts, place := &l.draws[piece/l.owners], piece%l.owners
	if l.team == 1 {
		return int(l.deck.deal(cuts, uint32(place)))
	}
	// The teams take turns, so that they share even the last stripe evenly.
	teams, turn := l.owners/l.team, (place+int(cuts[0]))%l.owners
	return int(l.peerAt[turn%teams*l.team+turn/teams])
}

// Pieces yields the pieces of a lane, one from each stripe. It looks at every piece of the job.
func (l *Lanes) Pieces(lane int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for piece := range l.pieces {
			if l.Of(piece) == lane && !yield(piece) {
				return
			}
		}
	}
}

// Wave numbers the run of stripes in which a piece lies. A reader signs once for each.
func (l *Lanes) Wave(piece int) int {
	stripes := len(l.draws)
	return piece / l.owners * min(stripes, mostWaves) / stripes
}

// Readers yields (rank, peer) for every peer, from a lane's owner to its last reader.
func (l *Lanes) Readers(lane int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for rank := range l.peerAt {
			if !yield(rank, l.Reader(lane, rank)) {
				return
			}
		}
	}
}

// Reader returns the peer that has a rank in a lane.
func (l *Lanes) Reader(lane, rank int) int {
	peers, owner := len(l.peerAt), int(l.seatOf[lane])
	toEnd := l.team - owner%l.team // the distance to the first seat past the team
	var distance int
	switch near := rank - l.team - len(l.far) + 1; {
	case rank < toEnd:
		distance = rank
	case rank < l.team:
		distance = peers + rank - l.team
	case near < 1:
		distance = l.team + int(l.far[rank-l.team])
	case near >= toEnd: // the seats just past the team
		distance = near
	default: // and just before it
		distance = peers + near - l.team
	}
	return int(l.peerAt[wrap(uint32(owner+distance), uint32(peers))])
}

// Rank returns a peer's rank in a lane.
func (l *Lanes) Rank(lane, peer int) int {
	peers, owner, seat := len(l.peerAt), int(l.seatOf[lane]), int(l.seatOf[peer])
	distance := (seat - owner + peers) % peers
	switch {
	case seat/l.team == owner/l.team:
		return (seat - owner + l.team) % l.team
	case distance < l.team:
		return peers - l.team + distance
	case distance > peers-l.team:
		return distance
	}
	return l.team + int(l.placeOf[distance-l.team])
}

// At returns the lane in which a peer has a rank, where teams are of one.
func (l *Lanes) At(peer, rank int) int {
	if l.team > 1 {
		panic("order: with teams, a peer need not have every rank")
	}
	peers, distance := len(l.peerAt), 0
	if rank > 0 {
		distance = 1 + int(l.far[rank-1])
	}
	return int(l.peerAt[(int(l.seatOf[peer])-distance+peers)%peers])
}
