// Package pipeline moves a job's bytes between the vault, the disk and the node. It does all the blocking
// work that the protocol's core asks for, but for the network, and gives each result back as an event.
//
// A piece goes through these files:
//
//	vault.go       it is read from the vault (or a peer sends it); twice.go reads it again where the path is distrusted
//	disk.go        it is written, and served to peers
//	checksum.go    its file's checksum is computed
//	sync.go        it is made durable, and reported as saved
//	lastpass.go    the last pass reads it from the disk itself, past the page cache
//	publish.go     the copy is moved into place
//	scrub.go       it is read again now and then, to find rot
//
// The node sees only a Disk and a Vault. Buffers, workers and the order of I/O are this package's and the store's alone.
package pipeline

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/depot"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/readback"
	"mete/internal/resolve"
	"mete/internal/source"
)

// Config is what a pipeline needs to know of its job.
type Config struct {
	resolve.Resolved
	depot.Legacy
	Source source.Source
	Out    string
	Log    *slog.Logger

	MaxReads        int64 // the ceiling on chunks read from the vault; 0 is none
	ReadTwice       bool  // read twice whatever no checksum or seal would check in time
	RefusePlaintext bool  // as in source.Reader

	SyncEvery     time.Duration     // 0 is twice a second; only tests set it
	AlwaysOverlap bool              // begin the last pass early however small the copy is; only tests set it
	Rehash        bool              // compute the digest and checksum even of files that are untouched since the last run
	Scrub         time.Duration     // how often to read the whole copy after done; 0 is never
	Checks        *readback.History // what the jobs of an agent share; it may be nil
	// Vacant, if not nil, reports that the output has been taken away. The scrub then repairs nothing.
	Vacant func() bool
	// AwaitPeers, if not nil, is called when the vault no longer has the version of a piece. It returns
	// once wanted ends, as when a peer has sent the piece, or else when it is time to fail for that change.
	AwaitPeers func(wanted context.Context)
	// MaySample, if not nil, reports whether Vault.Sample may yet be called for a piece. It may take the node's lock.
	MaySample func(piece int) bool
}

// A Host is the node that a pipeline works for. Its methods may take the node's lock, so
// the pipeline never calls them from a method that the node calls under that lock.
type Host interface {
	// Step gives the core an event. It does not keep the event's data.
	Step(step.Event)
	// Stop ends the run, and with it the context that Start was given.
	Stop(error)
	Report(event.Event)
	// Repeat asks the core to pay for a second request for some chunks, as the first is far slower than usual.
	Repeat(chunks int, waited time.Duration) bool
	// Complete reports whether the core holds every piece.
	Complete() bool
	// Done reports whether done has been reported, and no piece has been lost since.
	Done() bool
	// OutlastsFullDisk reports whether the run is to go on although a sync has found the disk full.
	OutlastsFullDisk() bool
	// SaveNotes is called at the start of each sync. Calls do not overlap.
	SaveNotes()
	// Republish publishes a finished copy again, which restores its links, empty files and lengths.
	Republish()
}

// shared is what a Disk and its Vault have in common.
type shared struct {
	cfg   Config
	job   *job.Job
	depot *depot.Depot
	host  Host
	disk  *Disk
	vault *Vault

	ctx     context.Context // set by Start
	workers sync.WaitGroup
}

// New returns the two ends of a pipeline. The Disk takes over the depot, and starts and closes both.
func New(cfg Config, kept *depot.Depot, sums *SumNotes, host Host) (*Disk, *Vault) {
	s := &shared{cfg: cfg, job: cfg.Job, depot: kept, host: host}
	kept.FindIn(cfg.Earlier)
	kept.Expect(cfg.InPlace)
	s.disk, s.vault = newDisk(s, sums), newVault(s)
	return s.disk, s.vault
}

// every calls f at an interval until the run ends.
func (s *shared) every(interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			f()
		}
	}
}

// A MismatchError ends a job whose data fails its checksum or its seal. Each further
// run reads this peer's share again, and may well end the same way.
type MismatchError struct {
	Err error
	// Rest is how long other peers may still be in the try that failed. A new try would take their bytes, and fail too.
	Rest time.Duration
}

func (e MismatchError) Error() string { return e.Err.Error() }

// pause sleeps, and reports whether the run is still going on.
func (s *shared) pause(wait time.Duration) bool { return backoff.Sleep(s.ctx, wait) == nil }
