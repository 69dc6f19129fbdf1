package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/merkle"
	"mete/internal/wire"
)

// A NoteKind is the first byte of a note's ID.
type NoteKind byte

// Every note is named by a peer. There is one Evidence and one Farewell for each,
// whoever tells it; Claims are named by their signer and their content.
const (
	ClaimsNote NoteKind = iota
	EvidenceNote
	FarewellNote
)

// NoteAbout names the Evidence against a peer, or its Farewell.
func NoteAbout(kind NoteKind, peer int) wire.NoteID {
	return wire.NoteID{byte(kind), byte(peer >> 8), byte(peer)}
}

// Subject returns the kind of a note, and the peer that it is named by.
func Subject(id wire.NoteID) (NoteKind, int) { return NoteKind(id[0]), int(id[1])<<8 | int(id[2]) }

// A Notary makes and checks the signatures of one job.
type Notary struct {
	Job  *job.Job
	Keys []ed25519.PublicKey // the roster's
	Self int                 // Self and Key are needed only to sign
	Key  ed25519.PrivateKey
	// Sign and Verify stand in for those of ed25519, if not nil.
	Sign   func(key ed25519.PrivateKey, message []byte) []byte
	Verify func(key ed25519.PublicKey, message, signature []byte) bool
}

// digest is what gets signed. The job and the purpose are part of it, so that
// a signature means nothing in another job, or as another kind of statement.
func (n *Notary) digest(purpose byte, signer int, body []byte) dataset.Hash {
	h := sha256.New()
	h.Write([]byte("mete note"))
	h.Write(n.Job.ID[:])
	h.Write([]byte{purpose, byte(signer >> 8), byte(signer)})
	h.Write(body)
	return dataset.Hash(h.Sum(nil))
}

func (n *Notary) sign(digest dataset.Hash) wire.Signature {
	sign := n.Sign
	if sign == nil {
		sign = ed25519.Sign
	}
	return wire.Signature(sign(n.Key, digest[:]))
}

func (n *Notary) signed(signer int, digest dataset.Hash, s wire.Signature) bool {
	verify := n.Verify
	if verify == nil {
		verify = ed25519.Verify
	}
	return signer < len(n.Keys) && verify(n.Keys[signer], digest[:], s[:])
}

func (n *Notary) claimsDigest(c *wire.Claims) (dataset.Hash, wire.NoteID) {
	body := make([]byte, 0, 36*len(c.Claims))
	for _, claim := range c.Claims {
		body = append(binary.BigEndian.AppendUint32(body, uint32(claim.Piece)), claim.Root[:]...)
	}
	digest := n.digest('c', c.Signer, body)
	id := NoteAbout(ClaimsNote, c.Signer)
	copy(id[3:], digest[:])
	return digest, id
}

// SignClaims signs up to wire.MaxClaims claims, each on another piece.
func (n *Notary) SignClaims(claims []wire.Claim) *wire.Claims {
	c := &wire.Claims{Signer: n.Self, Claims: slices.SortedFunc(slices.Values(claims), func(a, b wire.Claim) int { return a.Piece - b.Piece })}
	digest, id := n.claimsDigest(c)
	c.ID, c.Signature = id, n.sign(digest)
	return c
}

// fits reports whether c is spelt out in full and speaks of this job's peers and pieces.
func (n *Notary) fits(c *wire.Claims) bool {
	return c.Signer < len(n.Keys) && len(c.Claims) > 0 &&
		!slices.ContainsFunc(c.Claims, func(c wire.Claim) bool { return c.Short || c.Piece >= n.Job.Layout.Pieces() })
}

// Intact reports whether c is the batch that its ID names. That is enough for a
// batch from this peer's own disk, whose signature was checked when it came.
func (n *Notary) Intact(c *wire.Claims) bool {
	_, id := n.claimsDigest(c)
	return n.fits(c) && id == c.ID
}

// ValidClaims reports whether c is intact and signed.
func (n *Notary) ValidClaims(c *wire.Claims) bool {
	digest, id := n.claimsDigest(c)
	return n.fits(c) && id == c.ID && n.signed(c.Signer, digest, c.Signature)
}

