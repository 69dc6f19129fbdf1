package depot

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// Loose bytes were paid for, but do not lie in their place in a file: spot checks, the beginnings of pieces, and chunks that were displaced by another peer's.

// A Loose is a run of them.
type Loose struct {
	Offset int64 // in their file
	Data   []byte
}

// LooseBytes returns those that a job has left at an output, by file. Nothing says that they are right, but any facts that name them.
func LooseBytes(j *job.Job, out string) (map[int][]Loose, error) {
	past, err := store.ReadPast(nil, out)
	if err != nil {
		return nil, err
	}
	d := forReplay(j)
	d.replay(slices.DeleteFunc(past.Records, func(r []byte) bool { return len(r) > 0 && r[0] == forgetRecord }))
	if d.parts, err = store.ReadParts(out, past.ID, j.Layout); err != nil {
		return nil, err
	}
	err = store.ScanUnsynced(out, past.ID, j.Layout, func(entry store.UnsyncedEntry) {
		if entry.Note = slices.Clone(entry.Note); entry.Note[0] != pieceEntry {
			d.recoverEntry(entry)
		}
	})
	loose := map[int][]Loose{}
	add := func(piece, offset int, data []byte) {
		for e := range j.Layout.ExtentsIn(piece, offset, offset+len(data)) {
			loose[e.File] = append(loose[e.File], Loose{e.Offset, data[e.At-offset:][:e.Size]})
		}
	}
	displaced, unlisted := os.ReadDir(state.Displaced.In(state.Dir(out)))
	if !errors.Is(unlisted, fs.ErrNotExist) {
		err = errors.Join(err, unlisted)
	}
	for _, entry := range displaced {
		if piece, bad := strconv.Atoi(entry.Name()); bad == nil && piece >= 0 && piece < j.Layout.Pieces() {
			data := make([]byte, j.Layout.Piece(piece).Size)
			ok, unread := store.ReadDisplaced(out, piece, data)
			if err = errors.Join(err, unread); ok {
				add(piece, 0, data)
			}
		}
	}
	for piece, part := range d.parts {
		for offset, run := range partRuns(j.Layout.Piece(piece), part) {
			add(piece, offset, run)
		}
	}
	for chunk, data := range d.chunks {
		if chunk >= 0 && chunk < j.Layout.Chunks() && len(data) == j.Layout.Chunk(chunk).Size {
			piece, _ := j.Layout.Locate(chunk)
			add(piece, j.Layout.ChunkOffset(chunk), data)
		}
	}
	return loose, err
}

// KeepFirstRead records a chunk that an earlier job read only once. It is durable after the next Sync.
func KeepFirstRead(s *store.Store, chunk int64, data []byte) {
	s.Append(slices.Concat(binary.BigEndian.AppendUint64([]byte{looseRecord}, uint64(chunk)), data))
}

// Begun returns a function that reports whether a job has kept anything of a piece that it does not hold, or has let go of that.
func Begun(j *job.Job, r *store.Recovered) func(piece int) bool {
	d, begun := forReplay(j), forgotten(j, r.Records)
	d.replay(r.Records)
	for chunk := range d.chunks {
		if piece, _ := j.Layout.Locate(chunk); d.loose[chunk] {
			begun[piece] = true
		}
	}
	return func(piece int) bool { return begun[piece] || len(d.partials[piece]) > 0 }
}
