package depot

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

// A job's journal only remembers verdicts. It says for which terms its pieces were judged, and a run on any other terms has the facts judged again.

// Marks are the ways in which all of a job's evidence is weaker than its terms say.
type Marks struct {
	Exposed bool  // some peer may have read pieces only once, over a path that it distrusts
	Guessed Names // some peer has taken pieces of these files from another file, version, host or folder, on the word of their checksum alone
	Risky   bool  // this peer has taken pieces from quorums that rested on the reader orders
	Open    bool  // some peer may have taken pieces on the word of a node that is on no roster
}

// Names is a set of files' names in a fixed size. For each name that is added, it also has one in 1,024 of all others.
// Peers send it to each other, and journals hold it, so a name's place never changes.
type Names [32]uint32

// NamesOf returns the set that has one name.
func NamesOf(name string) (s Names) {
	word, bit := PlaceOf(name)
	s[word] = bit
	return s
}

// PlaceOf returns the word of a Names that has a name, and its bit there.
func PlaceOf(name string) (word int, bit uint32) {
	place := xxh3.HashString(name)
	return int(place / 32 % uint64(len(Names{}))), 1 << (place % 32)
}

// Has reports whether a name may have been added.
func (s Names) Has(name string) bool { return s != Names{} && s.or(NamesOf(name)) == s }

func (s Names) or(other Names) Names {
	for n := range s {
		s[n] |= other[n]
	}
	return s
}

// flags are the marks as a record has them. guessed says that Guessed is not empty, and follows them.
func (m *Marks) flags(guessed *bool) []*bool { return []*bool{&m.Exposed, guessed, &m.Risky, &m.Open} }

// Or returns the marks that either has.
func (m Marks) Or(other Marks) Marks {
	return Marks{m.Exposed || other.Exposed, m.Guessed.or(other.Guessed), m.Risky || other.Risky, m.Open || other.Open}
}

// A Judgement names the terms for which a journal's pieces were judged.
type Judgement dataset.Hash

// JudgementOf returns the terms of a run. They cover all that a verdict depends on and that the job's ID leaves out, and the numbers of the files.
func JudgementOf(j *job.Job, p Policy, retractions []facts.Retraction) Judgement {
	t := p.Terms().For(j)
	if t.Mirror {
		t.Host = ""
	}
	t.Mount.Booted = 0                           // which moves with the clock
	if t.HashWasWrong = false; !facts.Signs(j) { // a peer with no roster has a new key in each run
		t.Self.Key = 0
	}
	h := dataset.NewLineHash()
	refuted := int64(-1)
	for _, r := range retractions {
		if r.Why == facts.Refuted && (r.Job == facts.IDOf(j.ID) || r.Job == 0) {
			refuted = max(refuted, r.At)
		}
	}
	fmt.Fprintf(h, "%x %+v %t %d\n", j.ID, t, j.Mirrored, refuted)
	return Judgement(h.Files(j.Files, func(h *dataset.LineHash, f *dataset.File) {
		h.Hex(f.Name).Quoted(f.Checksum.Algorithm()).Quoted(f.Checksum.Sum()).Flag(f.Checksum.Presumed()).End()
		if HashHidesTime(j, f) {
			h.Number(int64(f.Written)).End()
		}
	}).Sum())
}

// HashHidesTime reports whether a file's time of writing is left out of the job's name for the sake of its hash.
// Runs that share the job may then have listed different times.
func HashHidesTime(j *job.Job, f *dataset.File) bool {
	return f.Written != 0 && !f.Timed && f.Checksum.Trusted() && len(j.SealPages) == 0
}

// NoteJudged records the terms for which a store's pieces have been judged, with the job's marks. It is durable no later than any piece that follows.
func NoteJudged(s *store.Store, terms Judgement, m Marks) {
	record := append([]byte{judgedRecord}, terms[:]...)
	guessed := m.Guessed != Names{}
	for _, flag := range m.flags(&guessed) {
		if record = append(record, 0); *flag {
			record[len(record)-1] = 1
		}
	}
	if guessed {
		record, _ = binary.Append(record, binary.BigEndian, m.Guessed)
	}
	s.Append(record)
}

// Judged returns the latest terms that NoteJudged has recorded, which are zero if there are none, and all the marks.
func Judged(records [][]byte) (terms Judgement, m Marks) {
	for _, record := range records {
		if rest, ok := bytes.CutPrefix(record, []byte{judgedRecord}); ok && len(rest) > len(terms) {
			terms, rest = Judgement(rest), rest[len(terms):]
			guessed := false
			flags := m.flags(&guessed)
			for n, flag := range flags {
				*flag = *flag || n < len(rest) && rest[n] != 0 // an earlier release had fewer
			}
			var names Names
			if _, err := binary.Decode(rest[min(len(flags), len(rest)):], binary.BigEndian, &names); err != nil && guessed { // and named no files
				for n := range names {
					names[n] = math.MaxUint32
				}
			}
			m.Guessed = m.Guessed.or(names)
		}
	}
	return terms, m
}

// Marks returns those of the job.
func (d *Depot) Marks() Marks {
	d.witness.mu.Lock()
	defer d.witness.mu.Unlock()
	return d.witness.marks
}

// Mark adds to them. It follows Witness, and does not wait for the disk.
func (d *Depot) Mark(m Marks) {
	w := &d.witness
	w.mu.Lock()
	had := w.marks
	w.marks = had.Or(m)
	w.mu.Unlock()
	if had.Or(m) != had {
		NoteJudged(d.Store, w.judged(), had.Or(m))
	}
}

func numbered(kind byte, n int) []byte {
	return slices.Concat([]byte{kind}, []byte{byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)})
}
