package depot

import (
	"encoding/binary"
	"errors"
	"slices"

	"mete/internal/job"
	"mete/internal/store"
)

// Resume gives a store the beginnings of pieces, the spot checks and the jottings that the same job left at another output,
// as a restart there would have found them. All but the jottings are durable after the next Sync.
// left returns the bytes that lie in a piece's place there, or nil if they are lost or s has no need of them.
func Resume(s *store.Store, j *job.Job, from string, wanted func(piece int) bool, left func(piece int) ([]byte, error)) error {
	past, err := store.ReadPast(nil, from)
	if err != nil {
		return err
	}
	was := &Depot{job: j, remnants: Remnants{}, chunks: map[int64][]byte{}}
	if was.parts, err = store.ReadParts(from, past.ID, j.Layout); err != nil {
		return err
	}
	was.replay(past.Records)
	for piece := range Borrowed(j, past.Records) {
		if wanted(piece) {
			NoteBorrowed(s, piece)
		}
	}
	for piece, part := range was.parts {
		if !wanted(piece) {
			continue
		}
		s.SavePart(piece, part)
		padded := slices.Concat(part, make([]byte, j.Layout.Piece(piece).Size-len(part)))
		for start, end := range was.remnants.Intact(piece, padded) { // what was read alike twice
			KeepRemnant(s, piece, start, padded[start:end])
		}
	}
	for chunk, data := range was.chunks {
		if piece, _ := j.Layout.Locate(chunk); wanted(piece) {
			s.Append(spotCheck(chunk, data))
		}
	}

	gone := forgotten(j, past.Records)
	scanErr := store.ScanJottings(from, past.ID, j.Layout, func(jot store.Jotting) {
		if err != nil || gone[jot.Piece] || !wanted(jot.Piece) {
			return
		}
		if jot.Note[0] == pieceJotting {
			var data []byte
			if data, err = left(jot.Piece); data == nil || !jotted(j, jot, data) {
				return
			}
			err = s.WriteRemnant(jot.Piece, 0, data)
		}
		s.Jot(jot.Piece, jot.Note)
	})
	return errors.Join(err, scanErr)
}

// forgotten says of each piece whether Forget was ever called for it.
func forgotten(j *job.Job, records [][]byte) []bool {
	gone := make([]bool, j.Layout.Pieces())
	for _, record := range records {
		if len(record) == 9 && record[0] == forgetRecord {
			for piece := int(binary.BigEndian.Uint32(record[1:])); piece < min(int(binary.BigEndian.Uint32(record[5:])), len(gone)); piece++ {
				gone[piece] = true
			}
		}
	}
	return gone
}
