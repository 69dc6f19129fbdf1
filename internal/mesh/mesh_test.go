package mesh

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"mete/internal/fleet"
	"mete/internal/wire"
)

const (
	testPieceSize = 3000
	testMaxPoll   = 500
	lostPiece     = 13
)

// An end is one peer's mesh, with a Handler that passes its calls on in channels.
type end struct {
	*Mesh
	up, down chan *Link
	failed   chan error
	messages chan wire.Message // unbuffered, so a test that doesn't listen stalls the reader
	over     chan struct{}
}

func (e *end) Up(l *Link)                          { e.up <- l }
func (e *end) Down(l *Link)                        { e.down <- l }
func (e *end) Trickle(*Link, float64)              {}
func (e *end) DialFailed(_ int, _ bool, err error) { e.failed <- err }

func (e *end) Message(_ *Link, m wire.Message) {
	if p, ok := m.(*wire.Piece); ok {
		p.Data = bytes.Clone(p.Data)
	}
	select {
	case e.messages <- m:
	case <-e.over:
	}
}

func (e *end) ReadPiece(piece, offset int, buf []byte) bool {
	copy(buf, content(piece)[offset:])
	return piece != lostPiece
}

func content(piece int) []byte { return bytes.Repeat([]byte{byte(piece)}, testPieceSize) }

// newEnds returns listening meshes whose beats are the test's to play.
func newEnds(t testing.TB, count int) []*end { return newEndsWith(t, count, func(*end, *Config) {}) }

func newEndsWith(t testing.TB, count int, adjust func(*end, *Config)) (ends []*end) {
	t.Helper()
	var hosts strings.Builder
	for i := range count {
		fmt.Fprintf(&hosts, "p%d 127.0.0.1:%d here\n", i, i+1)
	}
	dir := t.TempDir()
	roster, err := fleet.Init(strings.NewReader(hosts.String()), dir)
	must(t, err)
	for i, p := range roster.Peers {
		key, err := fleet.LoadKey(fleet.KeyPath(dir, p.Name))
		must(t, err)
		identity, err := fleet.NewIdentity(roster, key)
		must(t, err)
		e := &end{up: make(chan *Link, 8), down: make(chan *Link, 16), failed: make(chan error, 8),
			messages: make(chan wire.Message), over: make(chan struct{})}
		cfg := Config{Network: Network{Listen: "127.0.0.1:0"}, Roster: roster, Identity: identity,
			PieceSize: testPieceSize, MaxPoll: testMaxPoll, Handler: e}
		adjust(e, &cfg)
		e.Mesh, err = Listen(cfg)
		must(t, err)
		roster.Peers[i].Addr = e.addr().String()
		e.beat.grace = 0
		t.Cleanup(func() {
			close(e.over)
			e.beat.play(false, nil)
			e.Close()
		})
		ends = append(ends, e)
	}
	for _, e := range ends {
		close(e.started)
	}
	return ends
}

func (m *Mesh) addr() net.Addr {
	return m.Addr()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func next[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(30 * time.Second):
		t.Fatalf("no %T came", *new(T))
		panic("unreachable")
	}
}

func connect(t *testing.T, from, to *end) (out, in *Link) {
	t.Helper()
	from.Dial(to.cfg.Identity.Self)
	return next(t, from.up), next(t, to.up)
}

// drum plays a fast beat until the test ends. If fitful, it keeps stopping and starting.
func drum(t *testing.T, e *end, fitful bool) {
	var player sync.WaitGroup
	t.Cleanup(player.Wait)
	e.beat.play(true, nil)
	player.Go(func() {
		ticker := time.NewTicker(time.Millisecond)
		defer ticker.Stop()
		for n := 0; t.Context().Err() == nil; n++ {
			e.beat.play(!fitful || n%5 < 3, ticker.C)
			<-ticker.C
		}
	})
}

// inEachRhythm runs a test on a link without a beat, with one, and with one that comes and goes.
func inEachRhythm(t *testing.T, test func(t *testing.T, a, b *end, out, in *Link)) {
	for _, rhythm := range []string{"none", "steady", "fitful"} {
		t.Run(rhythm, func(t *testing.T) {
			t.Parallel()
			ends := newEnds(t, 2)
			for _, e := range ends {
				if rhythm != "none" {
					drum(t, e, rhythm == "fitful")
				}
			}
			out, in := connect(t, ends[0], ends[1])
			test(t, ends[0], ends[1], out, in)
		})
	}
}

func TestEveryFlushIsDelivered(t *testing.T) {
	inEachRhythm(t, func(t *testing.T, a, b *end, out, in *Link) {
		if out.Peer != 1 || !out.Dialed || in.Peer != 0 || in.Dialed {
			t.Fatalf("the link's ends are to %d (dialled %t) and to %d (%t)", out.Peer, out.Dialed, in.Peer, in.Dialed)
		}
		for i := range 100 {
			out.Send(&wire.Bad{Piece: i})
			out.Flush()
			if got := next(t, b.messages).(*wire.Bad); got.Piece != i {
				t.Fatalf("got message %d, want %d", got.Piece, i)
			}
			a, b, out, in = b, a, in, out
		}
	})
}

