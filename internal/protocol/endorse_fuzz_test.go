package protocol

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// An endorsingScript adds the moves of endorsement to a script's, on a job with two pages of roots.
type endorsingScript struct {
	script
	truth, forged *ledger.RootList
	truthful      bool     // the fuzzer has had an honest peer endorse the truth
	records       [][]byte // what a restart would find
}

func playEndorsement(t *testing.T, moves []byte) *endorsingScript {
	r := newRig(t, job.Quorum, fuzzPeers, ledger.RootsPerPage+fuzzPieces, nil)
	s := &endorsingScript{script: script{rig: r, rest: moves}, truth: r.list(r.piece), forged: r.list(r.forgery)}
	s.slowVault, s.watch = true, s.insist
	for len(s.rest) > 0 {
		s.move()
	}
	s.run(time.Second, nil)
	for i := range s.pieces.sure.All() {
		if s.pieces.root[i] != s.job.Root(i, s.piece(i)) {
			t.Fatalf("is sure of a forgery of piece %d", i)
		}
	}
	if e := s.endorsement; e.known && (e.contents != s.truth.Contents() || !s.truthful) {
		t.Fatal("believes a list that no honest peer endorsed")
	}
	return s
}

func (s *endorsingScript) insist(effect Effect) {
	s.rig.insist(effect)
	switch e := effect.(type) {
	case Record:
		s.records = append(s.records, slices.Clone(e.Data))
	case Send:
		switch m := e.Message.(type) {
		case *wire.Roots:
			if want := s.truth.Page(m.Page); !slices.Equal(m.Roots, want.Roots) || !slices.Equal(m.Proof, want.Proof) {
				s.t.Fatalf("serves a false page %d", m.Page)
			}
		case *wire.Farewell:
			if m.Peer == s.self && m.Contents != s.truth.Contents() {
				s.t.Fatal("endorses a false list")
			}
		}
	}
}

// sayFarewell is any liar's on any list, or an honest peer's on the truth, which may be altered on its way.
func (s *endorsingScript) sayFarewell(l LinkID) {
	signer, contents := 1+s.below(fuzzPeers-1), []dataset.Hash{s.truth.Contents(), s.forged.Contents(), {}}[s.below(3)]
	farewell := s.as(signer).SignFarewell(contents)
	if signer > fuzzLiars {
		farewell, s.truthful = s.as(signer).SignFarewell(s.truth.Contents()), true
		if s.below(8) == 0 {
			farewell.Contents = contents
		}
	}
	if s.below(2) == 0 {
		s.say(l, &wire.Offer{IDs: []wire.NoteID{ledger.NoteAbout(ledger.FarewellNote, signer)}})
	}
	s.say(l, farewell)
}

func (s *endorsingScript) anyPage() *wire.Roots {
	m := s.truth.Page(s.below(2))
	switch s.below(12) {
	case 0:
		m = s.forged.Page(m.Page)
	case 1:
		m.Roots = s.forged.Page(m.Page).Roots
	case 2:
		m.Page = s.below(4)
	case 3:
		m.Roots = m.Roots[:s.below(len(m.Roots))]
	case 4:
		m.Proof = slices.Repeat(m.Proof, s.below(4))
	}
	return m
}

// restart keeps the records, and loses the pieces. It also ends the bans, which would soon leave the liars nothing to say.
func (s *endorsingScript) restart() {
	s.rig = newRig(s.t, job.Quorum, fuzzPeers, s.pieces.count, func(c *Config) { c.Records = slices.Clone(s.records) })
	s.slowVault, s.watch = true, s.insist
	clear(s.links[:])
}

func (s *endorsingScript) move() {
	peer := 1 + s.below(fuzzLiars)
	if !s.open[s.links[peer]] {
		s.links[peer] = s.join(peer)
	}
	switch l := s.links[peer]; s.below(16) {
	case 0, 1, 2:
		s.script.move()
	case 3, 4, 5:
		s.say(l, &wire.Pulse{Clock: s.now.Microseconds(), Finished: true, Endorsed: s.below(8) > 0})
		s.run(TickEvery, nil)
	case 6, 7, 8, 9:
		s.sayFarewell(l)
	case 10, 11:
		owing := slices.IndexFunc(s.mesh.links, func(l *link) bool { return len(l.endorsing.pages) > 0 })
		if owing >= 0 && s.below(8) > 0 {
			l = s.mesh.links[owing].id
		} else if s.below(8) > 0 {
			return // a page that nobody asked for only ends the link
		}
		s.say(l, s.anyPage())
	case 12:
		s.say(l, &wire.WantFarewells{})
		s.say(l, &wire.WantRoots{Page: s.below(17) / 8})
	case 13:
		s.offerAll(l)
		s.run(2*TickEvery, func() { s.serve(l, s.piece) })
	case 14:
		for liar := 1; liar <= fuzzLiars && s.below(4) > 0; liar++ {
			s.say(l, s.as(liar).SignFarewell(s.forged.Contents()))
		}
	case 15:
		if s.below(3) == 0 {
			s.restart()
		}
	}
}

func endorsementSeeds() (seeds [][]byte) {
	random := rand.NewChaCha8([32]byte{1})
	for range 30 {
		moves := make([]byte, 600)
		random.Read(moves)
		seeds = append(seeds, moves)
	}
	return seeds
}

// FuzzEndorsement lets three liars of eight say anything of farewells and pages, between the moves of FuzzStep.
func FuzzEndorsement(f *testing.F) {
	for _, moves := range endorsementSeeds() {
		f.Add(moves)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	f.Fuzz(func(t *testing.T, moves []byte) { playEndorsement(t, moves[:min(len(moves), 1200)]) })
}

func TestTheFuzzerReachesAnEndorsedList(t *testing.T) {
	reached := 0
	for _, moves := range endorsementSeeds() {
		if playEndorsement(t, moves).endorsed() {
			reached++
		}
	}
	if t.Logf("%d seeds end with every root", reached); reached < 3 {
		t.Error("that is too few")
	}
}
