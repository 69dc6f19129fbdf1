package node

import (
	"context"
	"time"

	"mete/internal/bitset"
	"mete/internal/event"
	"mete/internal/pipeline"
	"mete/internal/protocol/step"
	"mete/internal/source"
)

// Pieces is the copy on disk, as the event loop sees it. pipeline.Disk is the real one.
// Results come back as events, through pipeline.Host, so any method is free to leave its work to other goroutines.
type Pieces interface {
	NoteReadOnce()
	// KeepIntact comes first, and returns the pieces of files that need not be hashed again.
	KeepIntact(halt <-chan struct{}) bitset.Set
	Start(context.Context)
	Close() error

	// These are called under the node's lock. They neither wait nor call the Host.
	Do(step.Effect) // a Settle, Drop, Load or Hash
	Doubted() bool
	Misshapen() bool

	// Lend returns memory for a piece that is arriving, from which Put need not copy it, or nil. It does not wait.
	Lend(piece, size int) (buf []byte, giveBack func())
	// View calls use with a slice of a piece, if that is in memory, and reports whether it did. use must not wait.
	View(piece, offset, size int, use func([]byte)) bool

	// These may wait for the disk, which slows the link or read that calls them.
	Put(s step.Store, cause step.Event) (ok bool) // the data is lent only for the call
	ReadAt(piece, offset int, buf []byte) error
	Sync() error
	SyncOrStop()
	Publish() (pipeline.Published, bool)
}

// Reads is the vault, as the event loop sees it. pipeline.Vault is the real one. No method waits or calls the Host.
type Reads interface {
	StartPiece(piece int)
	CancelPiece(piece int)
	StartChunk(chunk int64)
	CancelChunk(chunk int64)
	// Sample is the exception: it waits while it reads one byte of a piece, for the sake of the answer's headers.
	Sample(ctx context.Context, piece int) error

	Count() int64
	Arrivals() int64
	Outage() bool
	Trouble() string
	HeldByDisk() bool
	StopIfUnreadable(waits func() bool)
}

// A MismatchError is what Run returns if the data fails its checksum or its seal.
type MismatchError = pipeline.MismatchError

func (n *Node) openPipeline() {
	c := &n.cfg
	n.pieces, n.reads = pipeline.New(pipeline.Config{Resolved: c.Resolved, Legacy: c.Legacy, Source: source.WatchDigests(c.Source, n.sawDigest), Out: c.Out, Log: c.Log,
		MaxReads: c.MaxReads, ReadTwice: c.ReadTwice, RefusePlaintext: !c.ReadTwice && !c.Policy.ReadOnce,
		Rehash: c.Rehash, Scrub: c.Scrub, Checks: c.Checks, Vacant: c.Vacant, AwaitPeers: c.AwaitPeers, MaySample: n.maySample}, n.depot, n.sums, pipelineHost{n})
}

// pipelineHost is the node as a pipeline.Host.
type pipelineHost struct{ *Node }

func (h pipelineHost) Step(e step.Event)    { h.step(e) }
func (h pipelineHost) Stop(err error)       { h.stop(err) }
func (h pipelineHost) Report(e event.Event) { h.report(e) }
func (h pipelineHost) SaveNotes()           { h.saveOwnVault(); h.saveFarewells() }
func (h pipelineHost) Republish()           { h.finish() }

func (h pipelineHost) Repeat(chunks int, waited time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Repeat(int64(chunks), waited)
}

func (h pipelineHost) Complete() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Status().Complete
}

func (h pipelineHost) Done() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.done
}

// OutlastsFullDisk is true for a finished copy. It has nothing left to record but what it hears
// of other peers, and they may still need it. An agent stops all the same, so as to make room.
func (h pipelineHost) OutlastsFullDisk() bool {
	h.spare.save(true)
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.done && h.core.Status().Complete && h.cfg.Linger != Forever
}
