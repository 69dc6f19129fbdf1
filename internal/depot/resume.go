package depot

import (
	"errors"

	"mete/internal/job"
	"mete/internal/store"
)

// replayAt returns the record of a job that is not open, and a Depot with no store that has its parts, partials and spot checks.
func replayAt(j *job.Job, out string) (*Depot, store.Past, error) {
	d := forReplay(j)
	past, err := store.ReadPast(nil, out)
	if err == nil {
		d.parts, err = store.ReadParts(out, past.ID, j.Layout)
	}
	d.replay(past.Records)
	return d, past, err
}

// Resume gives a store the beginnings of pieces, the spot checks and the log entries that the same job left at another output,
// as a restart there would have found them. All but the log entries are durable after the next Sync.
// left returns the bytes that lie in a piece's place there, or nil if they are lost or s has no need of them.
func Resume(s *store.Store, j *job.Job, from string, wanted func(piece int) bool, left func(piece int) ([]byte, error)) error {
	was, past, err := replayAt(j, from)
	if err != nil {
		return err
	}
	borrowed, asked := Borrowed(j, past.Records), wanted
	wanted = func(piece int) bool { return asked(piece) && !was.partials.Unproved(piece) }
	for piece := range was.partials { // earlier releases did not mark these under the crash rule
		if j.Rule == job.Crash && !was.partials.Own(piece) {
			borrowed[piece] = true
		}
	}
	for piece := range borrowed {
		if wanted(piece) {
			NoteBorrowed(s, piece)
		}
	}
	for piece, part := range was.parts {
		if !wanted(piece) {
			continue
		}
		s.SavePart(piece, part)
		padded := unfoldPart(j.Layout.Piece(piece), part)
		for start, end := range was.partials.Intact(j, piece, padded) { // what was read alike twice
			KeepRemnant(s, piece, start, padded[start:end])
		}
	}
	for chunk, data := range was.chunks {
		if piece, _ := j.Layout.Locate(chunk); wanted(piece) && was.loose[chunk] {
			KeepLoose(s, chunk, LooseChunk{data, was.readTwice[chunk]})
		} else if wanted(piece) {
			if s.Append(spotCheck(chunk, data)); was.readTwice[chunk] {
				s.Append(secondRead(chunk))
			}
		}
	}

	gone := forgotten(j, past.Records)
	scanErr := store.ScanUnsynced(from, past.ID, j.Layout, func(entry store.UnsyncedEntry) {
		if err != nil || gone[entry.Piece] || !wanted(entry.Piece) {
			return
		}
		if entry.Note[0] == pieceEntry {
			var data []byte
			if data, err = left(entry.Piece); data == nil || !logged(j, entry, data) {
				return
			}
			err = s.WriteRemnant(entry.Piece, 0, data)
		}
		s.Jot(entry.Piece, entry.Note)
	})
	return errors.Join(err, scanErr)
}
