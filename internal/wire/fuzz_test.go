package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/place"
)

// examples has every kind of message.
func examples() []Message {
	hash := dataset.Hash{1, 2, 3}
	claims := Claims{Signer: 300, Seq: 9, Claims: []Claim{{Piece: 1, Root: hash}, {Piece: 2, Root: hash, Digested: DigestTag{9}}, {Piece: 500, Root: dataset.Hash{7, 7}, Short: true}}, Signature: Signature{5}}
	word := Testimony{Witness: 2, Chunk: 1 << 40, Leaf: hash, Signature: Signature{6}}
	return []Message{
		&Hello{Job: hash, Terms: Terms{"rule": "seal", "seed": "a b&c=\n"}}, &Hello{Foreign: "mete/9 job=0"}, &Heartbeat{Clock: 1 << 40, Gap: -5, LeastGap: 7, Finished: true, Ages: []byte{0, 255}},
		&Have{Fresh: true, Runs: []Run{{0, 1}, {2, 900}}}, &Lost{Piece: 4}, &Widen{}, &Part{Size: 16384}, &Grant{Total: 1 << 40}, &Want{Pieces: []int{9, 0, 9}},
		&Seats{Holders: []Holder{{Seat: 2, Term: 1, Taken: 1 << 50, ID: 7, Node: Node{Address: ":1"}}}, Beats: []int64{0, 9}, Asks: true, Digests: []int64{5}, Busy: true},
		&SeatDone{Job: hash, From: Holder{ID: 7, Finished: true}},
		&Peers{From: Node{Address: ":1"}, Nodes: []Node{{Address: "a:2", Place: place.Parse("eu/b/7")}}, Brief: true},
		&Piece{Index: 3, Check: Check{1}, Data: []byte("data")}, &Bad{Piece: 1}, &Report{Piece: 2}, &Delegate{Pieces: []int{5, 6}}, &Gone{Peers: []int{7, 0}},
		&Volunteers{Members: []uint64{5, 1}},
		&Recipe{Index: 3, Check: Check{1}, Data: []byte("less")}, &Redo{Piece: 3, Check: Check{1}},
		&Offer{IDs: []NoteID{{ClaimsNote, 300, 9}, {FarewellNote, 2, 0}}}, &WantNotes{Full: true, Brief: true, IDs: []NoteID{{EvidenceNote, 3, 0}}}, &claims,
		&Evidence{Offence: Forgery, Claims: []Claims{claims}, Leaf: hash, Proof: []dataset.Hash{hash}, Truth: word},
		&Evidence{Offence: Equivocation, Claims: []Claims{claims, claims}}, &Evidence{Offence: Perjury, Lie: word, Truth: word},
		&Farewell{Peer: 8, Contents: hash, Signature: Signature{1}}, &WantRoots{Page: 2}, &Roots{Page: 2, Roots: []dataset.Hash{hash}, Proof: []dataset.Hash{hash}},
		&Compare{Versions: []Version{{1, Check{2}}}}, &Opening{Piece: 1, Leaves: []dataset.Hash{hash, hash}, Claims: []Claims{claims}}, &Opening{},
		&OwnVault{},
		&Sums{Job: hash, Known: Check{1}, More: true, List: []byte("{}")},
		&Done{Job: hash, Finished: true, Farewells: []Farewell{{Peer: 700, Contents: hash, Signature: Signature{1}}}}, &Done{Release: true, Missed: []int{1}, Excused: []int{2, 3}, Successor: true},
		&Poll{Job: hash, Start: 70, Most: 64, Missing: bitset.Set{1, 1 << 63}, Unsure: bitset.Set{0, 5}},
		&Answer{Holdings: []Holding{{7, hash, true, DigestTag{}}, {2, hash, false, Disputed}}, Misfits: []int{4}},
	}
}

func TestEveryKindSurvivesTheWire(t *testing.T) {
	seen := map[byte]bool{}
	for _, m := range examples() {
		seen[kindOf(m)] = true
		if got, err := Decode(Encode(nil, m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
	}
	for n, kind := range kinds {
		if _, err := Decode([]byte{byte(n)}); kind == nil && err == nil {
			t.Errorf("the retired type %d is decoded", n)
		} else if kind != nil && !seen[byte(n)] {
			t.Errorf("%T has no example", kind)
		}
	}
}

// FuzzDecode checks that whatever is accepted encodes back to the same bytes.
func FuzzDecode(f *testing.F) {
	for _, m := range examples() {
		f.Add(Encode(nil, m))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := Decode(body); err == nil && !bytes.Equal(Encode(nil, m), body) {
			t.Errorf("%x decodes to %+v, which encodes to %x", body, m, Encode(nil, m))
		}
	})
}

// Their senders cut lists to these limits, so no number of files, pieces or peers makes a frame that is refused.
func TestTheLongestOfEachMessageFitsAFrame(t *testing.T) {
	const far = dataset.MaxPieces
	claims := Claims{Signer: maxPeers, Seq: maxSeq, Claims: make([]Claim, MaxClaims)}
	for i := range claims.Claims {
		claims.Claims[i].Piece = far / MaxClaims * i
	}
	runs := make([]Run, MaxRuns)
	for i := range runs {
		runs[i] = Run{far / MaxRuns * i, far/MaxRuns*i + far/MaxRuns/2}
	}
	hashes, want := make([]dataset.Hash, MaxLeaves), &Want{Pieces: slices.Repeat([]int{far}, MaxWant)}
	fits := func(limit int, messages ...Message) {
		for _, m := range messages {
			body := Encode(nil, m)
			if _, err := Decode(body); err != nil || len(body) > limit {
				t.Errorf("a %T has %d bytes, where %d fit (%v)", m, len(body), limit, err)
			}
		}
	}
	fits(MaxControl, want, &Heartbeat{Ages: make([]byte, maxPeers)}, &Have{Runs: runs}, &Sums{List: make([]byte, MaxSums)},
		&Offer{IDs: slices.Repeat([]NoteID{{ClaimsNote, maxPeers, maxSeq}}, MaxIDs)},
		&Evidence{Offence: Forgery, Claims: []Claims{claims, claims}, Proof: hashes[:maxProof]},
		&Opening{Piece: far, Leaves: hashes, Claims: []Claims{claims}}, &Roots{Roots: hashes, Proof: hashes[:30]},
		&Compare{Versions: slices.Repeat([]Version{{Piece: far}}, MaxVersions)},
		&Answer{Holdings: slices.Repeat([]Holding{{Piece: far, Digested: Disputed}}, MaxHoldings), Misfits: []int{far}})
	fits(MaxPoll(1), want, &Done{Farewells: slices.Repeat([]Farewell{{Peer: maxPeers}}, MaxFarewells),
		Missed: slices.Repeat([]int{maxPeers}, MaxFarewells), Excused: slices.Repeat([]int{maxPeers}, MaxFarewells)})
	fits(MaxPoll(far), &Poll{Start: far, Most: MaxHoldings - 1, Missing: bitset.New(far), Unsure: bitset.New(far)})
}
