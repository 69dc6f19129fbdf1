package mesh

import (
	"bytes"
	"testing"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

func TestAMessagePassesAPieceThatWaitsForThePace(t *testing.T) {
	inEachRhythm(t, func(t *testing.T, _, b *end, out, _ *Link) {
		out.mesh.SetPace(step.Pace{Rate: testPieceSize}) // so the second piece waits for a second
		for _, i := range []int{lostPiece + 1, lostPiece + 2} {
			out.ServeYielding(i, testPieceSize, wire.Check{})
		}
		out.Flush()
		expect := func(i int) {
			if m, ok := next(t, b.messages).(*wire.Piece); !ok || m.Index != i || !bytes.Equal(m.Data, content(i)) {
				t.Fatalf("piece %d did not come next, or came wrong", i)
			}
		}
		expect(lostPiece + 1)
		out.Send(&wire.Widen{})
		out.Flush()
		if _, ok := next(t, b.messages).(*wire.Widen); !ok {
			t.Fatal("the message waited for the piece")
		}
		expect(lostPiece + 2)
	})
}
