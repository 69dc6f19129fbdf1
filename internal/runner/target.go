package runner

import (
	"context"
	"math"
	"time"

	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/replica"
)

// A Target is where a version goes: all that the commands do differently.
// Its methods are called by the goroutine that called Run, and for each try in this order.
type Target interface {
	// Prepare chooses the place for a job. p comes filled in for a plain copy at the peer's Out.
	Prepare(ctx context.Context, j *job.Job, p *Place) error
	// Begin is called when the job has inherited all that it can, just before its node starts.
	Begin(peer node.Config, inherited replica.Imported) error
	// Check is called while the node runs: at first, after each Commit, and once the wait that it returns is over. An error stops the node.
	Check(ctx context.Context) (wait time.Duration, err error)
	// Commit is called when the copy is done, and again after each repair. An error stops the node.
	Commit(ctx context.Context, digest string) error
	// Recover is told of a try that failed, once its node has stopped. It reports whether it has cleared the way
	// for another at once, as by making room. It must not do so without end.
	Recover(ctx context.Context, f Failure) (again bool)
}

// Never is the wait of a Target that has nothing to check.
const Never time.Duration = math.MaxInt64

// A Place is where a job's copy goes. The fields that node.Config also has mean the same there.
type Place struct {
	Out, Base, StandsFor string
	Policy               depot.Policy
	Report               func(event.Event)
	Vacant               func() bool
	// Older are the copies to inherit from, besides any at Out.
	Older []*replica.Replica
}

// A Stage says how far a try has come.
type Stage int

// The stages, in order.
const (
	Resolving  Stage = iota // there is no job yet
	Inheriting              // older copies may hold bytes that the job has yet to take
	Syncing                 // it has taken them all
	Serving                 // it has been done
)

// A Failure describes a try that left no complete copy, or that the Target stopped.
type Failure struct {
	Err   error
	Stage Stage
	// FoundWrong says that some bytes on the disk were found not to be the job's.
	FoundWrong bool
	// DropSpares removes some of the files that earlier jobs left unfinished, if the disk was full and that can help. It reports whether it did.
	// The runner calls it after a Recover that has not cleared the way.
	DropSpares func() bool
}
