package mesh

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"testing/iotest"

	"mete/internal/wire"
)

// FuzzFrameReader holds the reader against a naive twin, however the stream is cut up.
func FuzzFrameReader(f *testing.F) {
	const limit = 300
	f.Add(wire.AppendFrame(wire.AppendFrame(nil, &wire.Widen{}), &wire.Piece{Data: make([]byte, 200)}), false)
	f.Add(wire.AppendFrame(nil, &wire.Piece{Data: make([]byte, limit)}), true)
	f.Add(binary.AppendUvarint(nil, 1<<63), false)
	f.Add([]byte{0, 5, 1}, true)
	f.Fuzz(func(t *testing.T, stream []byte, dribble bool) {
		var from io.Reader = iotest.DataErrReader(bytes.NewReader(stream))
		if dribble {
			from = iotest.OneByteReader(bytes.NewReader(stream))
		}
		frames := frameReader{from: from, limit: limit, trickle: func() {}}
		for {
			size, head := binary.Uvarint(stream)
			whole := head > 0 && size <= limit && size <= uint64(len(stream)-head)
			got, err := frames.next()
			if whole != (err == nil) || cap(frames.buf) > 4*limit {
				t.Fatalf("at %x: error %v, and a buffer of %d bytes", stream, err, cap(frames.buf))
			}
			if !whole {
				return
			}
			if want := stream[head : head+int(size)]; !bytes.Equal(got, want) {
				t.Fatalf("got %x, want %x", got, want)
			}
			stream = stream[head+int(size):]
		}
	})
}
