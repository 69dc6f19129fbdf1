package readback

import (
	"bytes"

	"mete/internal/dataset"
	"mete/internal/digest"
)

// A piece that has not been read whole in this job passes only through acceptUnread, whichever short cut has brought it there.
// The short cuts find hashes that this node has computed from the bytes in the piece's place. They never pass a hash on that a peer has named.

// ownHashes are what this node has computed of the bytes in a piece's place. Either may be zero.
type ownHashes struct {
	root dataset.Hash
	part digest.Part
}

// prove reports whether the bytes have the root that the piece must have.
func (h ownHashes) prove(root dataset.Hash) bool {
	if h.root == (dataset.Hash{}) {
		return h.part != nil && h.part.Proves(root)
	}
	return h.root == root
}

// fits reports whether a part of the digest has the form for a piece. The same bytes have another part in a file of another size.
func (c *Checker) fits(index int, part digest.Part) bool {
	at := c.Layout.Piece(index)
	if at.Pack {
		return len(part) == (c.Layout.ExtentsBefore(index+1)-c.Layout.ExtentsBefore(index))*len(digest.Sum{})
	}
	return part.IsFor(c.Layout.Files.Size(at.File), at.Offset, at.Size)
}

// acceptUnread marks a piece as checked that has not been read whole. It refuses unless the node's own hashes prove the piece.
// It also refuses if the piece has changed since it was claimed, or if a neighbour's write has changed its edge.
func (c *Checker) acceptUnread(index int, as piece, own ownHashes) bool {
	if want, synced := c.Disk.SyncedRoot(index); !synced || !own.prove(want) || own.part != nil && !c.fits(index, own.part) {
		return false
	}
	if as.part == 0 && own.part != nil {
		as.part = c.parts.put(own.part)
	} else if known, ok := c.parts.get(as.part, nil); ok && own.part != nil && !bytes.Equal(known, own.part) { // a root of XXH3 can be forged
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p, inherited := &c.pieces[index], as.pass == 0
	if p.turn != as.turn || inherited && c.earlier.published == nil || p.seenHead != 0 && p.seenHead != as.head || p.seenTail != 0 && p.seenTail != as.tail {
		return false
	}
	p.part, p.members, p.at, p.pass, p.head, p.tail = as.part, as.members, as.at, as.pass, as.head, as.tail
	c.set(index, checked)
	return true
}
