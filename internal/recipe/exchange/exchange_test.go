package exchange

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/faketime"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/recipe"
	"mete/internal/wire"
)

const pieces, pieceSize = 200, 10_000

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func letters(seed byte, size int) []byte {
	data := noise(seed, size)
	for i := range data {
		data[i] = "ACGT"[data[i]&3]
	}
	return data
}

// A peer is an Exchange with a disk in memory, and a core that takes every intact piece.
type peer struct {
	*Exchange
	t         *testing.T
	id        step.LinkID // of every link to it
	disk      []byte
	diskReads int
	heard     []step.Received // by its core
}

type oldFile struct{ *bytes.Reader }

func (oldFile) Close() error { return nil }

var lastID step.LinkID

// newPeer has the previous version if old is not nil, and tonight's if held is not.
func newPeer(t *testing.T, old, held []byte, room int64) *peer {
	size := max(len(held), pieces*pieceSize)
	j, err := job.New(job.Spec{Files: dataset.ListOf([]dataset.File{{Size: int64(size)}}), Peers: 3, ChunkSize: pieceSize, PieceChunks: 1, Rule: job.Crash,
		Declaration: job.Declaration{Risk: 1e-9}})
	if err != nil {
		t.Fatal(err)
	}
	lastID++
	p := &peer{t: t, id: lastID, disk: make([]byte, size)}
	copy(p.disk, held)
	p.Exchange = New(Config{Job: j, Folder: t.TempDir(), Room: room,
		Root: func(i int) dataset.Hash { return p.root(i) },
		ReadPiece: func(i, offset int, buf []byte) error {
			p.diskReads++
			copy(buf, p.piece(i)[offset:])
			return nil
		},
		OpenBase: func(int) (File, int64, error) {
			if old == nil {
				return nil, 0, fs.ErrNotExist
			}
			return oldFile{bytes.NewReader(old)}, int64(len(old)), nil
		}})
	t.Cleanup(p.Close)
	return p
}

func (p *peer) piece(i int) []byte     { return p.disk[i*pieceSize:][:pieceSize] }
func (p *peer) check(i int) wire.Check { return wire.CheckOf(p.job.Root(i, p.piece(i))) }

// root is zero for a piece that the peer lacks.
func (p *peer) root(i int) (root dataset.Hash) {
	if !bytes.Equal(p.piece(i), make([]byte, pieceSize)) {
		root = p.job.Root(i, p.piece(i))
	}
	return root
}

func (p *peer) core(e step.Event) {
	r := e.(step.Received)
	if p.heard = append(p.heard, r); r.Copy.Intact() {
		copy(p.piece(r.Copy.Piece()), r.Copy.Data())
	}
}

// An end is one direction of a link.
type end struct {
	from, to *peer
	back     *end
	sent     int // messages
}

func connect(a, b *peer) *end {
	a.Up(b.id)
	b.Up(a.id)
	e := &end{from: a, to: b}
	e.back = &end{from: b, to: a, back: e}
	return e
}

func (e *end) Flush() {}

func (e *end) Send(m wire.Message) {
	e.sent++
	e.to.Receive(e.from.id, e.back, m, e.to.core)
}

func (e *end) Serve(i, _ int, check wire.Check) {
	if r := e.from.Encode(e.to.id, i, check); r != nil {
		data, _ := io.ReadAll(r)
		e.Send(&wire.Recipe{Index: i, Check: check, Data: data})
	} else {
		e.Send(&wire.Piece{Index: i, Check: check, Data: e.from.piece(i)})
	}
}

func (e *end) ask(i int) { e.to.Asked(e.from.id, &wire.Want{Pieces: []int{i}}) }

// pass moves the whole file. It returns the part of it that moved, and how many pieces were asked for again.
func pass(from, to *peer) (moved float64, redone int) {
	from.t.Helper()
	e, before := connect(from, to), to.Totals().Moved
	for i := range len(from.disk) / pieceSize {
		e.ask(i)
		e.Serve(i, pieceSize, from.check(i))
	}
	if !bytes.Equal(from.disk, to.disk) {
		from.t.Fatal("the copies differ")
	}
	return float64(to.Totals().Moved-before) / float64(len(to.disk)), e.back.sent
}

const ample = 16 << 20

