// Package storage writes to the places where a repository can lie: a folder, S3, Google Cloud Storage and Azure.
// Each offers the same few operations.
package storage

import (
	"context"
	"errors"
	"io"
)

// A Store holds objects below one prefix. It is safe for concurrent use, by many processes on many machines.
// Keys are relative to the prefix, and have slashes. An object appears whole or not at all.
// Every call but Open outlasts an outage: it repeats each request as backend.Pause says, and tells the context's backend.OnRetry.
// A repeated write may meet its own first attempt, so ErrCondition does not show that it had no effect.
type Store interface {
	// Read returns an object and its version, or ErrAbsent. The version is empty if the answer has none.
	Read(ctx context.Context, key string) (data []byte, version string, err error)
	// Open makes one attempt to read an object of any size, since a store may fail for ever on one that has rotted.
	Open(ctx context.Context, key string) (io.ReadCloser, error)
	// Create writes an object of the given size unless the key is taken, which is ErrCondition. If body fails, no object appears.
	// Its error may be ErrStartAgain.
	Create(ctx context.Context, key string, size int64, body io.Reader) error
	// Swap writes a small object if the key still has a version, or with "" if there is no such object. Otherwise it returns ErrCondition.
	// The key must never have had the same data before. The write is durable on return, and never before the
	// objects that this Store has created or listed. After any other error it may or may not have happened.
	Swap(ctx context.Context, key, version string, data []byte) error
	// List calls visit for each object, one call at a time and in no order, until visit fails.
	List(ctx context.Context, visit func(Object) error) error
	// Delete removes an object, if it is there.
	Delete(ctx context.Context, key string) error
}

// An Edited is a body for Create that knows which of its bytes the store may have already. A store that can copy
// those does so, but keeps a copy only once it has compared that with the body. It still reads all of the body.
type Edited interface {
	io.Reader
	// Origin returns an object, and the offset in it, that may have all of a range of the body. It may be called concurrently.
	Origin(offset, size int64) (key string, from int64, ok bool)
	// Copied is told of bytes that were not sent. It may be called concurrently.
	Copied(bytes int64)
}

// An Object is an entry of a Store's listing.
type Object struct {
	Key  string
	Size int64
	// TempOf, if not empty, says that this is no object but a temporary file, which a Create or a Swap of that key is using or has left.
	// To delete one of a Create harms nothing but that call. One of a Swap must be left alone.
	TempOf string
}

var (
	// ErrAbsent means that there is no such object.
	ErrAbsent = errors.New("there is no such object")
	// ErrCondition means that a write was refused because its condition did not hold.
	ErrCondition = errors.New("the object is not as the write expected")
	// ErrStartAgain marks the error of a Create that may succeed with a new body, as when another command has cleared its parts away.
	ErrStartAgain = errors.New("the upload must start again")
)
