package verify

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

const (
	maxOpenQuestions = 8
	questionsPerPeer = 2 // that one neighbour may have raised and not had answered
)

// A question is a chunk whose truth is wanted: for a secret sample, or because two unconvicted peers
// have signed different things about it. Open questions share no party, and a convict is party to
// no more, so each liar costs at most one read.
type question struct {
	chunk int64
	from  int              // the neighbour that raised it
	sides []*wire.Evidence // against each party, complete but for the Truth; none for a sample
	open  bool
	local bool // it is being answered from the disk
}

// Samples returns the chunks that a peer checks in secret. That soon catches a liar who forges much, but
// seldom one who forges little. They are drawn from its key, so that a restart pays for no new ones.
func Samples(j *job.Job, key ed25519.PrivateKey) (samples []int64) {
	secret := rand.New(rand.NewChaCha8(sha256.Sum256(slices.Concat([]byte("mete sample"), key.Seed(), j.ID[:]))))
	for range SampleSize(j) {
		samples = append(samples, secret.Int64N(j.Layout.Chunks()))
	}
	return samples
}

// SampleSize is how many those are.
func SampleSize(j *job.Job) int {
	if !j.Rule.Signed() || j.Liars == 0 {
		return 0
	}
	return min(bits.Len64(uint64(j.Layout.Chunks())), int(j.Share()))
}

func (s *State) drawSamples() {
	if s.Follows() {
		return
	}
	for _, chunk := range Samples(s.Job, s.notary.Key) {
		s.questions = append(s.questions, &question{chunk: chunk, from: -1})
	}
}

// Hears reports whether evidence against a peer would be looked into, if a neighbour passed it on now.
func (v *View) Hears(from, accused int) bool {
	raised := 0
	for _, q := range v.questions {
		if len(q.sides) > 0 && q.sides[0].Accused() == accused {
			return false
		} else if q.from == from {
			raised++
		}
	}
	return raised < questionsPerPeer && !v.misled && accused != v.Self && !v.Ledger.Convicted(accused)
}

// hear convicts for an equivocation at once. For any other offence it asks the question
// that shows whether the accused lied, or the neighbour who accuses it.
func (s *State) hear(from int, e *wire.Evidence) bool {
	accused := e.Accused()
	switch {
	case accused < 0 || accused >= s.Job.Peers || !s.Job.Rule.Signed() || s.notary.Examine(e) != nil:
		return false
	case e.Offence == wire.Equivocation:
		s.convict(e)
		return true
	case e.Truth.Witness != from:
		return false
	}
	s.ask(from, e.Truth.Chunk, e, &wire.Evidence{Offence: wire.Perjury, Lie: e.Truth})
	return true
}

// Open reads a piece back, and calls then with its leaves and a batch that signs for them.
// The Opening is empty if there is no such batch, or the piece is not held intact.
func (s *State) Open(i int, then func(*wire.Opening)) {
	s.Load(i, func(data []byte) {
		signer, ok := s.ledger.Signer(s.ledger.Tally(i, s.root[i]))
		if data == nil || !ok {
			then(&wire.Opening{})
			return
		}
		then(&wire.Opening{Piece: i, Leaves: s.leaves(i, data), Claims: []wire.Claims{*s.ledger.BatchOn(i, signer)}})
	})
}

// compare holds another signed version of a piece against the one held.
// The first leaf that differs is the question between their signers.
func (s *State) compare(from int, m *wire.Opening) bool {
	i := m.Piece
	if i >= s.Pieces() || len(m.Leaves) != s.Job.Layout.Piece(i).Chunks || len(m.Claims) != 1 || !s.notary.ValidClaims(&m.Claims[0]) {
		return false
	}
	batch := &m.Claims[0]
	if root, ok := ledger.RootIn(batch, i); !ok || root != s.Job.RootOfLeaves(i, m.Leaves) {
		return false
	}
	if e := s.ledger.Incriminates(batch); e != nil {
		s.convict(e)
		return true
	}
	if s.comparing.Has(from) { // one at a time, or a slow disk would have them pile up. The question comes again
		return true
	}
	s.comparing.Add(from)
	s.Load(i, func(data []byte) {
		if s.comparing.Remove(from); data == nil {
			return
		}
		ours, at := s.leaves(i, data), 0
		for at < len(ours) && ours[at] == m.Leaves[at] {
			at++
		}
		if at == len(ours) {
			return
		}
		chunk := s.Job.Layout.Piece(i).FirstChunk + int64(at)
		theirs := s.forgery(m.Leaves, chunk, batch)
		if s.good.Has(i) {
			s.judge(theirs, chunk, ours[at])
		} else if signer, ok := s.ledger.Signer(s.ledger.Tally(i, s.root[i])); ok {
			s.ask(from, chunk, theirs, s.forgery(ours, chunk, s.ledger.BatchOn(i, signer)))
		}
	})
	return true
}

func (s *State) forgery(leaves []dataset.Hash, chunk int64, batch *wire.Claims) *wire.Evidence {
	_, at := s.Job.Layout.Locate(chunk)
	return ledger.Against(&wire.Evidence{Offence: wire.Forgery, Leaf: leaves[at], Proof: s.Job.Prove(chunk, leaves)}, batch)
}

func (s *State) leaves(i int, data []byte) []dataset.Hash {
	return s.Job.Leaves(i, data)
}

