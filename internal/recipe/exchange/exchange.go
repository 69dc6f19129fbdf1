// Package exchange sends pieces as recipes where that pays, and turns recipes back into pieces.
//
// It lies between the swarm's links and the core, which knows nothing of it: the core asks for
// a piece, and is handed its bytes and their root. Visits carry only raw pieces.
//
// Whoever first serves a piece encodes it. Those who receive it keep the recipe, and pass that
// on if their core has stored the piece that it gave. Peers do not tell each other which old copy they have. A recipe is simply tried; if it does
// not give the right root the receiver says Redo, blames nobody, and is sent the next plainer form.
//
//	exchange.go  receiving
//	send.go      choosing a form for each link, and encoding
//	link.go      what is remembered of a neighbour
//	bases.go     the previous version's files
//	blocks.go    the delta that spares its receiver a read
//	pack.go      the delta of a pack
//	proof.go     the hash by which a delta is known to have given its sender's bytes
//	coders.go    the buffers for encoding and decoding
//	cache.go     the recipes that are kept
package exchange

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/recipe"
	"mete/internal/wire"
)

// Config is what an Exchange works with.
type Config struct {
	Job *job.Job
	// ReadPiece fills buf from an offset in a piece of the new copy.
	ReadPiece func(piece, offset int, buf []byte) error
	// Root returns the root of the bytes that the new copy has for a piece, or zero if it has none.
	Root func(piece int) dataset.Hash
	// InPlace, if not nil, returns the roots of a piece's extents that are as in the previous version, and lie in the new copy already; see depot.InPlace.
	InPlace func(piece int) []dataset.Hash
	// Last, if not nil, returns what the previous version has in a piece's own place, or nil. The job must read that anyway.
	Last func(piece int) []byte
	// Unread is nil unless the agent remembers its checks, and is then depot.Patching.Unread. Small changes are then sent as recipe.Blocks.
	Unread func(piece int, data []byte, changed []int64, patch func(digest.Part) (digest.Part, bool)) (forget func())
	// Remembered, if not nil, is depot.Patching.Remembered.
	Remembered func(piece int) digest.Part
	// OpenBase opens the previous version of a file, for reading.
	OpenBase func(file int) (f File, size int64, err error)
	// Previous returns the size of that version, or 0, and whether the file is said to be unchanged. Only packs need it.
	Previous func(file int) (size int64, same bool)
	// Places, if not nil, is as in recipe.Base, for a piece of a file.
	Places func(file int, offset int64, size int) []int64
	// Edited are files that are sure to have deltas. Their bases are opened before it is too late; see Retire.
	Edited []int
	// Recipes are kept in a file with no name, in this folder, of at most this many bytes.
	Folder string
	Room   int64
}

// A File is an open base.
type File interface {
	io.ReaderAt
	io.Closer
}

// Totals says how the bytes that came from other peers were had.
type Totals struct {
	Moved        int64 // on the wire, failed recipes included
	Copied       int64 // from the previous version
	Decompressed int64 // gained over the bytes on the wire
}

// An Exchange serves one peer in one job. Its methods may be called concurrently.
type Exchange struct {
	job        *job.Job
	readPiece  func(int, int, []byte) error
	root       func(int) dataset.Hash
	last       func(int) []byte
	inPlace    func(int) []dataset.Hash
	unread     func(int, []byte, []int64, func(digest.Part) (digest.Part, bool)) func()
	remembered func(int) digest.Part
	bases      *bases
	cache      *cache
	stop       context.CancelFunc

	encoders    *coders[encoder]
	decoders    *coders[decoder]
	encoding    [64]sync.Mutex // by piece, so that links that want the same one wait for each other
	compressing *rate.Limiter  // in bytes
	pace        gauge          // of all links together

	mu     sync.Mutex
	links  map[step.LinkID]*link
	totals Totals
}

type decoder struct {
	recipe.Decoder
	piece []byte
}

// workspace bounds the buffers of the encoders, and those of the decoders. Each needs up to about 8 pieces.
const workspace = 24 << 20

