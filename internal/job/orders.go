package job

import (
	"iter"

	"mete/internal/order"
	"mete/internal/quorum"
)

// QuorumTable computes how many of a lane's first readers settle a root. Only the quorum rule has
// teams: under the checksum rule each peer must own a lane, as that is its part of the first reading.
func (j *Job) QuorumTable() *quorum.Table {
	if pieces := j.Layout.Pieces(); j.Rule != Quorum || pieces < j.Peers {
		return quorum.NewTable(j.Peers, j.Liars, min(pieces, j.Peers), j.Declaration.Risk)
	}
	return quorum.TeamTable(j.Peers, j.Liars, j.Declaration.Risk)
}

// Orders says who reads each piece. Where one reader is enough, a piece has an order of its own,
// so that a dead peer's work scatters widely. Where a quorum is needed, it has its lane's.
// It is not safe for concurrent use.
type Orders struct {
	Lanes *order.Lanes

	job    *Job
	own    *order.Order
	shared bool // quorums go by lanes
}

// Orders derives them from the job's name.
func (j *Job) Orders() *Orders {
	t := j.QuorumTable()
	lanes := order.NewLanes(j.ID, j.Peers, t.Team(), j.Layout.Pieces())
	if j.Rule == Checksum { // its bill goes by the longest run of liars, which is seldom longer than this
		lanes.Huddle(8)
	}
	return &Orders{job: j, own: order.New(j.ID, j.Peers), shared: t.Lanes() > 0, Lanes: lanes}
}

// Readers yields (rank, peer) for every peer, from a piece's first reader to its last.
func (o *Orders) Readers(piece int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		if j := o.job; j.Liars > 0 && (j.Rule == Quorum || j.Rule == Checksum && j.ByQuorum(j.Layout.FileOf(piece))) {
			o.Voters(piece)(yield)
		} else {
			o.own.Readers(piece)(yield)
		}
	}
}

// Voters is the order that a quorum on a piece goes by, whoever reads it first: its lane's, if the table has lanes.
func (o *Orders) Voters(piece int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		if o.shared {
			o.Lanes.Readers(o.Lanes.Of(piece))(yield)
		} else {
			o.own.Readers(piece)(yield)
		}
	}
}

// First returns a piece's first reader, which is the same in both.
func (o *Orders) First(piece int) int { return o.Lanes.Of(piece) }
