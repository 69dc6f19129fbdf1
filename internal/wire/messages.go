// Package wire defines what peers say to each other, and its encoding.
//
// A frame is a varint length, a type byte and the message's fields. Decoding
// checks only the form: whether an index exists in this job is the protocol's
// business. Every message has exactly one encoding.
package wire

import "mete/internal/dataset"

// A Message is a pointer to one of the structs below.
type Message interface {
	code(c *coder)
}

// Hello opens a link in each direction.
type Hello struct {
	Job   dataset.Hash
	About string // the job in words, for the operator of a peer that disagrees
}

// Pulse shows that the link lives, measures its delay, and spreads word of who
// else is alive. The first one also says that the sender has listed what it holds.
type Pulse struct {
	Clock int64 // the sender's, in microseconds since it started
	// Gap is the sender's clock less the receiver's when the last Pulse came
	// in, and LeastGap the least such value. Their difference is time queued.
	Gap, LeastGap int64
	Held          int    // pieces
	Finished      bool   // the sender has every piece
	Endorsed      bool   // the sender would answer a WantFarewells or a WantRoots
	Parting       bool   // the sender has every farewell
	Thin          bool   // the sender has little uplink: ask it only for what is fresh
	Ample         bool   // it has uplink to spare: ask it for more than others
	Swamped       bool   // it cannot send out its part in time: do not pass on that it is alive
	Ages          []byte // empty, or per peer: how long since it was known alive
}

// Have offers pieces.
type Have struct {
	Fresh bool  // the sender is the first to hold them, here or anywhere; false takes that back
	Runs  []Run // ascending, with gaps between
}

// A Run is the pieces from From, up to but not including To.
type Run struct{ From, To int }

// Lost withdraws an offer, and answers a Want for a piece that isn't held.
type Lost struct{ Piece int }

// Widen asks a peer in another region to offer everything, not only its exports.
type Widen struct{}

// Want asks for pieces.
type Want struct{ Pieces []int }

// Piece answers a Want.
type Piece struct {
	Index int
	Check Check
	Data  []byte // once decoded, it aliases the frame
}

// A Check is the start of the root that the sender has on record. It tells a
// rotten disk from a good one; it is too short to stand against a liar.
type Check [8]byte

// CheckOf shortens a root.
func CheckOf(root dataset.Hash) Check { return Check(root[:]) }

// Bad says that a Piece did not match its own Check.
type Bad struct{ Piece int }

// Doubt says that the vault's bytes for a piece do not match the seal.
type Doubt struct{ Piece int }

// Retry says that a file failed its checksum, and that the fleet reads it again.
type Retry struct{ File, Try int }

// A NoteID names a note: a Claims, an Evidence or a Farewell. Notes are signed, and
// every peer passes on those that it has checked.
type NoteID [12]byte

// Offer lists notes that the sender has.
type Offer struct{ IDs []NoteID }

// Recap asks for an Offer of every note, also those from before the link was made.
type Recap struct{}

// WantNotes asks for notes.
type WantNotes struct {
	Full  bool // spell out every root
	Brief bool // shorten each piece's most claimed root, even if this link has not carried it
	IDs   []NoteID
}

// A Signature is an Ed25519 signature.
type Signature [64]byte

// Claims is a signed batch of "this piece has this root".
type Claims struct {
	ID        NoteID
	Signer    int
	Claims    []Claim // by ascending piece
	Signature Signature
}

// A Claim is one entry of Claims.
type Claim struct {
	Piece int
	Root  dataset.Hash
	Short bool // only the first ShortRoot bytes travel: the receiver knows the rest
}

// ShortRoot is the length of a root that the receiver is thought to know.
const ShortRoot = 2

// A Testimony is a signed "this chunk in the vault has this leaf hash".
type Testimony struct {
	Witness   int
	Chunk     int64
	Leaf      dataset.Hash
	Signature Signature
}

// An Offence is a way of lying that can be proved to others.
type Offence int

// The offences.
const (
	Forgery      Offence = iota // signed a root with a wrong chunk under it
	Equivocation                // signed two roots for one piece
	Perjury                     // testified to a wrong chunk
)

// Evidence proves that one peer lied, to anyone who can read one chunk.
type Evidence struct {
	Offence Offence
	Claims  []Claims       // Forgery: one batch. Equivocation: two.
	Leaf    dataset.Hash   // Forgery: what the signed root has at Truth.Chunk,
	Proof   []dataset.Hash // and the path that shows it
	Lie     Testimony      // Perjury
	// Truth is the word of whoever passes the evidence on, so that a false
	// accusation convicts the neighbour who made it. Equivocation needs none.
	Truth Testimony
}

// A Farewell is a peer's signed word that it needs nothing more.
type Farewell struct {
	Peer      int
	Contents  dataset.Hash // endorses the list of all roots; zero if it endorses none
	Signature Signature
}

// WantFarewells asks for the Farewells that endorse the list of roots.
type WantFarewells struct{}

// WantRoots asks for a page of that list.
type WantRoots struct{ Page int }

// Roots answers a WantRoots.
type Roots struct {
	Page  int
	Roots []dataset.Hash
	Proof []dataset.Hash // the path from the page to what the Farewells endorse
}

// Open asks for the leaves under a root.
type Open struct {
	Piece int
	Root  dataset.Hash
}

// Opening answers an Open.
type Opening struct {
	Piece  int
	Leaves []dataset.Hash
}
