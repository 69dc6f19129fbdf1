package depot

import (
	"encoding/binary"
	"slices"

	"mete/internal/job"
	"mete/internal/store"
)

// A loose chunk is one that this peer has read from the vault, and that lies in no whole piece: a spot check, or one from the
// beginning of a piece. It passes from job to job by itself, so it does not matter how each cuts its files into pieces.

// A LooseChunk is the bytes of one.
type LooseChunk struct {
	Data  []byte
	Twice bool // two reads have agreed on them
}

// LooseChunks returns those that a job has left at an output, by their numbers.
func LooseChunks(j *job.Job, out string) (map[int64]LooseChunk, error) {
	was, past, err := replayAt(j, out)
	if err != nil {
		return nil, err
	}
	loose, borrowed := map[int64]LooseChunk{}, Borrowed(j, past.Records)
	for piece, part := range was.parts {
		// A part also has whatever was kept of its piece. Only partials say where that is.
		at := j.Layout.Piece(piece)
		if own := was.partials.Own(piece); borrowed[piece] && own || at.Pack && !own {
			continue
		}
		data := unfoldPart(at, part)
		add := func(from, to int, twice bool) {
			for e := range j.Layout.ExtentsIn(piece, from, to) {
				chunk := e.FirstChunk
				for bytes := range slices.Chunk(e.Of(data), j.ChunkSize) {
					if was.partials.onlyOwn(piece, j.Layout.ChunkOffset(chunk)) {
						loose[chunk] = LooseChunk{bytes, twice && j.Unguarded(e.File)} // any other file's partials were read once
					}
					chunk++
				}
			}
		}
		for offset, run := range partRuns(at, part) {
			add(offset, offset+len(run), false)
		}
		for from, to := range was.partials.Intact(j, piece, data) {
			add(from, to, true)
		}
	}
	for chunk, data := range was.chunks {
		if !loose[chunk].Twice && chunk >= 0 && chunk < j.Layout.Chunks() {
			loose[chunk] = LooseChunk{data, was.readTwice[chunk]}
		}
	}
	return loose, nil
}

// KeepLoose records a loose chunk of an earlier job, under its number in this one. It is durable after the next Sync.
func KeepLoose(s *store.Store, chunk int64, c LooseChunk) {
	s.Append(slices.Concat(binary.BigEndian.AppendUint64([]byte{looseRecord}, uint64(chunk)), c.Data))
	if c.Twice {
		s.Append(secondRead(chunk))
	}
}

// WantsLoose returns a function that reports whether a job with these records has any use for a loose chunk.
// It has none for one that it holds, or for any of a piece whose reads it has let go of.
func WantsLoose(j *job.Job, records [][]byte) func(chunk int64) bool {
	d, gone := forReplay(j), forgotten(j, records)
	d.replay(records)
	held := d.chunks
	return func(chunk int64) bool {
		piece, _ := j.Layout.Locate(chunk)
		return held[chunk] == nil && !gone[piece]
	}
}
