package mesh

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"mete/internal/wire"
)

// A metered serves one long piece under every index, and counts the bytes.
type metered struct {
	*end
	data   []byte
	served atomic.Int64
}

func (m *metered) ReadPiece(_, offset int, buf []byte) bool {
	m.served.Add(int64(copy(buf, m.data[offset:])))
	return true
}

// A halting stops reading after each part, until the test takes its report.
type halting struct {
	*end
	parts chan float64
}

func (h *halting) Trickle(_ *Link, fraction float64) {
	if fraction > 0 {
		select {
		case h.parts <- fraction:
		case <-h.over:
		}
	}
}

func TestAWindowBoundsALongPieceAndMessagesPassIt(t *testing.T) {
	const window = 20_000
	sender, receiver := &metered{data: make([]byte, 1_000_003)}, &halting{parts: make(chan float64)}
	rand.NewChaCha8([32]byte{}).Read(sender.data)
	newEndsWith(t, 2, func(e *end, cfg *Config) {
		if cfg.PieceSize = len(sender.data); sender.end == nil {
			sender.end, cfg.Handler = e, sender
		} else {
			receiver.end, cfg.Handler = e, receiver
		}
	})
	in, out := connect(t, receiver.end, sender.end)
	in.SetWindow(window)
	in.Send(&wire.Want{Pieces: []int{7}})
	in.Flush()
	next(t, sender.messages)
	out.Serve(7, len(sender.data), wire.Check{})
	out.Flush()

	next(t, receiver.parts)
	come, passed := 0, false
	out.Send(&wire.Widen{})
	out.Flush()
	for {
		select {
		case fraction := <-receiver.parts:
			// The reader has gone on since it reported, by one part at most.
			if come = int(fraction * float64(len(sender.data))); sender.served.Load() > int64(come+2*window) {
				t.Fatalf("%d bytes were sent when %d had come", sender.served.Load(), come)
			}
		case m := <-receiver.messages:
			p, ok := m.(*wire.Piece)
			if !ok {
				passed = come < len(sender.data)/2
				continue
			}
			if p.Index != 7 || !bytes.Equal(p.Data, sender.data) || !passed {
				t.Fatalf("piece %d came; whole: %t; after the message: %t", p.Index, bytes.Equal(p.Data, sender.data), passed)
			}
			return
		}
	}
}

func TestBadPartsEndTheLink(t *testing.T) {
	part := func(b ...byte) []byte { return append(wire.AppendFrame(nil, &wire.Part{Size: len(b)}), b...) }
	for name, c := range map[string]struct {
		link   func(*testing.T, *end, *end) (out, in *Link)
		stream []byte
	}{
		"a frame that is too long": {connect, part(0xff, 0xff, 0xff, 0x7f)},
		"a part within a part":     {connect, part(part(wire.AppendFrame(nil, &wire.Widen{})...)...)},
		"a part from a visitor":    {visit, part(wire.AppendFrame(nil, &wire.Widen{})...)},
	} {
		t.Run(name, func(t *testing.T) {
			ends := newEnds(t, 2)
			out, _ := c.link(t, ends[0], ends[1])
			_, err := out.secure.Write(c.stream)
			must(t, err)
			next(t, ends[1].down)
		})
	}
}

func TestALongPieceArrivesInLentMemoryOrElseInItsOwn(t *testing.T) {
	sender := &metered{data: make([]byte, 300_003)}
	rand.NewChaCha8([32]byte{}).Read(sender.data)
	loan, givenBack := make([]byte, len(sender.data)), make(chan bool, 1)
	ends := newEndsWith(t, 2, func(e *end, cfg *Config) {
		if cfg.PieceSize = len(sender.data); sender.end == nil {
			sender.end, cfg.Handler = e, sender
		}
		cfg.Lend = func(piece, size int) ([]byte, func()) {
			if piece != 70_000 {
				return nil, nil
			}
			return loan[:size], func() { givenBack <- bytes.Equal(loan, sender.data) }
		}
	})
	out, _ := connect(t, ends[0], ends[1])
	for _, piece := range []int{70_000, 1, 2} {
		for piece == 2 && ends[1].pieces.lend(len(sender.data)) != nil { // so that it is spooled
		}
		out.Serve(piece, len(sender.data), wire.Check{9})
		out.Flush()
		if p := next(t, ends[1].messages).(*wire.Piece); p.Index != piece || p.Check != (wire.Check{9}) || !bytes.Equal(p.Data, sender.data) {
			t.Errorf("piece %d came otherwise than it was sent", piece)
		}
	}
	if !next(t, givenBack) {
		t.Error("the loan was not used")
	}
}

func TestSlicesFromMemoryAndFromDiskMakeUpAPiece(t *testing.T) {
	sender := &metered{data: make([]byte, 700_003)}
	rand.NewChaCha8([32]byte{}).Read(sender.data)
	var asked, viewed atomic.Int64
	ends := newEndsWith(t, 2, func(e *end, cfg *Config) {
		if cfg.PieceSize = len(sender.data); sender.end == nil {
			sender.end, cfg.Handler = e, sender
		}
		cfg.View = func(_, offset, size int, use func([]byte)) bool {
			if asked.Add(1)%3 == 0 {
				return false
			}
			viewed.Add(1)
			use(sender.data[offset:][:size])
			return true
		}
	})
	out, _ := connect(t, ends[0], ends[1])
	const pieces = 6
	for _, withLane := range []bool{false, true} {
		if withLane && out.dialLane() == nil {
			t.Fatal("no lane was made")
		}
		for piece := range pieces {
			out.Serve(piece, len(sender.data), wire.Check{9})
		}
		out.Flush()
		for range pieces {
			if p := next(t, ends[1].messages).(*wire.Piece); !bytes.Equal(p.Data, sender.data) {
				t.Errorf("piece %d came otherwise than it was sent", p.Index)
			}
		}
	}
	if viewed.Load() < pieces {
		t.Errorf("only %d slices were sent from memory", viewed.Load())
	}
}
