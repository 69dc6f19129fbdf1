package node

import (
	"context"
	"errors"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/state"
)

// Where peers may lie, a digest that comes with reads (see digests.go) is taken only from the vault, since a false one would fail the job.
// Other peers only say that a file has one, in the claims and vouches by which its pieces settle. That is a rumour.
// Before a node publishes, it reads one byte of each such file that it has not read anyway. So a false rumour costs it one chunk.
//
// A follower should read nothing. It is content if the members endorse its copy, which they do after their own checks.

// rumoursNote has the offset of each rumour's piece, by the file's name. It outlasts the job, as the pieces do.
var rumoursNote = state.Gob[map[string]int64](state.Rumours)

const (
	// endorsementWait is how long a follower waits before it asks the vault. Members that fail the digest endorse nothing.
	endorsementWait = time.Minute
	samplesAtOnce   = 16
)

// rumours are those that a node has yet to look into. They are under the node's lock.
type rumours struct {
	pieces  map[int]int // by file, the piece to sample, which is not reported as saved until then
	unnoted bool
	looking bool
}

// heedsRumours reports whether this node may get a file from peers that it does not trust, and has no hash for it.
// A pack's files are too small to need this: their readers hold each to its digest as it arrives.
func (n *Node) heedsRumours(file int) bool {
	j := n.job
	return j.Declaration.Byzantine && (j.Liars > 0 || n.cfg.Follows()) && len(j.SealPages) == 0 && n.cfg.Home != "" && !n.cfg.SumsWaived &&
		j.Files.Size(file) > 0 && !j.Files.At(file).Checksum.Known() && !j.Layout.Packed(file)
}

// isDigested is protocol.Config.Digested. The lock is held.
func (n *Node) isDigested(piece int) bool {
	at, late := n.job.Layout.Piece(piece), &n.peerSums.late
	_, rumoured := late.rumours.pieces[at.File]
	return !at.Pack && (rumoured || late.sums[at.File].Known() || n.job.Files.At(at.File).Checksum.Algorithm() == dataset.VaultSHA256)
}

// hearRumour is called with the lock held.
func (n *Node) hearRumour(piece int) {
	r, file := &n.peerSums.late.rumours, n.job.Layout.Piece(piece).File
	if _, heard := r.pieces[file]; !heard && n.heedsRumours(file) && !n.peerSums.needless {
		r.pieces[file], r.unnoted = piece, true
	}
}

// recallRumours takes up those that earlier runs have left.
func (n *Node) recallRumours() error {
	r := &n.peerSums.late.rumours
	if r.pieces = map[int]int{}; n.cfg.Home == "" {
		return nil
	}
	noted, err := rumoursNote.ReadIfAny(n.cfg.Home)
	for name, offset := range noted {
		if file, found := dataset.Search(n.job.Files, name); found && n.heedsRumours(file) {
			first, end := n.job.Layout.FilePieces(file)
			r.pieces[file] = min(first+int(offset/int64(n.job.Layout.PieceSize())), end-1)
		}
	}
	return err
}

// unnotedRumours returns what the note should have, or nil if it has that. The lock is held.
func (n *Node) unnotedRumours() (note map[string]int64) {
	if r := &n.peerSums.late.rumours; r.unnoted {
		note, r.unnoted = map[string]int64{}, false
		for file, piece := range r.pieces {
			note[n.job.Files.At(file).Name] = n.job.Layout.Piece(piece).Offset
		}
	}
	return note
}

// maySample is pipeline.Config.MaySample.
func (n *Node) maySample(piece int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	sampled, rumoured := n.peerSums.late.rumours.pieces[n.job.Layout.Piece(piece).File]
	return rumoured && sampled == piece
}

// looksIntoRumours is for a job that has every piece. If it reports true, completed is called again once they are answered. The lock is held.
func (n *Node) looksIntoRumours() bool {
	late := &n.peerSums.late
	r := &late.rumours
	for file := range r.pieces {
		if late.sums[file].Known() || n.core.HasReadOf(file) {
			n.dropRumour(file)
		}
	}
	if len(r.pieces) > 0 && !r.looking {
		r.looking = true
		pieces := maps.Clone(r.pieces)
		n.workers.Go(func() { n.lookInto(pieces) })
	}
	return r.looking
}

func (n *Node) dropRumour(file int) {
	r := &n.peerSums.late.rumours
	delete(r.pieces, file)
	r.unnoted = true
}

func (n *Node) lookInto(pieces map[int]int) {
	if err := n.answerRumours(pieces); err != nil {
		n.stop(err)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for file := range pieces {
		n.dropRumour(file)
	}
	if n.peerSums.late.rumours.looking = false; !n.stopping && n.core.Status().Complete {
		n.completed()
	}
}

func (n *Node) answerRumours(pieces map[int]int) error {
	if !n.cfg.Follows() {
		return n.sample(pieces)
	}
	wait, cancel := context.WithTimeout(n.ctx, endorsementWait)
	defer cancel()
	if n.awaitEndorsement(wait) == nil {
		return nil
	}
	err := n.sample(pieces)
	if errors.Is(err, source.ErrDenied) { // a follower need not be allowed to read
		n.cfg.Log.Warn("this follower may not read the digests that the vault is said to send; waiting for the members to finish", "err", err)
		return n.awaitEndorsement(n.ctx)
	}
	return err
}

func (n *Node) awaitEndorsement(ctx context.Context) error {
	for {
		n.mu.Lock()
		endorsed := n.core.Endorsed()
		n.mu.Unlock()
		if endorsed {
			return nil
		} else if err := backoff.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

// sample reads a byte of each of some pieces, by file. Any digests come to sawDigest.
func (n *Node) sample(pieces map[int]int) error {
	group, ctx := errgroup.WithContext(n.ctx)
	group.SetLimit(samplesAtOnce)
	for file, piece := range pieces {
		group.Go(func() error {
			err := n.reads.Sample(ctx, piece)
			if n.mu.Lock(); err == nil {
				n.dropRumour(file) // at once, so that a run which is stopped does not pay again
			}
			n.mu.Unlock()
			return err
		})
	}
	return group.Wait()
}
