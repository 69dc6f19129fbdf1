package node

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/job"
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
	// hearsay: the pieces may rest on the word of a node that is on no roster.
	hearsay = mark{'h', 'e', 'a', 'r', 's', 'a', 'y'}
)

// guessed begins a mark which says that some files' pieces were taken from another name, version or folder.
// The number of one word of the job's depot.Names follows, and then that word.
const guessed = 'G'

// guessedMarks returns a mark for each word of some names that differs from what has been told.
func guessedMarks(names, told depot.Names) (marks []mark) {
	for n, word := range names {
		if word != told[n] {
			m := mark{guessed, byte(n)}
			binary.BigEndian.PutUint32(m[2:], word)
			marks = append(marks, m)
		}
	}
	return marks
}

// listedAs begins a mark which says what times of writing a peer has listed, where those are no part of the job's name.
// The number of one word of a depot.Names follows, and then a hash of the times of the files in that word. It is not passed on.
// A peer that has listed other times may get pieces of an object that has since been overwritten, so it takes that whole word as guessed.
const listedAs = 'T'

// timeMarks returns a job's listedAs marks. A united job needs none, since only their hashes name its bytes.
func timeMarks(j *job.Job) (marks []mark) {
	var sums [len(depot.Names{})]uint64
	for f := range j.Files.Values() {
		if depot.HashHidesTime(j, &f) && !j.AnyVersion {
			word, _ := depot.PlaceOf(f.Name)
			sums[word] += xxh3.HashStringSeed(f.Name, uint64(f.Written))
		}
	}
	for word, sum := range sums {
		if sum != 0 {
			m := mark{listedAs, byte(word)}
			copy(m[2:], binary.BigEndian.AppendUint64(nil, sum))
			marks = append(marks, m)
		}
	}
	return marks
}

// setMarks sets those that are due before the node runs. A complete copy reads nothing, and its checksums can be tried at once.
func (n *Node) setMarks(complete bool) {
	for file := 0; file < n.job.Files.Len() && n.cfg.ReadTwice && !complete; file++ {
		if n.job.Files.Size(file) > 0 && !n.job.Unguarded(file) {
			n.depot.Mark(depot.Marks{Exposed: true})
			break
		}
	}
	if n.depot.Marks().Exposed {
		n.marks = append(n.marks, readOnce)
	}
	n.marks = append(n.marks, guessedMarks(n.depot.Marks().Guessed, depot.Names{})...)
	n.marks = append(n.marks, timeMarks(n.job)...)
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
	return depot.SharesSums(n.job) || (m[0] == guessed || m[0] == listedAs) && n.job.Rule.Signed()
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
	var heard depot.Marks
	if m[0] == guessed && int(m[1]) < len(heard.Guessed) {
		heard.Guessed[m[1]] = binary.BigEndian.Uint32(m[2:])
	} else if m[0] == listedAs && int(m[1]) < len(heard.Guessed) {
		heard.Guessed[m[1]] = math.MaxUint32
	} else if heard.Open = m == hearsay; !heard.Open {
		m, heard.Exposed = readOnce, true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if slices.Contains(n.marks, m) || n.stopping || !n.sharesMark(m) || n.done {
		return
	}
	had := n.depot.Marks()
	if n.depot.Mark(heard); m[0] == guessed || m[0] == listedAs {
		grown := guessedMarks(had.Or(heard).Guessed, had.Guessed)
		if grown == nil {
			return
		}
		m = grown[0]
		n.marks = slices.DeleteFunc(n.marks, func(old mark) bool { return old[0] == guessed && old[1] == m[1] })
	}
	n.marks = append(n.marks, m)
	n.heedMarks()
	for _, l := range n.links {
		n.tellMarks(l)
	}
}
