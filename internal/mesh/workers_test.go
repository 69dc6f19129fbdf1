package mesh

import (
	"sync"
	"testing"
	"time"

	"mete/internal/wire"
)

// A slowDisk holds on to each piece until it is let go.
type slowDisk struct {
	*end
	begun chan int
	letGo chan struct{}
}

func (d *slowDisk) ReadPiece(int, int, []byte) bool { return true }

func (d *slowDisk) Message(_ *Link, m wire.Message) {
	d.begun <- m.(*wire.Piece).Index
	<-d.letGo
}

func TestOneLinkKeepsSeveralWorkersBusyAndNoMore(t *testing.T) {
	const size, count = 100_000, 3 * maxWorkers
	begun, letGo := make(chan int, count), make(chan struct{})
	ends := newEndsWith(t, 2, func(e *end, cfg *Config) { cfg.PieceSize, cfg.Handler = size, &slowDisk{e, begun, letGo} })
	release := sync.OnceFunc(func() { close(letGo) })
	defer release()
	out, in := connect(t, ends[0], ends[1])
	for i := range count {
		out.Serve(i, size, wire.Check{})
	}
	out.Flush()
	for range maxWorkers + 1 { // the reader takes one itself
		next(t, begun)
	}
	in.cutOff()
	select {
	case <-begun:
		t.Fatal("a piece was taken in that nobody was free for")
	case <-ends[1].down:
		t.Fatal("the link was down while its pieces were being handled")
	case <-time.After(100 * time.Millisecond):
	}
	release()
	next(t, ends[1].down)
}
