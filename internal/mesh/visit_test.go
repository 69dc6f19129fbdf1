package mesh

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"mete/internal/wire"
)

func visit(t *testing.T, visitor, host *end) (out, in *Link) {
	t.Helper()
	visitor.Visit(host.cfg.Identity.Self, time.Hour)
	return next(t, visitor.up), next(t, host.up)
}

func TestBothEndsKnowAVisit(t *testing.T) {
	ends := newEnds(t, 2)
	if out, in := connect(t, ends[0], ends[1]); out.Visit || in.Visit {
		t.Error("a link of the swarm is called a visit")
	}
	if out, in := visit(t, ends[0], ends[1]); !out.Visit || !out.Dialed || !in.Visit || in.Dialed {
		t.Errorf("visit and dialled are %t, %t for the visitor, and %t, %t for the host", out.Visit, out.Dialed, in.Visit, in.Dialed)
	}
}

func TestOnlyTheHostMaySendLongFrames(t *testing.T) {
	ends := newEnds(t, 2)
	visitor, host := ends[0], ends[1]
	out, in := visit(t, visitor, host)
	in.Serve(1, testPieceSize, wire.Check{})
	in.Flush()
	next(t, visitor.messages)

	out.Send(&wire.Piece{Data: make([]byte, testMaxPoll-20)})
	out.Send(&wire.Piece{Data: make([]byte, testMaxPoll)})
	out.Flush()
	next(t, host.messages)
	next(t, host.down)
}

func TestAVisitsLimitCoversItsHandshake(t *testing.T) {
	ends := newEnds(t, 2)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer silent.Close()
	ends[0].cfg.Roster.Peers[1].Addr = silent.Addr().String()
	ends[0].Visit(1, 50*time.Millisecond)
	if err := next(t, ends[0].failed); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the visit failed with: %v", err)
	}
}