func (s *State) ask(from int, chunk int64, sides ...*wire.Evidence) {
	if s.Hears(from, sides[0].Accused()) {
		s.questions = append(s.questions, &question{chunk: chunk, from: from, sides: sides})
		s.advanceQuestions()
	}
}

// advanceQuestions decides those whose chunk is known, and opens those whose parties are free.
func (s *State) advanceQuestions() {
	for _, q := range slices.Clone(s.questions) {
		i, at := s.Job.Layout.Locate(q.chunk)
		truth, known := s.truths[q.chunk]
		moot := len(q.sides) == 0 && s.sure.Has(i) || !q.open && slices.ContainsFunc(q.sides, func(e *wire.Evidence) bool {
			return s.ledger.Convicted(e.Accused())
		})
		switch {
		case known || moot:
			s.questions = slices.DeleteFunc(s.questions, func(other *question) bool { return other == q })
			if known {
				s.decide(q, truth)
			}
		case !q.open && !s.mayOpen(q):
		case s.good.Has(i) && !q.local:
			q.open, q.local = true, true
			s.Load(i, func(data []byte) {
				if q.local = false; data != nil && s.good.Has(i) {
					s.truths[q.chunk] = s.leaves(i, data)[at]
					s.advanceQuestions()
				}
			})
		default:
			q.open = true
		}
	}
}

func (v *View) mayOpen(q *question) bool {
	open := 0
	for _, other := range v.questions {
		if !other.open {
			continue
		}
		open++
		for _, a := range other.sides {
			if slices.ContainsFunc(q.sides, func(b *wire.Evidence) bool { return a.Accused() == b.Accused() }) {
				return false
			}
		}
	}
	return open < maxOpenQuestions
}

// Questions returns the chunks that only the vault can tell.
func (v *View) Questions() (chunks []int64) {
	for _, q := range v.questions {
		if i, _ := v.Job.Layout.Locate(q.chunk); q.open && !v.Settled(i) {
			chunks = append(chunks, q.chunk)
		}
	}
	return chunks
}

// Chunk takes a chunk that this peer has read from the vault.
func (s *State) Chunk(chunk int64, data []byte) {
	s.truths[chunk] = s.Job.Leaf(chunk, data)
	s.advanceQuestions()
}

// forget lets go of what earlier reads of some pieces gave, or reading them again would give the same.
func (s *State) forget(from, to int) {
	s.out.Emit(step.Forget{From: from, To: to, Sealed: s.members[from]})
	maps.DeleteFunc(s.truths, func(chunk int64, _ dataset.Hash) bool {
		i, _ := s.Job.Layout.Locate(chunk)
		return from <= i && i < to
	})
}

func (s *State) decide(q *question, truth dataset.Hash) {
	for _, e := range q.sides {
		s.judge(e, q.chunk, truth)
	}
	if i, _ := s.Job.Layout.Locate(q.chunk); len(q.sides) == 0 && s.held.Has(i) {
		s.Load(i, func(data []byte) {
			if data != nil && !s.passesChecks(i, s.root[i], data) {
				s.disproved.Add(i)
				s.update(i)
			}
		})
	}
}

// judge convicts the accused if the chunk is not as it said. The proof is passed on under this peer's own word.
func (s *State) judge(e *wire.Evidence, chunk int64, truth dataset.Hash) {
	if ledger.Lie(e) != truth && !s.misled {
		proof := *e
		proof.Truth = s.notary.Testify(chunk, truth)
		s.convict(&proof)
	}
}

// passesChecks holds a version of a piece against the chunks that this peer has looked up.
// One that fails convicts its signers.
func (s *State) passesChecks(i int, root dataset.Hash, data []byte) bool {
	if len(s.truths) == 0 || s.misled {
		return true
	}
	for c := range s.Job.Layout.ChunksOf(i) {
		chunk := c.FirstChunk
		truth, known := s.truths[chunk]
		if !known || truth == s.Job.Leaf(chunk, c.Of(data)) {
			continue
		}
		if s.sure.Has(i) && root == s.truth[i] {
			s.contradict(i)
		} else if signer, ok := s.ledger.Signer(s.ledger.Tally(i, root)); ok {
			s.judge(s.forgery(s.leaves(i, data), chunk, s.ledger.BatchOn(i, signer)), chunk, truth)
		}
		return false
	}
	return true
}

// convict acts on evidence that this peer has checked in full. A forgery convicts all who signed that root.
func (s *State) convict(e *wire.Evidence) {
	peer := e.Accused()
	if peer == s.Self || !s.ledger.Convict(e) { // only a flipped read can have made this peer's own word false
		return
	}
	s.recordNote(e)
	if s.accuses(e) {
		s.out.Emit(step.Accuse{Peer: peer, Evidence: e})
	}
	s.changes.Notes = append(s.changes.Notes, wire.NoteID{Kind: wire.EvidenceNote, Peer: peer})
	s.alarmed = true
	s.caught()
	if e.Offence != wire.Forgery {
		return
	}
	i, _ := s.Job.Layout.Locate(e.Truth.Chunk)
	root, _ := ledger.RootIn(&e.Claims[0], i)
	if t := s.ledger.Tally(i, root); t != nil && t.Refutation == nil {
		t.Refutation = e
		for _, signer := range t.Signers {
			s.convict(ledger.Against(e, s.ledger.BatchOn(i, int(signer))))
		}
	}
	s.review(i)
}
