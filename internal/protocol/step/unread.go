package step

import (
	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// TakesUnread reports whether a job's core can do without some of a piece's bytes. The signed rules hold each piece to their spot checks.
func TakesUnread(j *job.Job) bool { return j.Rule == job.Crash || j.Rule == job.Seal }

// ReceiveBeside is Receive for a piece that lacks some extents, because this peer's disk has them in place.
// unread has the roots of those, and zeros for the others. The job must be one that TakesUnread.
func ReceiveBeside(j *job.Job, link LinkID, p *wire.Piece, unread []dataset.Hash) Received {
	r := Received{Link: link, Message: p}
	if root := job.JoinRoots(j.RootsBeside(p.Index, p.Data, unread)); wire.CheckOf(root) == p.Check {
		r.Copy = Copy{piece: p.Index, root: root, data: p.Data, unread: unread}
	}
	return r
}

// Unread returns what ReceiveBeside was given, if the event that brought a piece's bytes came from there, and otherwise nil.
func Unread(e Event, of Held) []dataset.Hash {
	if r, ok := e.(Received); ok && r.Copy.piece == of.Index && r.Copy.root == of.Root {
		return r.Copy.unread
	}
	return nil
}