func (n *Notary) testimonyDigest(t wire.Testimony) dataset.Hash {
	return n.digest('t', t.Witness, binary.BigEndian.AppendUint64(t.Leaf[:], uint64(t.Chunk)))
}

// Testify signs that a chunk has this leaf hash.
func (n *Notary) Testify(chunk int64, leaf dataset.Hash) wire.Testimony {
	t := wire.Testimony{Witness: n.Self, Chunk: chunk, Leaf: leaf}
	t.Signature = n.sign(n.testimonyDigest(t))
	return t
}

func (n *Notary) validTestimony(t wire.Testimony) bool {
	return t.Chunk < n.Job.Layout.Chunks() && n.signed(t.Witness, n.testimonyDigest(t), t.Signature)
}

// SignFarewell signs that this peer needs nothing more, and what it found the data to be.
func (n *Notary) SignFarewell(contents dataset.Hash) *wire.Farewell {
	return &wire.Farewell{Peer: n.Self, Contents: contents, Signature: n.sign(n.digest('d', n.Self, contents[:]))}
}

// ValidFarewell reports whether f is signed.
func (n *Notary) ValidFarewell(f *wire.Farewell) bool {
	return n.signed(f.Peer, n.digest('d', f.Peer, f.Contents[:]), f.Signature)
}

// Accused returns the peer that e is against, or -1 if it names nobody.
func Accused(e *wire.Evidence) int {
	switch {
	case e.Offence == wire.Perjury:
		return e.Lie.Witness
	case len(e.Claims) > 0:
		return e.Claims[0].Signer
	}
	return -1
}

// Lie returns the leaf hash that the accused of a Forgery or a Perjury put its name to.
func Lie(e *wire.Evidence) dataset.Hash {
	if e.Offence == wire.Perjury {
		return e.Lie.Leaf
	}
	return e.Leaf
}

// RootIn returns the root that c claims for a piece.
func RootIn(c *wire.Claims, piece int) (dataset.Hash, bool) {
	i, found := slices.BinarySearchFunc(c.Claims, piece, func(c wire.Claim, piece int) int { return c.Piece - piece })
	if !found {
		return dataset.Hash{}, false
	}
	return c.Claims[i].Root, true
}

// Examine checks all of e that needs no vault. If it passes, an Equivocation is
// proved. Otherwise the accused and the witness have signed different hashes for
// chunk e.Truth.Chunk, and reading it convicts at least one of them.
func (n *Notary) Examine(e *wire.Evidence) error {
	for i := range e.Claims {
		if !n.ValidClaims(&e.Claims[i]) {
			return errors.New("its claims are not signed for this job")
		}
	}
	if e.Offence == wire.Equivocation {
		if len(e.Claims) != 2 || e.Claims[0].Signer != e.Claims[1].Signer || !contradict(&e.Claims[0], &e.Claims[1]) {
			return errors.New("it does not show one peer signing two roots for a piece")
		}
		return nil
	}
	if !n.validTestimony(e.Truth) || e.Truth.Leaf == Lie(e) {
		return errors.New("it has no signed testimony that contradicts the accused")
	}
	if e.Offence == wire.Perjury {
		if len(e.Claims) != 0 || e.Lie.Chunk != e.Truth.Chunk || !n.validTestimony(e.Lie) {
			return errors.New("the accused did not testify about that chunk")
		}
		return nil
	}
	if len(e.Claims) != 1 {
		return errors.New("it must hold one batch of claims")
	}
	piece, index := n.Job.Layout.Locate(e.Truth.Chunk)
	root, claimed := RootIn(&e.Claims[0], piece)
	if !claimed || !merkle.Verify(root, e.Leaf, index, n.Job.Layout.Piece(piece).Chunks, e.Proof) {
		return errors.New("its chunk does not lie under a root that the accused signed")
	}
	return nil
}

func contradict(a, b *wire.Claims) bool {
	return slices.ContainsFunc(a.Claims, func(c wire.Claim) bool {
		root, claimed := RootIn(b, c.Piece)
		return claimed && root != c.Root
	})
}

// Describe names an offence for the operator.
func Describe(o wire.Offence) string {
	return [...]string{"signed a forged piece", "signed two versions of one piece", "made a false accusation"}[o]
}
