package step

import "mete/internal/job"

// Lent is an Event: a piece from a node that works on another job. Only a seal can make the core take it. Make it with Borrow.
type Lent struct{ Copy Copy }

// Borrow hashes a piece that a lender has sent. Like Receive, it may be called by many goroutines at once.
func Borrow(j *job.Job, piece int, data []byte) Lent {
	root, part := j.Hash(piece, data)
	return Lent{Copy{piece: piece, root: root, data: data, part: part, followers: true}}
}
