package storage

// This file cuts an object into the parts in which a store takes it.

import (
	"cmp"
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"mete/internal/buffers"
)

const (
	leastPart = 8 << 20
	// largestWhole is the size up to which an object goes in one request. Parts cost two more round trips, and some stores copy them to join them.
	largestWhole = 2 * leastPart
	// mostParts is below the limit of S3, which has the lowest.
	mostParts = 9_000
	// partsMemory bounds the parts of one object that are in flight, unless two alone are larger.
	partsMemory = 64 << 20
)

// parts returns the size of the parts in which an object is uploaded, and how many are sent at once.
func parts(size int64) (partSize int64, atOnce int) {
	partSize = max(leastPart, (size/mostParts>>20+1)<<20)
	return partSize, int(max(partsMemory/partSize, 2))
}

// MemoryFor returns about how many bytes a Create of an object of this size keeps in memory.
func MemoryFor(size int64) int64 {
	partSize, atOnce := parts(size)
	return min(size, partSize*int64(atOnce+2))
}

// sendWhole reads all of a body, and passes it to send.
func sendWhole(body io.Reader, size int64, send func(data []byte) error) error {
	data := buffers.Get(int(size))
	if _, err := io.ReadFull(body, data); err != nil {
		return err
	}
	return sendAndRecycle(data, send)
}

// sendAndRecycle does not reuse the bytes of a request that has failed, since an HTTP client may still be reading them.
func sendAndRecycle(data []byte, send func([]byte) error) error {
	err := send(data)
	if err == nil {
		buffers.Put(data)
	}
	return err
}

// sendParts reads a body in parts. It calls begin with each in order, and runs several of the functions that it returns at once.
func sendParts(ctx context.Context, body io.Reader, size int64, begin func(ctx context.Context, part []byte) (send func() error)) error {
	partSize, atOnce := parts(size)
	sending, working := errgroup.WithContext(ctx)
	sending.SetLimit(atOnce)
	for left := size; left > 0 && working.Err() == nil; left -= partSize {
		part := buffers.Get(int(min(left, partSize)))
		if _, err := io.ReadFull(body, part); err != nil {
			return cmp.Or(err, sending.Wait())
		}
		send := begin(working, part)
		sending.Go(func() error { return sendAndRecycle(part, func([]byte) error { return send() }) })
	}
	return cmp.Or(sending.Wait(), ctx.Err())
}
