package recipe

import (
	"bytes"
	"encoding/binary"
)

// Unmoved returns the recipe for a piece that is known to equal the base at its own offset. It reads neither.
func (e *Encoder) Unmoved(piece []byte, offset int64) []byte {
	if len(piece) < leastCopy {
		return nil
	}
	return e.write(piece, []window{{offset, len(piece)}}, []step{{size: len(piece)}})
}

// IsUnmoved reports whether a recipe is the one that Unmoved makes for a piece of this size.
func (d *Decoder) IsUnmoved(recipe []byte, offset int64, size int) bool {
	frame, ok := bytes.CutPrefix(recipe, appendWindows(nil, []window{{offset, size}}))
	if !ok {
		return false
	}
	body, err := d.inflate(make([]byte, 0, bodySlack), frame)
	coded := binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(nil, 0), uint64(size)), 0) // no literals, and then all of the window
	return err == nil && bytes.Equal(body, append(binary.AppendUvarint(nil, uint64(len(coded))), coded...))
}