// New returns an Exchange, which must be closed.
func New(cfg Config) *Exchange {
	ctx, stop := context.WithCancel(context.Background())
	cores := runtime.GOMAXPROCS(0)
	workers := max(min(cores, 8, workspace/(8*cfg.Job.Layout.PieceSize())), 1)
	pace := compressPerCore * max(cores/4, 1)
	x := &Exchange{job: cfg.Job, readPiece: cfg.ReadPiece, root: cfg.Root, bases: newBases(ctx, cfg), stop: stop,
		cache: newCache(cfg.Folder, cfg.Room, cfg.Job.Layout.Pieces()), links: map[step.LinkID]*link{}, compressing: rate.NewLimiter(rate.Limit(pace), pace),
		encoders: newCoders[encoder](min(workers, 4)), decoders: newCoders[decoder](workers)}
	if x.inPlace, x.last, x.unread = cfg.InPlace, cfg.Last, cfg.Unread; cfg.InPlace == nil || !step.TakesUnread(cfg.Job) {
		x.inPlace = func(int) []dataset.Hash { return nil }
	}
	if x.remembered = cfg.Remembered; x.remembered == nil {
		x.remembered = func(int) digest.Part { return nil }
	}
	return x
}

// Retire comes before the new copy is published, which may be in the old one's place. No more
// bases are opened, and those that are open soon give up their room on disk.
func (x *Exchange) Retire() { x.bases.retire() }

// Close lets go of all files.
func (x *Exchange) Close() {
	x.stop()
	x.bases.close()
	x.cache.close()
}

// Totals is the count so far.
func (x *Exchange) Totals() Totals {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.totals
}

func (x *Exchange) count(moved, copied, decompressed int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.totals.Moved += int64(moved)
	x.totals.Copied += int64(copied)
	x.totals.Decompressed += int64(decompressed)
}

// Up begins a link of the swarm.
func (x *Exchange) Up(id step.LinkID) { x.up(id, false) }

// UpWithoutBase is Up for a neighbour that was not entitled to the previous version. Its pieces are compressed at most.
func (x *Exchange) UpWithoutBase(id step.LinkID) { x.up(id, true) }

func (x *Exchange) up(id step.LinkID, baseless bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.job.Layout.PieceSize() <= recipe.MaxPiece {
		x.links[id] = &link{pieces: x.job.Layout.Pieces(), baseless: baseless}
	}
}

// Down ends any link.
func (x *Exchange) Down(id step.LinkID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.links, id)
}

// link returns nil for a link that carries no recipes.
func (x *Exchange) link(id step.LinkID) *link {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.links[id]
}

// Asked notes a request on its way out. Only the pieces that were asked for are decoded.
func (x *Exchange) Asked(id step.LinkID, want *wire.Want) {
	if l := x.link(id); l != nil {
		l.ask(want.Pieces)
	}
}

// A Wire is the sending end of a link.
type Wire interface {
	Send(wire.Message)
	Serve(piece, size int, check wire.Check)
	Flush()
}

// Receive takes a message, and either hands the core an event or answers on w. A Recipe or Redo
// that no honest peer would send goes to the core as it is, which ends the link for it.
func (x *Exchange) Receive(id step.LinkID, w Wire, message wire.Message, core func(step.Event)) {
	switch m := message.(type) {
	case *wire.Recipe:
		if l := x.link(id); l != nil && l.admit(m.Index) {
			if l.baseless && recipe.UsesBase(m.Data) || !x.decode(id, l, m, core) {
				l.wasted.Add(int64(len(m.Data)))
				x.count(len(m.Data), 0, 0)
				w.Send(&wire.Redo{Piece: m.Index, Check: m.Check})
				w.Flush()
			}
			return
		}
	case *wire.Redo:
		if l := x.link(id); l != nil && l.redo(m.Piece) {
			w.Serve(m.Piece, x.job.Layout.Piece(m.Piece).Size, m.Check)
			w.Flush()
			return
		}
	}
	e := step.Receive(x.job, id, message)
	if m, ok := message.(*wire.Piece); ok {
		x.count(len(m.Data), 0, 0)
		if l := x.link(id); l != nil {
			e.Wasted = int(l.wasted.Swap(0))
		}
		if e.Copy.Intact() && !recipe.Compressible(m.Data) {
			x.cache.keep(key{m.Index, compressed}, e.Copy.Root(), nil) // so that it need not be read to find that out
		}
	}
	core(e)
}

