package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/protocol/step"
	"mete/internal/source"
	"mete/internal/state"
	"mete/internal/wire"
)

// Where peers may lie, a digest that comes with reads (see digests.go) is taken only from the vault, since a false one would fail the job.
// Other peers only say that a file has one, and how it begins, in the claims and vouches by which its pieces settle. That is a rumour.
// Before a node publishes, it reads one byte of each such file that it has not read anyway. So a false rumour costs it one chunk.
//
// A follower should read nothing. It is content if the members endorse its copy, which they do after their own checks.
// One that gets no endorsement and may not read holds each file to its rumour. An honest member has had its say in that,
// so a file that matches is sound. A file that does not may be sound too, and so fails nothing.

// rumoursNote has the rumours by their files' names. It outlasts the job, as the pieces do.
var rumoursNote = state.Gob[map[string]notedRumour](state.Rumours)

type notedRumour struct {
	Offset int64 // of the piece
	Tag    wire.DigestTag
}

const (
	// endorsementWait is how long a follower waits before it asks the vault. Members that fail the digest endorse nothing.
	endorsementWait = time.Minute
	samplesAtOnce   = 16
)

// rumours are those that a node has yet to look into. They are under the node's lock.
type rumours struct {
	byFile  map[int]rumour
	unnoted bool
	looking bool
}

type rumour struct {
	piece int            // to sample, which is not reported as saved until then
	tag   wire.DigestTag // of all that has been heard
}

// heedsRumours reports whether this node may get a file from peers that it does not trust, and has no hash for it.
// A pack's files are too small to need this: their readers hold each to its digest as it arrives.
func (n *Node) heedsRumours(file int) bool {
	j := n.job
	return j.Declaration.Byzantine && (j.Liars > 0 || n.cfg.Follows()) && len(j.SealPages) == 0 && n.cfg.Home != "" && !n.cfg.SumsWaived &&
		j.Files.Size(file) > 0 && !j.Files.At(file).Checksum.Known() && !j.Layout.Packed(file)
}

// isDigested is protocol.Config.Digested. The lock is held.
func (n *Node) isDigested(piece int) wire.DigestTag {
	at := n.job.Layout.Piece(piece)
	if at.Pack {
		return wire.DigestTag{}
	}
	return cmp.Or(n.knownTag(at.File), n.peerSums.late.rumours.byFile[at.File].tag)
}

// knownTag returns the tag of a digest that this node checks a file against, or is going to. The lock is held.
func (n *Node) knownTag(file int) (tag wire.DigestTag) {
	sum := cmp.Or(n.peerSums.late.sums[file], n.job.Files.At(file).Checksum)
	if sum.Algorithm() != dataset.VaultSHA256 {
		return tag
	}
	digest, _ := hex.DecodeString(sum.Sum())
	copy(tag[:], digest)
	return cmp.Or(tag, wire.Disputed) // the zero tag would deny the digest
}

// hearRumour is called with the lock held.
func (n *Node) hearRumour(e step.DigestRumoured) {
	r, file := &n.peerSums.late.rumours, n.job.Layout.Piece(e.Piece).File
	if n.heedsRumours(file) && !n.peerSums.needless && !n.knownTag(file).Some() {
		heard := cmp.Or(r.byFile[file], rumour{piece: e.Piece})
		r.byFile[file], r.unnoted = rumour{heard.piece, heard.tag.With(e.Tag)}, true
	}
}

// recallRumours takes up those that earlier runs have left.
func (n *Node) recallRumours() error {
	r := &n.peerSums.late.rumours
	if r.byFile = map[int]rumour{}; n.cfg.Home == "" {
		return nil
	}
	noted, err := rumoursNote.ReadIfAny(n.cfg.Home)
	for name, heard := range noted {
		if file, found := dataset.Search(n.job.Files, name); found && n.heedsRumours(file) {
			first, end := n.job.Layout.FilePieces(file)
			r.byFile[file] = rumour{min(first+int(heard.Offset/int64(n.job.Layout.PieceSize())), end-1), heard.Tag}
		}
	}
	return err
}

