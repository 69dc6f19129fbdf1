package protocol

import (
	"crypto/ed25519"
	"time"

	"mete/internal/job"
	"mete/internal/place"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/wire"
)

// Config is what a Peer starts from.
type Config struct {
	Job     *job.Job
	Members []Member           // the roster
	Self    int                // its place among the Members, or step.Follower
	Key     ed25519.PrivateKey // a follower needs none
	// Node is where a follower stands, and where others can call it. An address with no host, such as ":7946",
	// means the host that others see. With no address at all, nobody calls it.
	Node wire.Node
	// Began is the time of day at which its clock stands at 0. Of two nodes that take one seat, the earlier stays.
	Began time.Time
	// Followed says that the roster admits followers, so that members keep even small zones apart. It bears only on speed and traffic.
	Followed bool
	// Speeds are those of an earlier job, if any. They bear only on speed too.
	Speeds step.Speeds

	Patience time.Duration // how long another peer may lag before it is suspected
	MaxReads int64         // chunks; 0 is no ceiling
	// Overdraft is how many chunks a stalled peer may have read before it heeds the gate again, or OverdraftAll.
	Overdraft int64
	// OverdraftAfter, if not 0, is how long it must have gained nothing first. Otherwise any stall will do.
	OverdraftAfter time.Duration
	ReadTwice      bool // each read of an unguarded file costs double
	// RegionalCopy has this node's region read a whole copy from the vault, and take none from other regions. It applies where one read settles a piece.
	RegionalCopy bool
	// OldSeed says that liars may have chosen their places in the reader orders. A quorum is then more votes than
	// there can be liars. A fleet that read so would pay many times its plan, so the peer leaves reading for one to others.
	OldSeed bool
	// ResumedLate says that the seed was fresh when this peer began the job, but is old now.
	ResumedLate bool
	// BlamesSealAtOnce says not to ask the fleet about a piece that misses the seal. It is for a caller
	// that watches for the vault to catch up, and tries again. That try takes what the fleet has by then.
	BlamesSealAtOnce bool
	// Stays says that a complete peer waits for no partner, and has no use for FleetDone before step.Leaving.
	Stays bool
	Seed  [32]byte // for choices that need not be the same twice
	// Verify stands in for ed25519.Verify, if not nil, so that a simulated fleet can share its verdicts.
	Verify func(key ed25519.PublicKey, message, signature []byte) bool
	// Retired, if not nil, reports whether a member's key has left the roster, so that Verify refuses it until the copy is complete.
	Retired func(peer int) bool
	// Digested, if not nil, names the digest that the vault may send with reads of a piece's file; see step.DigestRumoured.
	Digested func(piece int) wire.DigestTag
	// ByHash, if not nil, reports whether this peer may have begun with bytes of a file that only its hash had led to. The vault may have others.
	ByHash func(file int) bool
	// Slice stands in for verify.SliceOf, if not 0, so that tests can have walks over a small job take many steps.
	Slice int64
	// Sizes, if not zero, says from what sizes zones and racks count. Small ones lay out a small fleet as a large one is.
	Sizes place.Sizes
	// FastPath stands in for the shipped one, if not nil, so that tests can do without it or turn it hostile.
	FastPath func(Core) FastPath

	// What an earlier run of this job left on disk.
	Pieces  []step.Held
	Records [][]byte
	Reads   int64
	Reuse   verify.Reuse
}

// OverdraftAll is an overdraft that no job can use up. It leaves room to add counts of reads to it.
const OverdraftAll int64 = 1 << 60

// A Member is what the protocol knows of a peer.
type Member struct {
	Name               string
	Key                ed25519.PublicKey
	Region, Zone, Rack string
}

func (m Member) place() place.Place { return place.Place{Region: m.Region, Zone: m.Zone, Rack: m.Rack} }