func twoNights() (old, tonight []byte) {
	old = noise(1, pieces*pieceSize)
	return old, slices.Concat(old[:5555], noise(2, 20_000), old[5555:len(old)-20_000])
}

func TestRelaysPassARecipeOnUnread(t *testing.T) {
	old, tonight := twoNights()
	reader, relay, last := newPeer(t, old, tonight, ample), newPeer(t, old, nil, ample), newPeer(t, old, nil, ample)
	first, _ := pass(reader, relay)
	second, _ := pass(relay, last)
	reads := reader.diskReads
	pass(reader, newPeer(t, old, nil, ample))
	if first > 0.015 || second != first || relay.diskReads > 1 || reader.diskReads != reads { // one piece is all new
		t.Errorf("moved %.3f and %.3f; the relay read %d pieces, and the reader %d again", first, second, relay.diskReads, reader.diskReads-reads)
	}
	if got := last.Totals(); got.Copied < int64(len(old)-20_100) || got.Copied > int64(len(old)-20_000) {
		t.Errorf("%+v", got)
	}
}

func TestAnyOldCopyWillDo(t *testing.T) {
	old, tonight := twoNights()
	rotten := slices.Clone(old)
	rotten[500_000] ^= 1
	for name, c := range map[string]struct {
		old   []byte
		moved float64
		redos int
	}{"missing": {nil, 1.015, 20}, "older": {old[99:], 1.015, 20}, "rotten": {rotten, 0.02, 1}} {
		odd := newPeer(t, c.old, nil, ample)
		if moved, redone := pass(newPeer(t, old, tonight, ample), odd); moved > c.moved || redone == 0 || redone > c.redos {
			t.Errorf("%s: moved %.3f, and asked again %d times", name, moved, redone)
		}
		if i := slices.IndexFunc(odd.heard, func(r step.Received) bool { return !r.Copy.Intact() }); i >= 0 {
			t.Errorf("%s: the core had cause to blame the sender: %+v", name, odd.heard[i].Message)
		}
	}
}

func TestTheFirstPeerWithABaseEncodesForAReaderWithout(t *testing.T) {
	old, tonight := twoNights()
	relay := newPeer(t, old, nil, ample)
	pass(newPeer(t, nil, tonight, ample), relay)
	if moved, _ := pass(relay, newPeer(t, old, nil, ample)); moved > 0.015 {
		t.Errorf("moved %.3f", moved)
	}
}

func TestWhatGainsNothingIsHardlyLookedAt(t *testing.T) {
	for _, old := range [][]byte{nil, noise(1, pieces*pieceSize)} {
		relay := newPeer(t, old, nil, ample)
		pass(newPeer(t, old, noise(2, pieces*pieceSize), ample), relay)
		if moved, _ := pass(relay, newPeer(t, old, nil, ample)); moved != 1 || relay.diskReads > min(len(old), 25) {
			t.Errorf("moved %.3f, and the relay read %d pieces to encode them", moved, relay.diskReads)
		}
	}
}

func TestOnlySlowLinksAreCompressed(t *testing.T) {
	text := letters(1, pieces*pieceSize)
	for gap, want := range map[time.Duration]bool{100 * time.Microsecond: true, 10 * time.Microsecond: false} {
		faketime.Test(t, func(t *testing.T) {
			from := newPeer(t, nil, text, ample)
			from.Up(0)
			var last *io.SectionReader
			for n := range 10_000 {
				time.Sleep(gap)
				last = from.Encode(0, n%pieces, from.check(n%pieces))
			}
			if from.Up(1); from.Encode(1, 0, from.check(0)) == nil {
				t.Error("a slow link among fast ones was not compressed")
			}
			if (last != nil) != want {
				t.Errorf("with a piece every %v, compressed: %t", gap, !want)
			}
		})
	}
}

func TestAFullOrUselessShelfCostsNoWrongByte(t *testing.T) {
	text := letters(1, pieces*pieceSize)
	for room, most := range map[int64]float64{50_000: 0.35, 100: 1} {
		from := newPeer(t, nil, text, room)
		for range 2 {
			if moved, redone := pass(from, newPeer(t, nil, nil, room)); moved > most || redone > 0 {
				t.Errorf("with %d bytes of room: moved %.3f, and asked again %d times", room, moved, redone)
			}
		}
	}
}