func TestPiecesArriveInOrderOrAreCalledLost(t *testing.T) {
	inEachRhythm(t, func(t *testing.T, _, b *end, out, _ *Link) {
		const count = 4 * batchSize / testPieceSize
		for i := range count {
			out.Serve(i, testPieceSize, wire.Check{byte(i)})
		}
		out.Flush()
		for i := range count {
			switch m := next(t, b.messages).(type) {
			case *wire.Piece:
				if m.Index != i || i == lostPiece || m.Check != (wire.Check{byte(i)}) || !bytes.Equal(m.Data, content(i)) {
					t.Fatalf("piece %d came wrong, as piece %d", i, m.Index)
				}
			case *wire.Lost:
				if m.Piece != i || i != lostPiece {
					t.Fatalf("piece %d was called lost, in place of %d", m.Piece, i)
				}
			default:
				t.Fatalf("got a %T", m)
			}
		}
	})
}

func TestCloseDeliversLastWordsAndEndsBothSides(t *testing.T) {
	inEachRhythm(t, func(t *testing.T, a, b *end, out, in *Link) {
		out.Send(&wire.Bad{Piece: 7})
		out.Close()
		if got := next(t, b.messages).(*wire.Bad); got.Piece != 7 {
			t.Errorf("got %d", got.Piece)
		}
		if next(t, a.down) != out || next(t, b.down) != in {
			t.Error("another link went down")
		}
	})
}

func TestANeighbourThatDoesNotReadIsCutOff(t *testing.T) {
	inEachRhythm(t, func(t *testing.T, a, _ *end, out, _ *Link) {
		for sent := 0; sent < 16*maxQueuedBytes; sent += 1 << 15 {
			out.Send(&wire.Heartbeat{Ages: make([]byte, 1<<15)})
			out.Flush()
		}
		next(t, a.down)
	})
}

func TestAStuckReaderHoldsUpNoOtherLink(t *testing.T) {
	ends := newEnds(t, 2)
	a, b := ends[0], ends[1]
	drum(t, b, false)
	out, in := connect(t, a, b)
	for range 2 {
		out.Send(&wire.Widen{})
	}
	out.Flush()
	next(t, b.messages) // and nobody takes the second
	for range 10 {
		in.Send(&wire.Widen{})
		in.Flush()
		next(t, a.messages)
	}
}

func TestTheWrongPeerAtAnAddressFailsTheDial(t *testing.T) {
	ends := newEnds(t, 3)
	peers := ends[0].cfg.Roster.Peers
	peers[1].Addr = peers[2].Addr
	ends[0].Dial(1)
	next(t, ends[0].failed)
}

func TestSilentStrangersDoNotCrowdOutTheRoster(t *testing.T) {
	t.Run("a small room", func(t *testing.T) {
		ends := newEnds(t, 2)
		admission := ends[1].host.admission
		admission.mu.Lock()
		admission.silent.size = 128
		admission.mu.Unlock()
		crowd(t, ends, 128)
	})
	t.Run("as shipped", func(t *testing.T) {
		var files syscall.Rlimit
		must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
		crowd(t, newEnds(t, 2), int(min(2048, files.Cur/4))) // as docs/design/security.md says
	})
}

// crowd sends the second of two ends more silent callers than it has room for, and then the first.
func crowd(t *testing.T, ends []*end, room int) {
	admission := ends[1].host.admission
	for range room + 10 {
		conn, err := net.Dial("tcp", ends[1].addr().String())
		must(t, err)
		defer conn.Close()
	}
	connect(t, ends[0], ends[1])
	admission.mu.Lock()
	defer admission.mu.Unlock()
	if n := len(admission.silent.callers); n > room {
		t.Errorf("%d handshakes are under way", n)
	}
}

// What the writer has taken no longer counts against the link, and a closed link no longer counts against its caller.
func TestALongQueueIsNeitherDoubledNorLeftBehind(t *testing.T) {
	l := bareLink(t, &Mesh{host: new(Host), beat: newBeat()})
	for len(l.messages) < maxQueuedBytes/2 {
		l.Send(&wire.Heartbeat{Ages: make([]byte, 1<<15)})
	}
	l.Serve(1, testPieceSize, wire.Check{})
	if out, _, found, _ := l.next(nil, batchSize); len(out) > batchSize || found {
		t.Errorf("the writer took %d bytes; a piece to put in the middle of a message: %t", len(out), found)
	}
	if l.Close(); l.messages != nil {
		t.Errorf("the closed link keeps %d bytes", len(l.messages))
	}
}

func TestManyNeighboursThatDoNotReadShareOneAllowance(t *testing.T) {
	const deaf = 6
	ends := newEnds(t, deaf+2)
	a, reader := ends[0], ends[1]
	modest, _ := connect(t, a, reader)
	var links []*Link
	for _, e := range ends[2:] {
		out, _ := connect(t, a, e)
		links = append(links, out)
		for range maxQueuedBytes >> 15 * 3 / 4 {
			out.Send(&wire.Heartbeat{Ages: make([]byte, 1<<15)})
			modest.Send(&wire.Widen{})
			if n := a.queued.Load(); n > maxQueuedInAll {
				t.Fatalf("%d bytes are queued", n)
			}
		}
	}
	if l := next(t, a.down); l == modest {
		t.Fatal("the link with the least waiting was cut off")
	}
	modest.Flush()
	next(t, reader.messages)
	for _, l := range append(links, modest) {
		l.Close()
	}
	for range deaf {
		next(t, a.down)
	}
	if n := a.queued.Load(); n != 0 {
		t.Errorf("%d bytes still count as queued", n)
	}
}
