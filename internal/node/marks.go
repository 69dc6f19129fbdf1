package node

import (
	"slices"

	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/mesh"
	"mete/internal/wire"
)

// Some pieces are settled only because a checksum or a seal will check them. If that disappears in mid-sync, a later job must not
// trust them. Where nobody lies, they travel before they are checked. So the job is marked, here and at every peer that may get
// a piece from here, ahead of any piece.

// A mark says why, and is sent as the Known of a wire.Sums.
type mark = wire.Check

var (
	// readOnce: the path from the vault is distrusted, but the pieces had no second read. Any mark that is not known means this.
	readOnce = mark{}
	// guessed: the pieces were taken from a file of another name, version or folder; see depot.Marks.
	guessed = mark{'g', 'u', 'e', 's', 's', 'e', 'd'}
	// hearsay: the pieces may rest on the word of a node that is on no roster.
	hearsay = mark{'h', 'e', 'a', 'r', 's', 'a', 'y'}
)

// setMarks sets those that are due before the node runs. A complete copy reads nothing, and its checksums can be tried at once.
func (n *Node) setMarks(complete bool) {
	for file := 0; file < len(n.job.Files) && n.cfg.ReadTwice && !complete; file++ {
		if n.job.Files[file].Size > 0 && !n.job.Unguarded(file) {
			n.depot.Mark(depot.Marks{Exposed: true})
			break
		}
	}
	if n.depot.Marks().Exposed {
		n.marks = append(n.marks, readOnce)
	}
	if n.depot.Marks().Guessed {
		n.marks = append(n.marks, guessed)
	}
	if facts.TakesAnyWord(n.job) && !complete {
		n.depot.Mark(depot.Marks{Open: true})
	}
	if n.depot.Marks().Open {
		n.marks = append(n.marks, hearsay)
	}
}

func (n *Node) heedMarks() {
	if slices.Contains(n.marks, readOnce) && !n.cfg.Policy.ReadOnce {
		n.pieces.NoteReadOnce()
	}
}

// sharesMark reports whether a mark concerns this peer's neighbours. Even among liars a hash settles pieces, and it may be stale.
func (n *Node) sharesMark(m mark) bool {
	return depot.SharesSums(n.job) || m == guessed && n.job.Rule.Signed()
}

// tellMarks sends them on a link, but not on an outbound visit, which gives no pieces. The lock is held.
func (n *Node) tellMarks(l *mesh.Link) {
	for _, m := range n.marks {
		if n.sharesMark(m) && !(l.Visit && l.Dialed) {
			l.Send(&wire.Sums{Job: n.job.FleetID(), Known: m, More: true})
			l.Flush()
		}
	}
}

// hearMark takes another peer's mark, and passes it on.
func (n *Node) hearMark(m mark) {
	if m != guessed && m != hearsay {
		m = readOnce
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if slices.Contains(n.marks, m) || n.stopping || !n.sharesMark(m) || n.done {
		return
	}
	n.marks = append(n.marks, m)
	n.depot.Mark(depot.Marks{Exposed: m == readOnce, Guessed: m == guessed, Open: m == hearsay})
	n.heedMarks()
	for _, l := range n.links {
		n.tellMarks(l)
	}
}