func TestARecipeDoesNotOutliveItsVersion(t *testing.T) {
	truth := letters(1, pieces*pieceSize)
	relay := newPeer(t, nil, nil, ample)
	pass(newPeer(t, nil, letters(2, len(truth)), ample), relay)
	copy(relay.disk, truth)
	if _, redone := pass(relay, newPeer(t, nil, nil, ample)); redone > 0 {
		t.Errorf("%d recipes were of the forgery", redone)
	}

	rotten := newPeer(t, nil, truth, ample)
	rotten.Up(0)
	check := rotten.check(0)
	if rotten.disk[0] ^= 1; rotten.Encode(0, 0, check) != nil {
		t.Error("rot was encoded")
	}
	if rotten.disk[0] ^= 1; rotten.Encode(0, 0, check) == nil {
		t.Error("a repaired piece was not encoded")
	}
}

func TestALiarGetsTwoTriesForEachRequest(t *testing.T) {
	text := letters(1, pieces*pieceSize)
	victim, liar := newPeer(t, text, text, ample), newPeer(t, nil, nil, ample)
	e := connect(liar, victim)
	wrong := &wire.Recipe{Index: 3, Check: victim.check(3), Data: new(recipe.Encoder).Compress(letters(2, pieceSize))}
	e.Send(wrong)
	e.Send(&wire.Recipe{Index: pieces})
	e.ask(3)
	for range 3 {
		e.Send(wrong)
	}
	if e.back.sent != 2 || len(victim.heard) != 3 || !bytes.Equal(victim.disk, text) {
		t.Errorf("it decoded %d recipes, and left %d to the core", e.back.sent, len(victim.heard))
	}

	// And asking again gets it each plainer form once.
	victim.Encode(liar.id, 5, victim.check(5))
	e.back.sent = 0
	for _, piece := range []int{4, pieces, 5, 5, 5, 5} {
		e.Send(&wire.Redo{Piece: piece, Check: victim.check(5)})
	}
	if e.back.sent != 2 {
		t.Errorf("it served %d pieces", e.back.sent)
	}
}

// A recipe is passed on only for the whole root that the core has stored, whatever its Check.
func TestARelayPassesOnNoRecipeForBytesThatItHasNotStored(t *testing.T) {
	truth := letters(1, pieces*pieceSize)
	for name, late := range map[string]bool{"before the true piece": false, "after it": true} {
		liar, relay := newPeer(t, nil, letters(2, len(truth)), ample), newPeer(t, nil, nil, ample)
		forged := relay.job.Root(0, liar.piece(0))
		stored := forged
		stored[len(wire.Check{})]++ // the same Check
		var held dataset.Hash
		if relay.Exchange.root = func(int) dataset.Hash { return held }; late {
			held = stored
		}
		e := connect(liar, relay)
		e.ask(0)
		e.Serve(0, pieceSize, liar.check(0))
		held = stored
		copy(relay.disk, truth)
		if relay.Up(0); len(relay.heard) != 1 || relay.heard[0].Wire == 0 {
			t.Fatalf("%s: no recipe was decoded", name)
		} else if relay.Encode(0, 0, liar.check(0)) != nil {
			t.Errorf("%s: the relay passes on the forgery", name)
		}
	}
}

func TestAnOlderBaseWithTheSameRootIsNotTakenForTheSenders(t *testing.T) {
	older := noise(1, pieces*pieceSize)
	copy(older, "\xb8\xfe\x6c\x39\x10") // these words equal XXH3's key, so their neighbours are only added up
	copy(older[64:], "\x7c\x01\x81\x2c\x10")
	tonight := slices.Clone(older)
	tonight[4], tonight[68] = 0x11, 0x0f
	for _, remembers := range []bool{false, true} {
		sender, behind := newPeer(t, tonight, tonight, ample), newPeer(t, older, nil, ample)
		root := behind.job.Root(0, older[:pieceSize])
		if root != sender.root(0) {
			t.Fatal("the two versions do not collide")
		}
		behind.inPlace = func(piece int) []dataset.Hash { return map[int][]dataset.Hash{0: {root}}[piece] }
		if remembers {
			behind.remembered = func(int) digest.Part { return digest.PartOf(int64(len(older)), 0, older[:pieceSize]) }
		}
		if _, redone := pass(sender, behind); redone != 1 {
			t.Errorf("it asked again %d times", redone)
		}
	}
}
