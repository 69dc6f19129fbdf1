package mesh

import (
	"bytes"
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

func TestTheLongestPollArrives(t *testing.T) {
	const longest = 300_000
	ends := newEndsWith(t, 2, func(_ *end, cfg *Config) { cfg.MaxPoll = longest })
	out, _ := visit(t, ends[0], ends[1])
	poll := bytes.Repeat([]byte("poll"), longest/4-8)
	out.Send(&wire.Piece{Data: poll})
	out.Flush()
	if !bytes.Equal(next(t, ends[1].messages).(*wire.Piece).Data, poll) {
		t.Error("it came wrong")
	}
}

// A visitor that asks without reading is made to wait, and is neither cut off nor charged to the swarm.
func TestAnswersDoNotPileUp(t *testing.T) {
	const asks = 4 * maxQueuedBytes / visitBatch
	ends := newEnds(t, 2)
	visitor, host := ends[0], ends[1]
	out, in := visit(t, visitor, host)
	for range asks {
		out.Send(&wire.Widen{})
	}
	out.Flush()
	for answered, received := 0, 0; received < asks; {
		select {
		case <-host.messages:
			in.mu.Lock()
			waiting := len(in.messages)
			in.mu.Unlock()
			in.Send(longestAnswer)
			// This test answers a moment after the Handler has returned, so one more may slip in.
			if waiting > 2*visitBatch || host.queued.Load() > 0 {
				t.Fatalf("%d bytes were waiting, and %d count for the swarm", waiting, host.queued.Load())
			}
			in.Flush()
			answered++
		case <-time.After(20 * time.Millisecond):
			for ; received < answered; received++ {
				next(t, visitor.messages)
			}
		}
	}
}

func TestAFullSwarmCutsOffNoVisit(t *testing.T) {
	ends := newEnds(t, 2)
	out, in := visit(t, ends[0], ends[1])
	for i, l := range []*Link{out, in} {
		queue(l, 2*batchSize) // long, and the stalest
		for range 2 * maxQueuedInAll / maxQueuedBytes {
			queue(bareLink(t, ends[i].Mesh), maxQueuedBytes*3/4)
		}
		if wasCutOff(l) {
			t.Errorf("end %d was cut off", i)
		}
	}
}
