package disk

import "bytes"

// A Span is a file's bytes from one offset up to another.
type Span struct{ From, To int64 }

// A Sparse is a File that can have holes, which read as zeros and take no room.
type Sparse interface {
	// ReserveAround is Reserve, but takes no room for some spans, which are in order and apart.
	// The file gets its size last, so one that has the size has had the room.
	ReserveAround(size int64, holes []Span) error
	// Punch makes zeros of a span, and frees the blocks that lie wholly in it. It is durable as a write is.
	// Its error is errors.ErrUnsupported if the file system cannot.
	Punch(Span) error
}

// AllZeros reports whether data has no other byte.
func AllZeros(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}
