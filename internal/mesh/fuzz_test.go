package mesh

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"mete/internal/fleet"
	"mete/internal/wire"
)

// FuzzFrameReader holds the reader against a naive twin, however the stream is cut up.
func FuzzFrameReader(f *testing.F) {
	const limit = 300
	f.Add(wire.AppendFrame(wire.AppendFrame(nil, &wire.Widen{}), &wire.Piece{Data: make([]byte, 200)}), false, false)
	f.Add(wire.AppendFrame(wire.AppendFrame(nil, &wire.Piece{Data: bytes.Repeat([]byte("mete"), 50)}), &wire.Widen{}), false, true)
	f.Add(wire.AppendFrame(nil, &wire.Piece{Data: make([]byte, limit)}), true, false)
	f.Add(binary.AppendUvarint(nil, 1<<63), false, false)
	f.Add([]byte{0, 5, 1}, true, true)
	f.Fuzz(func(t *testing.T, stream []byte, dribble, spool bool) {
		var from io.Reader = iotest.DataErrReader(bytes.NewReader(stream))
		if dribble {
			from = iotest.OneByteReader(bytes.NewReader(stream))
		}
		frames := frameReader{from: from, intake: newIntake(limit, 16, limit, ""), trickle: func() {}}
		if spool {
			frames.intake.lend(limit)
		}
		for {
			size, head := binary.Uvarint(stream)
			whole := head > 0 && size <= limit && size <= uint64(len(stream)-head)
			var got []byte
			n, err := frames.size()
			if err == nil {
				err = frames.body(t.Context(), n, func(body []byte) error {
					got = bytes.Clone(body)
					return nil
				})
			}
			if whole != (err == nil) || cap(frames.own) > 64 {
				t.Fatalf("at %x: error %v, and a buffer of %d bytes", stream, err, cap(frames.own))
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

func FuzzReadRoll(f *testing.F) {
	r := roll{entries: map[RollEntry]Meeting{{Run: Run{Name: "n#1", Address: "a:1", Token: "t"}}: {At: time.Now()}, {Secret: "s"}: {At: time.Now()}}}
	f.Add(r.lines())
	f.Add([]byte("{}\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		entries, _ := ReadRoll(bytes.NewReader(text))
		for e, heard := range entries {
			if isGoodbye := e.Secret != "" && e.Run == (Run{}); heard.After(time.Now()) || !isGoodbye && (e.Secret != "" || fleet.CheckAddress(e.Address) != nil) {
				t.Errorf("it takes %+v, heard at %v", e, heard)
			}
		}
	})
}