// unmoved returns the root that a piece has in its place, if a delta says that the piece is as it was, and its proof bears that out. The piece is no pack.
func (x *Exchange) unmoved(d *decoder, piece int, made, proof []byte) []dataset.Hash {
	if at := x.job.Layout.Piece(piece); x.inPlace(piece) == nil || !d.IsUnmoved(made, at.Offset, at.Size) {
		return nil
	}
	return x.provedInPlace(piece, proof)
}

// A baseOf is the base for one piece's delta.
type baseOf struct {
	x     *Exchange
	base  *base
	piece int
}

// ReadAt asks Config.Last for a window that is most of the piece's own place.
func (b baseOf) ReadAt(buf []byte, offset int64) (int, error) {
	at := b.x.job.Layout.Piece(b.piece)
	if from := offset - at.Offset; b.x.last != nil && 0 <= from && from+int64(len(buf)) <= int64(at.Size) && len(buf) > at.Size/2 {
		if last := b.x.last(b.piece); last != nil {
			return copy(buf, last[from:]), nil
		}
	}
	return b.base.ReadAt(buf, offset)
}

// decode reports whether a recipe gave the piece that its sender has.
func (x *Exchange) decode(id step.LinkID, l *link, m *wire.Recipe, core func(step.Event)) bool {
	at, form := x.job.Layout.Piece(m.Index), compressed
	made, proof := cutProof(m.Data)
	if recipe.UsesBase(made) {
		form = delta
	}
	d := x.decoders.take()
	defer x.decoders.giveBack(d)
	d.piece = slices.Grow(d.piece[:0], at.Size)[:at.Size]
	var b *base
	var unread []dataset.Hash
	copied, err := at.Size, error(nil)
	blocks, isBlocks := recipe.ParseBlocks(made, at.Offset, at.Size)
	if form == compressed {
		copied, err = d.Decode(d.piece, made, nil)
	} else if at.Pack {
		unread, copied, err = x.decodePack(d, m.Index, made)
	} else if b = x.bases.acquire(m.Index); b == nil {
		return false
	} else if isBlocks {
		var done func()
		unread, done, err = x.decodeBlocks(b, m.Index, d.piece, blocks)
		copied -= len(blocks.Changed) * digest.BlockSize
		defer done()
	} else if unread = x.unmoved(d, m.Index, made, proof); unread == nil {
		copied, err = d.Decode(d.piece, made, baseOf{x, b, m.Index})
	}
	if b != nil {
		defer x.bases.release(b)
	}
	if err != nil {
		return false
	}
	var e step.Received
	if p := (&wire.Piece{Index: m.Index, Check: m.Check, Data: d.piece}); unread != nil {
		e = step.ReceiveBeside(x.job, id, p, unread)
	} else {
		e = step.Receive(x.job, id, p)
	}
	root, stays := e.Copy.Root(), unread != nil && !at.Pack && !isBlocks
	if !e.Copy.Intact() || isBlocks && root != blocks.Root {
		return false
	} else if form == delta && !stays && !bytes.Equal(proof, x.proofOf(m.Index, root, step.DigestPart(e, step.Held{Index: m.Index, Root: root}), d.piece)) {
		return false
	}
	if b != nil {
		if b.luck.hit(); unread != nil {
			b.stay(at)
		}
	}
	// The recipe is kept under the root that it gave here, so it is served only if the core stores that root.
	if (!stays || x.hasWeakRoot(m.Index)) && x.root(m.Index) == (dataset.Hash{}) { // any other that stays is made again without a read
		x.cache.keep(key{m.Index, form}, root, m.Data)
	}
	x.count(len(m.Data), copied, max(at.Size-copied-len(m.Data), 0))
	e.Wire, e.Wasted = len(m.Data), int(l.wasted.Swap(0))
	core(e)
	return true
}
