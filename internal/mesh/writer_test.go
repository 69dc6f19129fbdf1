package mesh

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"mete/internal/wire"
)

// A longPieces serves one long piece under every index. Piece 1 can be read only in part.
type longPieces struct {
	*end
	data              []byte
	longest, failures atomic.Int64
	latest            atomic.Int64 // the piece that was last read
	wentBack          atomic.Bool
}

func (p *longPieces) ReadPiece(piece, offset int, buf []byte) bool {
	p.longest.Store(max(p.longest.Load(), int64(len(buf))))
	if p.latest.Swap(int64(piece)) > int64(piece) {
		p.wentBack.Store(true)
	}
	copy(buf, p.data[offset:])
	if piece == 1 && offset > len(p.data)/2 {
		p.failures.Add(1)
		return false
	}
	return true
}

func TestLongPiecesGoInSlices(t *testing.T) {
	for name, c := range map[string]struct {
		link  func(*testing.T, *end, *end) (out, in *Link)
		slice int64
	}{"swarm": {connect, batchSize}, "visit": {visit, visitBatch}} {
		t.Run(name, func(t *testing.T) {
			disk := &longPieces{data: make([]byte, 1_000_003)}
			rand.NewChaCha8([32]byte{}).Read(disk.data)
			ends := newEndsWith(t, 2, func(e *end, cfg *Config) {
				if cfg.PieceSize = len(disk.data); disk.end == nil {
					disk.end, cfg.Handler = e, disk
				}
			})
			must(t, ends[1].lanesOut.Acquire(t.Context(), int64(ends[1].laneQuota))) // so the link has one connection
			_, in := c.link(t, ends[1], ends[0])
			const count = 20
			for i := range count {
				in.Serve(i, len(disk.data), wire.Check{})
			}
			for seen := map[int]bool{}; len(seen) < count; { // workers may hand them over in any order
				in.Send(&wire.Widen{}) // it must not land inside a piece
				in.Flush()
				p, ok := next(t, ends[1].messages).(*wire.Piece)
				if !ok {
					continue
				}
				i, half := p.Index, len(disk.data)/2
				if i >= count || seen[i] || !bytes.Equal(p.Data[:half], disk.data[:half]) || bytes.Equal(p.Data, disk.data) == (i == 1) {
					t.Fatalf("piece %d came wrong, or twice", i)
				}
				if i == 1 && !bytes.HasSuffix(p.Data, make([]byte, half-batchSize)) {
					t.Error("what could not be read was filled with leftovers")
				}
				seen[i] = true
			}
			if disk.wentBack.Load() {
				t.Error("one connection sent its pieces out of order")
			}
			if disk.longest.Load() > c.slice || disk.failures.Load() != 1 {
				t.Errorf("the longest read was of %d bytes, and %d failed", disk.longest.Load(), disk.failures.Load())
			}
		})
	}
}
