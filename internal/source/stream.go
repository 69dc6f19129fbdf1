package source

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mete/internal/dataset"
)

const (
	// blockBytes is about how much of a file a Stream asks for in one request.
	blockBytes = 4 << 20
	// streamBytes is how far all the streams of a Reader may read ahead together.
	streamBytes = 96 << 20
	// A file of up to smallStream bytes is simply read whole. It waits a moment to be confirmed along with its neighbours.
	smallStream       = 1 << 20
	smallStreamLinger = 20 * time.Millisecond
)

// readAhead is the memory that a Reader's streams share.
type readAhead struct {
	once   sync.Once
	size   int64 // of a block
	room   *semaphore.Weighted
	blocks sync.Pool
}

// A block is one range of a stream.
type block struct {
	data []byte
	err  error
	read chan struct{} // closed once data is filled, or err is set
}

// Stream returns all of f, read as ReadRanges would. It reads ahead with many requests, and must be closed.
func (r *Reader) Stream(ctx context.Context, f dataset.File) io.ReadCloser {
	if f.Size <= smallStream {
		data := make([]byte, f.Size)
		if err := r.readOne(ctx, ctx, Range{File: f, Buf: data}, smallStreamLinger); err != nil {
			out, in := io.Pipe()
			in.CloseWithError(err)
			return out
		}
		return io.NopCloser(bytes.NewReader(data))
	}
	ahead := &r.ahead
	ahead.once.Do(func() {
		ahead.size = int64(max(blockBytes/r.ChunkSize, 1) * r.ChunkSize)
		ahead.room = semaphore.NewWeighted(max(streamBytes, 2*ahead.size))
		ahead.blocks.New = func() any { return new(make([]byte, ahead.size)) }
	})
	s := &stream{ahead: ahead, blocks: make(chan *block, min(f.Size, streamBytes)/ahead.size+1)}
	ctx, s.cancel = context.WithCancel(ctx)
	go func() {
		defer close(s.blocks)
		for off := int64(0); off < f.Size; off += ahead.size {
			b := &block{read: make(chan struct{})}
			if b.data, b.err = ahead.take(ctx, min(ahead.size, f.Size-off)); b.err != nil {
				close(b.read)
				s.blocks <- b
				return
			}
			go func() {
				defer close(b.read)
				b.err = r.ReadRanges(ctx, ctx, Range{File: f, Offset: off, Buf: b.data})
			}()
			s.blocks <- b
		}
	}()
	return s
}

func (a *readAhead) take(ctx context.Context, n int64) ([]byte, error) {
	if err := a.room.Acquire(ctx, n); err != nil {
		return nil, err
	} else if n < a.size {
		return make([]byte, n), nil
	}
	return *a.blocks.Get().(*[]byte), nil
}

func (a *readAhead) give(data []byte) {
	if int64(len(data)) == a.size {
		a.blocks.Put(&data)
	}
	a.room.Release(int64(len(data)))
}

type stream struct {
	ahead   *readAhead
	cancel  context.CancelFunc
	blocks  chan *block // in order
	current *block
	used    int // bytes of it
}

func (s *stream) Read(p []byte) (int, error) {
	if s.current == nil {
		if s.current, s.used = <-s.blocks, 0; s.current == nil {
			return 0, io.EOF
		}
	}
	if <-s.current.read; s.current.err != nil {
		return 0, s.current.err
	}
	n := copy(p, s.current.data[s.used:])
	if s.used += n; s.used == len(s.current.data) {
		s.ahead.give(s.current.data)
		s.current = nil
	}
	return n, nil
}

func (s *stream) Close() error {
	if s.cancel(); s.current != nil {
		s.ahead.give(s.current.data)
	}
	for b := range s.blocks {
		<-b.read
		s.ahead.give(b.data)
	}
	s.current = &block{err: io.ErrClosedPipe, read: make(chan struct{})}
	close(s.current.read)
	return nil
}
