package job

import (
	"math/bits"
	"strconv"

	"mete/internal/order"
	"mete/internal/quorum"
)

// How many neighbouring pieces have the same first reader, who can then ask for them in one range. See journal/vault-speed.md.
const (
	shortestRun, longestRun = 1 << 20, 16 << 20 // bytes
	runsPerPeer             = 32                // at least, so that a change to a small part of the data still has many readers
)

// ReaderOrders returns the readers of each piece.
func (j *Job) ReaderOrders() *order.Order {
	drawn := order.New(j.Orders(), j.Peers)
	switch pieces, _ := j.Pages(); {
	case j.Rule == Quorum:
		return drawn.InTeams(j.QuorumTable().Team())
	case j.KeepsReaders():
		return drawn.Led(j.firstReaders(), j.runLength())
	default:
		return drawn.InRuns(j.runLength(), pieces)
	}
}

// KeepsReaders reports whether the first readers of the data follow from the names of members and files, and so stay much the same
// from one job to the next. Where a vote may settle a piece, liars must not know its readers beforehand.
func (j *Job) KeepsReaders() bool {
	return j.Rule == Crash || j.Rule == Seal || j.Rule.Signed() && j.Liars == 0
}

// dealByName returns the first reader of each piece, but for those of a seal's table.
func (j *Job) dealByName() []uint16 {
	everyone := make([]int, j.Peers)
	for peer := range everyone {
		everyone[peer] = peer
	}
	return j.FirstReadersAmong(everyone, nil)
}

// FirstReadersAmong deals to some members the pieces of the data that are not taken. It returns an index into those for each piece.
func (j *Job) FirstReadersAmong(members []int, taken func(piece int) bool) []uint16 {
	names := make([]string, len(members))
	for n, peer := range members {
		if names[n] = strconv.Itoa(peer); peer < len(j.Members) {
			names[n] = j.Members[peer]
		}
	}
	return order.ByName(names, j.spans(), j.runLength(), taken)
}

// spans lists the packs and the larger files of the data.
func (j *Job) spans() (spans []order.Span) {
	pieces, _ := j.Pages()
	for first := 0; first < pieces; {
		file := j.Layout.Piece(first).File
		_, end := j.Layout.FilePieces(file)
		spans, first = append(spans, order.Span{Name: j.Files.At(file).Name, Pieces: end - first}), end
	}
	return spans
}

// runLength is 1 for a job in which any piece needs a quorum. Where readers are kept it is a power of two, so that it seldom changes.
func (j *Job) runLength() int {
	pieces, _ := j.Pages()
	run := max(min(longestRun/j.Layout.PieceSize(), pieces/(runsPerPeer*j.Peers)), 1)
	if j.KeepsReaders() {
		run = 1 << (bits.Len(uint(run)) - 1)
	}
	for n := 0; run > 1 && n < j.Files.Len(); n++ {
		if !j.KeepsReaders() && j.ByQuorum(n) && j.Files.Size(n) > 0 || run*j.Layout.PieceSize() < shortestRun {
			run = 1
		}
	}
	return run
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
