package mesh

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mete/internal/faketime"
	"mete/internal/mesh/memnet"
	"mete/internal/wire"
)

const lanePiece = 200_000

// A gated serves long pieces, and tells the test of each that it begins. It then waits until the gate opens.
type gated struct {
	*end
	begun chan int
	gate  chan struct{}
}

func (g *gated) ReadPiece(piece, offset int, buf []byte) bool {
	if offset == 0 {
		g.begun <- piece
		select {
		case <-g.gate:
		case <-g.over:
		}
	}
	copy(buf, bytes.Repeat([]byte{byte(piece)}, len(buf)))
	return piece != lostPiece
}

// withLanes returns three ends, and a link with some lanes from the first to the second.
func withLanes(t *testing.T, count int) (ends []*gated, out, in *Link, lanes []*lane) {
	newEndsWith(t, 3, func(e *end, cfg *Config) {
		g := &gated{e, make(chan int, 100), make(chan struct{})}
		ends, cfg.Handler, cfg.PieceSize = append(ends, g), g, lanePiece
	})
	out, in = connect(t, ends[0].end, ends[1].end)
	for range count {
		if lanes = append(lanes, out.dialLane()); lanes[len(lanes)-1] == nil {
			t.Fatal("a lane was refused")
		}
	}
	return ends, out, in, lanes
}

func serve(l *Link, from, to int) {
	for i := from; i < to; i++ {
		l.Serve(i, lanePiece, wire.Check{})
	}
	l.Flush()
}

func expectPieces(t *testing.T, e *end, from, to int) {
	t.Helper()
	got := map[int]bool{}
	for range to - from {
		switch m := next(t, e.messages).(type) {
		case *wire.Piece:
			got[m.Index] = m.Index != lostPiece && bytes.Equal(m.Data, bytes.Repeat([]byte{byte(m.Index)}, lanePiece))
		case *wire.Lost:
			got[m.Piece] = m.Piece == lostPiece
		}
	}
	for i := from; i < to; i++ {
		if !got[i] {
			t.Errorf("piece %d did not come, or came wrong", i)
		}
	}
}

func TestLanesCarryPiecesSideBySideAndRetireWithoutLoss(t *testing.T) {
	t.Parallel()
	ends, out, in, lanes := withLanes(t, 3)
	serve(out, 0, 20)
	serve(in, 10, 30)
	for range 4 { // each connection has a piece in hand, each way
		next(t, ends[0].begun)
		next(t, ends[1].begun)
	}
	for _, n := range lanes {
		n.retire()
	}
	close(ends[0].gate)
	close(ends[1].gate)
	expectPieces(t, ends[1].end, 0, 20)
	expectPieces(t, ends[0].end, 10, 30)
	for _, n := range lanes {
		next(t, n.socket.ctx.Done())
	}
	serve(out, 40, 42)
	expectPieces(t, ends[1].end, 40, 42)
}

// Checksums must be known before the pieces that rest on them.
func TestAPieceOnALaneWaitsForEarlierMessages(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		network := memnet.New().Machine("127.0.0.1")
		ends := newEndsWith(t, 2, func(_ *end, cfg *Config) { cfg.Transport, cfg.Listen = network, "" })
		out, _ := connect(t, ends[0], ends[1])
		if out.dialLane() == nil {
			t.Fatal("the lane was refused")
		}
		synctest.Wait()
		out.SendShared(wire.AppendFrame(nil, &wire.Sums{}))
		out.Send(&wire.Widen{})
		out.Serve(1, testPieceSize, wire.Check{})
		signal(out.piecesWait) // but not the first connection's writer
		time.Sleep(time.Second)
		select {
		case m := <-ends[1].messages:
			t.Fatalf("a %T overtook two messages", m)
		default:
		}
		out.Flush()
		for n := range 3 {
			if m := next(t, ends[1].messages); carriesPiece(m) != (n == 2) {
				t.Errorf("message %d is a %T", n, m)
			}
		}
	})
}

func TestALaneThatBreaksEndsItsLink(t *testing.T) {
	t.Parallel()
	ends, out, in, lanes := withLanes(t, 2)
	lanes[0].socket.hangUp()
	if next(t, ends[0].down) != out || next(t, ends[1].down) != in {
		t.Error("another link went down")
	}
	next(t, lanes[1].socket.ctx.Done())
}

func TestLanesAreBoundedAndOnlyForTheirOwnLink(t *testing.T) {
	t.Parallel()
	ends, out, _, _ := withLanes(t, maxLanes-1)
	for who, name := range map[int]linkName{0: {1}, 2: out.name} {
		m := ends[who].Mesh
		s, secure, err := m.connect(t.Context(), NewCall(m.cfg.Identity, Member(1), LaneProtocol), time.Minute, time.Minute)
		must(t, err)
		secure.Write(name[:])
		if _, err := io.ReadFull(secure, make([]byte, 1)); err == nil {
			t.Errorf("peer %d got a lane on a link that is not its own", who)
		}
		s.hangUp()
	}
	if out.dialLane() == nil || out.dialLane() != nil {
		t.Errorf("the link has %d lanes, want %d", out.Lanes(), maxLanes)
	}
}

// A capped network limits what each connection carries from its caller, and what all do together.
type capped struct {
	Transport
	flow rate.Limit
	path *rate.Limiter
}

type cappedConn struct {
	net.Conn
	flow, path *rate.Limiter
}

func (c capped) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := c.Transport.DialContext(ctx, network, addr)
	return cappedConn{conn, rate.NewLimiter(c.flow, 2*maxBurst), c.path}, err
}

func (c cappedConn) Write(b []byte) (int, error) {
	c.flow.WaitN(context.Background(), len(b))
	c.path.WaitN(context.Background(), len(b))
	return c.Conn.Write(b)
}

// A drain serves zeros, and drops what it is sent.
type drain struct{ *end }

func (drain) Message(*Link, wire.Message)     {}
func (drain) ReadPiece(int, int, []byte) bool { return true }

func TestALinkKeepsOnlyTheLanesThatRaiseItsRate(t *testing.T) {
	t.Parallel()
	const flow = 1.2 * leastNearRate
	for flows, want := range map[float64]int{1: 0, 3: 3} {
		faketime.Test(t, func(t *testing.T) {
			network := capped{Transport: memnet.New().Machine("127.0.0.1"), flow: flow, path: rate.NewLimiter(rate.Limit(flows*flow), 2*maxBurst)}
			ends := newEndsWith(t, 2, func(e *end, cfg *Config) {
				cfg.Transport, cfg.Listen, cfg.Handler, cfg.PieceSize = network, "", drain{e}, lanePiece
			})
			ends[0].workers.Go(ends[0].nearLinks.run)
			out, _ := connect(t, ends[0], ends[1])
			serve(out, 0, 4000)
			most, last := 0, 0
			for began := time.Now(); last == most && time.Since(began) < 20*longestTrial; most = max(most, last) { // until a trial has failed
				time.Sleep(leastTrial)
				last = out.Lanes()
			}
			if time.Sleep(leastTrial); out.Lanes() != want || most <= want {
				t.Errorf("where %v flows fill the path, it tried %d lanes and kept %d, want %d", flows, most, out.Lanes(), want)
			}
		})
	}
}
