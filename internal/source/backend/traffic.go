package backend

import (
	"context"
	"io"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
)

// Traffic counts all that a process has asked of its vault. It only informs the operator:
// the count that bounds the bill is the job's own, which is durable and is charged before each read.
type Traffic struct {
	// ChunkSize is the vault's billing unit. It must be set before the first read.
	ChunkSize int64
	// Requests counts those of every kind that were sent, including listings, redirects and retries.
	Requests atomic.Int64
	// Bytes counts the files' bytes that the vault has sent, and Chunks the chunks that each answer touched.
	// A range that mete gives up counts in full, since the vault may have sent it all.
	Bytes, Chunks atomic.Int64
}

// Open counts the answer that open gives for n bytes at an offset, or for a WholeFile. A nil Traffic counts nothing.
func (t *Traffic) Open(ctx context.Context, offset, n int64, open func(context.Context) (*Answer, error)) (*Answer, error) {
	if t == nil {
		return open(ctx)
	}
	var sent atomic.Bool // and not answered by a redirect
	a, err := open(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { sent.Store(false) }, WroteHeaders: func() { sent.Store(true) }}))
	b := t.body(ctx, offset)
	if b.end = offset + n; err != nil {
		if ctx.Err() != nil && sent.Load() && !Unbilled(err) {
			b.countTo(b.end)
		}
		return nil, err
	}
	if a.Short > 0 {
		b.end = offset + a.Short
	}
	b.ReadCloser, a.ReadCloser = a.ReadCloser, b
	return a, nil
}

// Body counts what is read from the body of an answer that starts at this offset in its file. A nil Traffic counts nothing.
func (t *Traffic) Body(body io.ReadCloser, offset int64) io.ReadCloser {
	if t == nil {
		return body
	}
	b := t.body(context.Background(), offset)
	b.ReadCloser = body
	return b
}

func (t *Traffic) body(ctx context.Context, offset int64) *countedBody {
	return &countedBody{traffic: t, ctx: ctx, offset: offset, counted: offset, nextChunk: offset / t.ChunkSize}
}

type countedBody struct {
	io.ReadCloser
	traffic *Traffic
	ctx     context.Context // of the request
	offset  int64           // of the next byte

	mu        sync.Mutex // since Close may interrupt a Read
	end       int64      // of what counts if the answer is given up
	counted   int64
	nextChunk int64 // the first that has not been counted
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.offset += int64(n)
	if b.countTo(b.offset); err == io.EOF || err != nil && b.ctx.Err() == nil { // the vault has ended it
		b.end = 0
	}
	return n, err
}

func (b *countedBody) Close() error {
	b.mu.Lock()
	b.countTo(b.end)
	b.mu.Unlock()
	return b.ReadCloser.Close()
}

func (b *countedBody) countTo(offset int64) {
	if offset > b.counted {
		next := (offset-1)/b.traffic.ChunkSize + 1
		b.traffic.Bytes.Add(offset - b.counted)
		b.traffic.Chunks.Add(next - b.nextChunk)
		b.counted, b.nextChunk = offset, next
	}
}
