package depot

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// What the vault has served is jotted down until a sync has it, so that a kill in a slow one loses none of it.

// The first byte of a jotting says what follows it.
const (
	pieceJotting = 'w' // the root of the whole piece, whose bytes should be in their place
	partJotting  = 'b' // an offset in 4 bytes, and the bytes of the piece's beginning from there
	chunkJotting = 'c' // the same for a spot check
)

// JotPiece is for a piece that has been read, and is about to be written.
func (d *Depot) JotPiece(piece int, root dataset.Hash) {
	d.Jot(piece, append([]byte{pieceJotting}, root[:]...))
}

// JotChunk is for a spot check.
func (d *Depot) JotChunk(chunk int64, data []byte) {
	piece, index := d.job.Layout.Locate(chunk)
	d.jotBytes(chunkJotting, piece, index*d.job.ChunkSize, data)
}

// JotPart is for a Reading that has been called off.
func (d *Depot) JotPart(r *Reading) {
	d.jotBytes(partJotting, r.Piece, 0, r.Data[:r.arrived.Load()])
}

// JotParts is for the Readings that go on, while a Sync takes long. Calls must not overlap.
func (d *Depot) JotParts() {
	var writes []func()
	d.mu.Lock()
	for piece, r := range d.active {
		if from, to := r.jotted, int(r.arrived.Load()); to > from {
			data := slices.Clone(r.Data[from:to])
			r.jotted, writes = to, append(writes, func() { d.jotBytes(partJotting, piece, from, data) })
		}
	}
	d.mu.Unlock()
	for _, write := range writes {
		write()
	}
}

func (d *Depot) jotBytes(kind byte, piece, offset int, data []byte) {
	if len(data) > 0 {
		d.Jot(piece, append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(offset)), data...))
	}
}

func (d *Depot) recoverJotting(j store.Jotting) {
	const head = 1 + 4
	if len(j.Note) <= head {
		return
	}
	at, part := d.job.Layout.Piece(j.Piece), d.parts[j.Piece]
	offset, data := int(binary.BigEndian.Uint32(j.Note[1:])), j.Note[head:]
	switch kind, end := j.Note[0], offset+len(data); {
	case kind == pieceJotting:
		if d.takeJotted(j) != nil {
			d.unread[j.Piece] = append(d.unread[j.Piece], j)
		}
	case end > at.Size:
	case kind == chunkJotting:
		d.chunks[at.FirstChunk+int64(offset/d.job.ChunkSize)] = data
	case kind == partJotting && offset <= len(part) && end > len(part):
		d.parts[j.Piece] = append(part[:offset], data...)
	}
}

// takeJotted makes a remnant of a piece that was jotted down, if that lies in its place. An error says nothing of it. The lock is held.
func (d *Depot) takeJotted(j store.Jotting) error {
	data := make([]byte, d.job.Layout.Piece(j.Piece).Size)
	if err := d.ReadPiece(j.Piece, data); errors.Is(err, store.ErrLost) {
		return nil
	} else if err != nil {
		return err
	}
	switch {
	case !jotted(d.job, j, data):
	case j.Was != dataset.Hash{} && j.Was != dataset.Hash(j.Note[1:]): // one of the two is damaged, so this counts as a first read
		d.parts[j.Piece] = data
	default:
		d.remnants[j.Piece] = []remnant{{uint32(j.Piece), 0, uint32(len(data)), sha256.Sum256(data)}}
		delete(d.parts, j.Piece) // which a second read may have corrected
	}
	return nil
}

// retryJotted is for a piece that could not be read back at the start. It is given up only if it fails again on a disk that answers.
func (d *Depot) retryJotted(piece int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, j := range d.unread[piece] {
		if err := d.takeJotted(j); err != nil && !(errors.Is(err, store.ErrUnreadable) && d.Answers(piece)) {
			return err
		}
	}
	delete(d.unread, piece)
	return nil
}

// jotted reports whether data is the piece that a pieceJotting names.
func jotted(j *job.Job, jot store.Jotting, data []byte) bool {
	root := j.Root(jot.Piece, data)
	return slices.Equal(root[:], jot.Note[1:])
}
