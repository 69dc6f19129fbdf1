package store

import (
	"bytes"
	"reflect"
	"testing"

	"mete/internal/dataset"
	"mete/internal/state"
)

var testFramer = state.NewFramer(dataset.Hash{1})

// FuzzEntries gets past the checksum, to what replays the journal and the parts.
func FuzzEntries(f *testing.F) {
	layout, err := dataset.NewLayout([]dataset.File{{Size: 100}}, 8, 2)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(append([]byte("s\x00\x00\x00\x06"), make([]byte, 32)...), []byte("d\x00\x00\x00\x06"))
	f.Add([]byte("\x00\x00\x00\x06\x00\x00\x00\x00ab"), []byte("\x00\x00\x00\x06\x00\x00\x00\x02cde"))
	f.Add(append([]byte("S\x00\x00\x00\x06"), make([]byte, 32)...), []byte{})
	asFirstWritten := func(entry []byte) []byte {
		if body, repeated := bytes.CutPrefix(entry, []byte{entryRepeated}); repeated {
			return append([]byte{entrySettled}, body...)
		}
		return entry
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		h, ps := newHistory(), parts{live: map[int]*part{}}
		for _, entry := range [][]byte{first, second} {
			if len(entry) > 0 {
				h.apply(entry[0], entry[1:], layout.Pieces())
				ps.apply(entry, layout)
			}
		}
		first, second = asFirstWritten(first), asFirstWritten(second)
		for piece, p := range ps.live {
			if piece >= layout.Pieces() || len(p.data) > layout.Piece(piece).Size+PartRunHead*layout.Piece(piece).Chunks {
				t.Fatalf("a part of %d bytes for piece %d", len(p.data), piece)
			}
		}
		for i, p := range h.pieces {
			frame := appendPiece(testFramer, nil, i, &pieceState{root: p.Root, held: true, settled: p.Settled})
			var all [][]byte
			testFramer.Scan(bytes.NewReader(frame), 100, func(p []byte) { all = append(all, bytes.Clone(p)) })
			if i >= layout.Pieces() || !reflect.DeepEqual(all[0], first) && !reflect.DeepEqual(all[0], second) {
				t.Fatalf("recovered %v", p)
			}
		}
	})
}
