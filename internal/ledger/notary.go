package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/wire"
)

// A Notary makes and checks the signatures of one job.
type Notary struct {
	Job  *job.Job
	Keys []ed25519.PublicKey // the roster's
	Self int                 // Self and Key are needed only to sign
	Key  ed25519.PrivateKey
	// Sign and Verify stand in for those of ed25519, if not nil.
	Sign   func(key ed25519.PrivateKey, message []byte) []byte
	Verify func(key ed25519.PublicKey, message, signature []byte) bool

	// Hundreds of liars are convicted over a few chunks, and each piece of evidence has its sender's testimony. These spare repeating that work.
	given   map[wire.Testimony]wire.Signature // by the testimony with no signature
	checked map[wire.Testimony]bool
}

// mostRemembered bounds each of a Notary's maps.
const mostRemembered = 1024

func remember[V any](m *map[wire.Testimony]V, t wire.Testimony, value V) {
	if *m == nil || len(*m) == mostRemembered {
		*m = map[wire.Testimony]V{}
	}
	(*m)[t] = value
}

// digest is what gets signed. The job and the purpose are part of it, so that
// a signature means nothing in another job, or as another kind of statement.
func (n *Notary) digest(purpose byte, signer int, body []byte) dataset.Hash {
	h := sha256.New()
	h.Write([]byte("mete note"))
	id := n.Job.FleetID()
	h.Write(id[:])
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

// Digest is what the signer of a batch signs.
func (n *Notary) Digest(c *wire.Claims) dataset.Hash {
	body := binary.BigEndian.AppendUint32(make([]byte, 0, 4+36*len(c.Claims)), uint32(c.Seq))
	for _, claim := range c.Claims {
		piece := uint32(claim.Piece)
		if claim.Digested.Some() {
			piece |= 1 << 31 // which no piece's number has
		}
		body = append(binary.BigEndian.AppendUint32(body, piece), claim.Root[:]...)
		if claim.Digested.Some() {
			body = append(body, claim.Digested[:]...)
		}
	}
	return n.digest('c', c.Signer, body)
}

// SignClaims signs up to wire.MaxClaims claims, each on another piece, as this peer's batch number seq.
func (n *Notary) SignClaims(seq int, claims []wire.Claim) *wire.Claims {
	c := &wire.Claims{Signer: n.Self, Seq: seq, Claims: slices.SortedFunc(slices.Values(claims), func(a, b wire.Claim) int { return a.Piece - b.Piece })}
	c.Signature = n.sign(n.Digest(c))
	return c
}

// Fits reports whether c is spelt out in full and speaks of this job's peers and pieces.
func (n *Notary) Fits(c *wire.Claims) bool {
	return c.Signer < len(n.Keys) && len(c.Claims) > 0 &&
		!slices.ContainsFunc(c.Claims, func(c wire.Claim) bool { return c.Short || c.Piece >= n.Job.Layout.Pieces() })
}

// ValidClaims reports whether c fits and is signed.
func (n *Notary) ValidClaims(c *wire.Claims) bool {
	return n.Fits(c) && n.signed(c.Signer, n.Digest(c), c.Signature)
}

func (n *Notary) testimonyDigest(t wire.Testimony) dataset.Hash {
	return n.digest('t', t.Witness, binary.BigEndian.AppendUint64(t.Leaf[:], uint64(t.Chunk)))
}

// Testify signs that a chunk has this leaf hash.
func (n *Notary) Testify(chunk int64, leaf dataset.Hash) wire.Testimony {
	t := wire.Testimony{Witness: n.Self, Chunk: chunk, Leaf: leaf}
	if _, ok := n.given[t]; !ok {
		remember(&n.given, t, n.sign(n.testimonyDigest(t)))
	}
	t.Signature = n.given[t]
	return t
}

func (n *Notary) validTestimony(t wire.Testimony) bool {
	if !n.checked[t] && t.Chunk < n.Job.Layout.Chunks() && n.signed(t.Witness, n.testimonyDigest(t), t.Signature) {
		remember(&n.checked, t, true)
	}
	return n.checked[t]
}

// SignFarewell signs that this peer needs nothing more, and what it found the data to be.
func (n *Notary) SignFarewell(contents dataset.Hash) *wire.Farewell {
	return &wire.Farewell{Peer: n.Self, Contents: contents, Signature: n.sign(n.digest('d', n.Self, contents[:]))}
}

// ValidFarewell reports whether f is signed.
func (n *Notary) ValidFarewell(f *wire.Farewell) bool {
	return n.signed(f.Peer, n.digest('d', f.Peer, f.Contents[:]), f.Signature)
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
	piece, _ := n.Job.Layout.Locate(e.Truth.Chunk)
	root, claimed := RootIn(&e.Claims[0], piece)
	if !claimed || !n.Job.Proves(root, e.Truth.Chunk, e.Leaf, e.Proof) {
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
