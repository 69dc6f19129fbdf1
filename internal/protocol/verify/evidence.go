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

// A dispute is a chunk about which two unconvicted peers have signed different things. Its truth convicts
// one of them. Disputes share no party, and a convict is party to no more, so each liar costs at most one read.
type dispute struct {
	chunk   int64
	sides   [2]*wire.Evidence // against each party, complete but for the Truth
	loading bool              // it is being answered from the disk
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

// Disputing reports whether a peer is party to a dispute.
func (v *View) Disputing(peer int) bool {
	return slices.ContainsFunc(v.disputes, func(d *dispute) bool {
		return d.sides[0].Accused() == peer || d.sides[1].Accused() == peer
	})
}

// Dispute takes what two peers have signed about a chunk, as evidence against each. It reports false if
// they have not both signed, or do not differ. It ignores the rest unless both are free to be parties.
func (s *State) Dispute(chunk int64, a, b *wire.Evidence) (sound bool) {
	stated := func(e *wire.Evidence) bool { return s.notary.Stated(e, chunk) == nil }
	if !s.Job.Rule.Signed() || ledger.Lie(a) == ledger.Lie(b) || !stated(a) || !stated(b) {
		return false
	}
	taken := func(e *wire.Evidence) bool { return s.ledger.Convicted(e.Accused()) || s.Disputing(e.Accused()) }
	if !taken(a) && !taken(b) {
		s.disputes = append(s.disputes, &dispute{chunk: chunk, sides: [2]*wire.Evidence{a, b}})
		s.decide()
	}
	return true
}

// decide ends the disputes whose chunk is known, and looks on the disk for those in good pieces.
func (s *State) decide() {
	s.samples = slices.DeleteFunc(s.samples, func(chunk int64) bool {
		i, _ := s.Job.Layout.Locate(chunk)
		_, known := s.truths[chunk]
		return known || s.sure.Has(i)
	})
	for _, d := range slices.Clone(s.disputes) {
		i, at := s.Job.Layout.Locate(d.chunk)
		if _, known := s.truths[d.chunk]; known {
			s.disputes = slices.DeleteFunc(s.disputes, func(other *dispute) bool { return other == d })
			s.judge(d.sides[0], d.chunk)
			s.judge(d.sides[1], d.chunk)
		} else if s.good.Has(i) && !d.loading {
			d.loading = true
			s.Load(i, func(data []byte) {
				if d.loading = false; data != nil && s.good.Has(i) {
					s.Chunk(d.chunk, s.chunkOf(data, at))
				}
			})
		}
	}
}

func (v *View) chunkOf(piece []byte, n int) []byte {
	return piece[n*v.Job.ChunkSize : min((n+1)*v.Job.ChunkSize, len(piece))]
}

// Questions returns the chunks that only the vault can tell: those of disputes, and then the samples.
func (v *View) Questions() (chunks []int64) {
	for _, d := range v.disputes {
		chunks = append(chunks, d.chunk)
	}
	return slices.DeleteFunc(append(chunks, v.samples...), func(chunk int64) bool {
		i, _ := v.Job.Layout.Locate(chunk)
		return v.Settled(i)
	})
}

// Chunk takes the true bytes of a chunk.
func (s *State) Chunk(chunk int64, data []byte) {
	s.truths[chunk] = s.Job.Leaf(chunk, data)
	s.decide()
}

// forget lets go of what earlier reads of some pieces gave, or reading them again would give the same.
func (s *State) forget(from, to int) {
	s.out.Emit(step.Forget{From: from, To: to})
	maps.DeleteFunc(s.truths, func(chunk int64, _ dataset.Hash) bool {
		i, _ := s.Job.Layout.Locate(chunk)
		return from <= i && i < to
	})
}

// judge convicts the accused if a known chunk is not as it said. The proof is passed on under this peer's own word.
func (s *State) judge(e *wire.Evidence, chunk int64) {
	if truth := s.truths[chunk]; ledger.Lie(e) != truth {
		proof := *e
		proof.Truth = s.notary.Testify(chunk, truth)
		s.convict(&proof)
	}
}

// passesChecks holds a version of a piece against the chunks that this peer has looked up.
// One that fails convicts its signers.
func (s *State) passesChecks(c step.Copy) bool {
	i, at := c.Piece(), s.Job.Layout.Piece(c.Piece())
	for n := 0; n < at.Chunks && len(s.truths) > 0; n++ {
		chunk := at.FirstChunk + int64(n)
		if truth, known := s.truths[chunk]; !known || truth == s.Job.Leaf(chunk, s.chunkOf(c.Data(), n)) {
			continue
		}
		if s.sure.Has(i) && c.Root() == s.truth[i] {
			s.contradict(i)
		} else if batch := s.ledger.Backing(i, c.Root()); batch != nil {
			s.judge(ledger.Forgery(s.Job.Leaves(i, c.Data()), n, batch), chunk)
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
	s.out.Emit(step.Convicted{Peer: peer, Evidence: e})
	s.changes.Notes = append(s.changes.Notes, wire.NoteID{Kind: wire.EvidenceNote, Peer: peer})
	s.reviewAll()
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

// countLiars stops the job if the declaration has proved false.
func (s *State) countLiars() {
	if s.ledger.Convicts() <= s.Job.Liars || s.failed {
		return
	}
	s.fail("%d peers are proven liars, but at most %d were declared, so no result can be trusted; raise --beta and --liars", s.ledger.Convicts(), s.Job.Liars)
	s.retract()
}

// retract follows a failure that may be due to a bad read of this peer's own.
// The next run must not find that again, nor what was judged by it.
func (s *State) retract() {
	s.record(pardonRecord, 0)
	s.forget(0, s.Pieces())
	for i := range s.own.All() {
		if s.held.Has(i) && s.contested(i) {
			s.drop(i)
		}
	}
}