// unnotedRumours returns what the note should have, or nil if it has that. The lock is held.
func (n *Node) unnotedRumours() (note map[string]notedRumour) {
	if r := &n.peerSums.late.rumours; r.unnoted {
		note, r.unnoted = map[string]notedRumour{}, false
		for file, heard := range r.byFile {
			note[n.job.Files.At(file).Name] = notedRumour{n.job.Layout.Piece(heard.piece).Offset, heard.tag}
		}
	}
	return note
}

// maySample is pipeline.Config.MaySample.
func (n *Node) maySample(piece int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	heard, rumoured := n.peerSums.late.rumours.byFile[n.job.Layout.Piece(piece).File]
	return rumoured && heard.piece == piece
}

// looksIntoRumours is for a job that has every piece. If it reports true, completed is called again once they are answered. The lock is held.
func (n *Node) looksIntoRumours() bool {
	late := &n.peerSums.late
	r := &late.rumours
	for file := range r.byFile {
		if late.sums[file].Known() || n.core.HasReadOf(file) {
			n.dropRumour(file)
		}
	}
	if len(r.byFile) > 0 && !r.looking {
		r.looking = true
		heard := maps.Clone(r.byFile)
		n.workers.Go(func() { n.lookInto(heard) })
	}
	return r.looking
}

func (n *Node) dropRumour(file int) {
	r := &n.peerSums.late.rumours
	delete(r.byFile, file)
	r.unnoted = true
}

func (n *Node) lookInto(heard map[int]rumour) {
	if err := n.answerRumours(heard); err != nil {
		n.stop(err)
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for file := range heard {
		n.dropRumour(file)
	}
	if n.peerSums.late.rumours.looking = false; !n.stopping && n.core.Status().Complete {
		n.completed()
	}
}

func (n *Node) answerRumours(heard map[int]rumour) error {
	if !n.cfg.Follows() {
		return n.sample(heard)
	}
	wait, cancel := context.WithTimeout(n.ctx, endorsementWait)
	defer cancel()
	if n.awaitEndorsement(wait) == nil {
		return nil
	}
	err := n.sample(heard)
	if !errors.Is(err, source.ErrDenied) { // a follower need not be allowed to read
		return err
	}
	for _, file := range slices.Sorted(maps.Keys(heard)) {
		if !n.matchesRumour(file) && n.ctx.Err() == nil {
			n.report(event.Event{Event: event.Waiting, Reason: fmt.Sprintf("some member says that the vault sends a digest which %s does not match, and this follower "+
				"may not read the vault to see. It waits for the members to finish; if they have left, run them again with --linger", cmp.Or(n.job.Files.At(file).Name, "the file"))})
			return n.awaitEndorsement(n.ctx)
		}
	}
	return n.ctx.Err()
}

// matchesRumour reports whether a file on the disk has the only digest that has been rumoured for it, if any is still to be looked into.
func (n *Node) matchesRumour(file int) bool {
	h, buf := sha256.New(), make([]byte, n.job.Layout.PieceSize())
	for piece, end := n.job.Layout.FilePieces(file); piece < end; piece++ {
		data := buf[:n.job.Layout.Piece(piece).Size]
		if n.ctx.Err() != nil || n.pieces.ReadAt(piece, 0, data) != nil {
			return false
		}
		h.Write(data)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	heard, open := n.peerSums.late.rumours.byFile[file]
	return !open || heard.tag == wire.DigestTag(h.Sum(nil))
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

// sample reads a byte of each rumour's piece. Any digests come to sawDigest.
func (n *Node) sample(heard map[int]rumour) error {
	group, ctx := errgroup.WithContext(n.ctx)
	group.SetLimit(samplesAtOnce)
	for file, r := range heard {
		group.Go(func() error {
			err := n.reads.Sample(ctx, r.piece)
			if n.mu.Lock(); err == nil {
				n.dropRumour(file) // at once, so that a run which is stopped does not pay again
			}
			n.mu.Unlock()
			return err
		})
	}
	return group.Wait()
}
