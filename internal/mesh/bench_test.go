package mesh

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"mete/internal/wire"
)

// A pump serves pieces from a file, and asks for one more as each arrives.
type pump struct {
	*end
	size    int
	file    *os.File
	arrived sync.WaitGroup
	asks    chan struct{} // one for each piece that is still to be asked for
}

const pumpPieces = 32

func (p *pump) ask(l *Link, piece int) {
	select {
	case <-p.asks:
		l.Send(&wire.Want{Pieces: []int{piece % pumpPieces}})
		l.Flush()
	default:
	}
}

func (p *pump) Message(l *Link, m wire.Message) {
	switch m := m.(type) {
	case *wire.Want:
		l.Serve(m.Pieces[0], p.size, wire.Check{})
		l.Flush()
	case *wire.Piece:
		p.ask(l, m.Index+1)
		p.arrived.Done()
	}
}

func (p *pump) ReadPiece(piece, offset int, buf []byte) bool {
	_, err := p.file.ReadAt(buf, int64(piece*p.size+offset))
	return err == nil
}

// BenchmarkPieces reports the processor time of both ends of eight links over loopback.
func BenchmarkPieces(b *testing.B) {
	for _, size := range []int{10_000, 620_000, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "pieces")
			must(b, os.WriteFile(path, make([]byte, pumpPieces*size), 0o600))
			file, err := os.Open(path)
			must(b, err)
			defer file.Close()
			p := &pump{size: size, file: file, asks: make(chan struct{}, b.N)}
			ends := newEndsWith(b, 2, func(e *end, cfg *Config) {
				if cfg.PieceSize, cfg.Handler = size, p; p.end == nil {
					p.end = e
				}
			})
			var links []*Link
			for range 8 {
				ends[0].Dial(1)
				for range 2 {
					if l := next(b, p.up); l.Dialed {
						links = append(links, l)
					}
				}
			}
			for _, e := range ends {
				e.workers.Go(func() { e.beat.keep(e.ctx) })
			}
			for range b.N {
				p.asks <- struct{}{}
			}
			p.arrived.Add(b.N)
			b.ResetTimer()
			before := processorTime()
			for i := range max(2, 1<<20/size) {
				for _, l := range links {
					p.ask(l, i)
				}
			}
			p.arrived.Wait()
			b.SetBytes(int64(size))
			b.ReportMetric((processorTime()-before).Seconds()/float64(b.N*size)*1e9, "cpu-s/GB")
		})
	}
}

func processorTime() time.Duration {
	var use syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &use)
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}
