package depot

import (
	"bytes"
	"fmt"
	"slices"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

// A job's journal only remembers verdicts. It says for which terms its pieces were judged, and a run on any other terms has the facts judged again.

// Marks are the ways in which all of a job's evidence is weaker than its terms say.
type Marks struct {
	Exposed bool // some peer may have read pieces only once, over a path that it distrusts
	Guessed bool // some peer has taken pieces from another file, version or folder, on the word of their checksum alone
	Risky   bool // this peer has taken pieces from quorums that rested on the reader orders
	Open    bool // some peer may have taken pieces on the word of a node that is on no roster
}

func (m *Marks) flags() []*bool { return []*bool{&m.Exposed, &m.Guessed, &m.Risky, &m.Open} }

// Or returns the marks that either has.
func (m Marks) Or(other Marks) Marks {
	return Marks{m.Exposed || other.Exposed, m.Guessed || other.Guessed, m.Risky || other.Risky, m.Open || other.Open}
}

// A Judgement names the terms for which a journal's pieces were judged.
type Judgement dataset.Hash

// JudgementOf returns the terms of a run. They cover all that a verdict depends on and that the job's ID leaves out, and the numbers of the files.
func JudgementOf(j *job.Job, p Policy, retractions []facts.Retraction) Judgement {
	t := p.Terms()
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
	}).Sum())
}

// NoteJudged records the terms for which a store's pieces have been judged, with the job's marks. It is durable no later than any piece that follows.
func NoteJudged(s *store.Store, terms Judgement, m Marks) {
	record := append([]byte{judgedRecord}, terms[:]...)
	for _, flag := range m.flags() {
		if record = append(record, 0); *flag {
			record[len(record)-1] = 1
		}
	}
	s.Append(record)
}

// Judged returns the latest terms that NoteJudged has recorded, which are zero if there are none, and all the marks.
func Judged(records [][]byte) (terms Judgement, m Marks) {
	for _, record := range records {
		if rest, ok := bytes.CutPrefix(record, []byte{judgedRecord}); ok && len(rest) > len(terms) {
			terms = Judgement(rest)
			for n, flag := range m.flags() {
				*flag = *flag || len(terms)+n < len(rest) && rest[len(terms)+n] != 0 // an earlier release had fewer
			}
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
