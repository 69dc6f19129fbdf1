package job

import (
	"mete/internal/order"
	"mete/internal/quorum"
)

// How many neighbouring pieces have the same first reader, who can then ask for them in one range. See journal/vault-speed.md.
const (
	shortestRun, longestRun = 1 << 20, 16 << 20 // bytes
	runsPerPeer             = 32                // at least, so that a change to a small part of the data still has many readers
)

// ReaderOrders returns the readers of each piece. A job in which any piece needs a quorum has no runs, nor has a seal's table.
func (j *Job) ReaderOrders() *order.Order {
	if j.Rule == Quorum {
		return order.New(j.Orders(), j.Peers).InTeams(j.QuorumTable().Team())
	}
	pieces, _ := j.Pages()
	run := min(longestRun/j.Layout.PieceSize(), pieces/(runsPerPeer*j.Peers))
	for n := 0; run > 1 && n < len(j.Files); n++ {
		if j.ByQuorum(n) && j.Files[n].Size > 0 || run*j.Layout.PieceSize() < shortestRun {
			run = 1
		}
	}
	return order.New(j.Orders(), j.Peers).InRuns(max(run, 1), pieces)
}

// QuorumTable computes how many matching claims settle a piece of this job. It goes with ReaderOrders. Only the quorum rule
// has teams, since a piece that one reader settles would fall to the next in its team whenever that reader died.
func (j *Job) QuorumTable() *quorum.Table {
	if j.Rule == Quorum {
		return quorum.TeamTable(j.Peers, j.Liars, j.Layout.Pieces(), j.Risk())
	}
	return j.tableWithoutTeams()
}

// tableWithoutTeams is for a job in which each piece has first readers of its own.
// It also decides whether any job needs a seed, and so has a part in the job's ID.
func (j *Job) tableWithoutTeams() *quorum.Table {
	return quorum.NewTable(j.Peers, j.Liars, j.Layout.Pieces(), j.Risk())
}
