package order

import "slices"

// Teams let many pieces share their first readers, so that a quorum of those readers takes its risk
// once for each team and not once for each piece. docs/design/security.md has the argument.
//
// One shuffle lines the fleet up, and each run of so many peers is a team. The teams take turns at
// the pieces. A piece's order goes round its team, and then on through the piece's own draws. Those
// are independent of the shuffle, so the order is still uniformly random, and the work of a silent
// member still scatters over the whole fleet. Peers that are left over read only in the place of others.
type teams struct {
	team     int      // its size, or 0 if there are none
	members  []uint16 // team after team
	leftOver []uint16
	// turns says, by round, which team has the first piece. In a fixed sequence,
	// one team would get all the large pieces of a tree whose files are alike.
	turns []uint16
}

// InTeams puts a team of so many peers at the head of every order. It must come before any walk, and returns o.
func (o *Order) InTeams(size int) *Order {
	if size > 0 {
		line, inTeams := permutation[uint16](stream(o.seed, []byte("teams")), o.peers), o.peers/size*size
		o.team, o.members, o.leftOver = size, line[:inTeams], line[inTeams:]
		o.turns = permutation[uint16](stream(o.seed, []byte("turns")), o.peers)
	}
	return o
}

// Spared is how many of a job's pieces a peer need not read because it is in no team.
func (o *Order) Spared(peer, pieces int) int {
	if !slices.Contains(o.leftOver, uint16(peer)) {
		return 0
	}
	return (pieces*o.team + len(o.members) - 1) / len(o.members)
}

// teamOf returns a piece's team, and which of its members reads first. They take turns at that.
func (t *teams) teamOf(piece int) (members []uint16, first int) {
	if t.team == 0 {
		return nil, 0
	}
	count := len(t.members) / t.team
	round := piece / count
	team := (piece + int(t.turns[round%len(t.turns)])) % count
	return t.members[team*t.team : (team+1)*t.team], round % t.team
}
