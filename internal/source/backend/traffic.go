package backend

import (
	"io"
	"sync/atomic"
)

// Traffic counts all that a process has asked of its vault. It only informs the operator:
// the count that bounds the bill is the job's own, which is durable and is charged before each read.
type Traffic struct {
	// ChunkSize is the vault's billing unit. It must be set before the first read.
	ChunkSize int64
	// Requests counts those of every kind that were sent, including listings, redirects and retries.
	Requests atomic.Int64
	// Bytes counts the files' bytes that arrived, and Chunks the chunks that each answer touched.
	Bytes, Chunks atomic.Int64
}

// Body counts what is read from the body of an answer that starts at this offset in its file. A nil Traffic counts nothing.
func (t *Traffic) Body(body io.ReadCloser, offset int64) io.ReadCloser {
	if t == nil {
		return body
	}
	return &countedBody{ReadCloser: body, traffic: t, offset: offset, nextChunk: offset / t.ChunkSize}
}

type countedBody struct {
	io.ReadCloser
	traffic   *Traffic
	offset    int64
	nextChunk int64 // the first that has not been counted
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.offset += int64(n)
		next := (b.offset-1)/b.traffic.ChunkSize + 1
		b.traffic.Bytes.Add(int64(n))
		b.traffic.Chunks.Add(next - b.nextChunk)
		b.nextChunk = next
	}
	return n, err
}
