package depot

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

// What the vault has served goes to the store's unsynced log until a sync has it, so that a kill during a slow sync loses none of it.

// The first byte of an entry says what follows it.
const (
	pieceEntry = 'w' // the root of the whole piece, whose bytes should be in their place, and then the facts of its read
	partEntry  = 'b' // an offset in 4 bytes, and the bytes that have arrived from there
	gapEntry   = 'g' // the same for a gap in a draft
	chunkEntry = 'c' // the same for a spot check
)

// LogPiece logs the root of a piece that has been read, and is about to be written. The facts go into the same entry,
// since a full disk or a power cut may keep them from their own log, and a run that finds the piece could not tell who read it.
func (d *Depot) LogPiece(piece int, root dataset.Hash, reads ...facts.Fact) {
	d.Jot(piece, facts.Encode(append([]byte{pieceEntry}, root[:]...), reads))
	d.flushFacts()
}

// LogChunk logs a spot check.
func (d *Depot) LogChunk(chunk int64, data []byte) {
	piece, _ := d.job.Layout.Locate(chunk)
	d.logBytes(chunkEntry, piece, d.job.Layout.ChunkOffset(chunk), data)
}

// LogPart logs what had arrived of a Reading that was called off.
func (d *Depot) LogPart(r *Reading) {
	d.mu.Lock()
	d.witnessArrived(r)
	d.mu.Unlock()
	defer d.flushFacts()
	for i := range r.extents {
		e := &r.extents[i]
		d.logBytes(r.entryKind(), r.Piece, e.At, e.Of(r.Data)[:e.arrived.Load()])
	}
}

// LogParts logs what has arrived of every Reading under way. It is for when a Sync takes long. Calls must not overlap.
func (d *Depot) LogParts() {
	d.mu.Lock()
	pieces := slices.Sorted(maps.Keys(d.active))
	d.mu.Unlock()
	for _, piece := range pieces { // one at a time, as each is copied
		d.logArrived(piece)
	}
}

func (d *Depot) logArrived(piece int) {
	var writes []func()
	d.mu.Lock()
	if r := d.active[piece]; r != nil {
		d.witnessArrived(r)
		for i := range r.extents {
			e := &r.extents[i]
			if from, to := e.logged, int(e.arrived.Load()); to > from {
				data := slices.Clone(e.Of(r.Data)[from:to])
				e.logged, writes = to, append(writes, func() { d.logBytes(r.entryKind(), piece, e.At+from, data) })
			}
		}
	}
	d.mu.Unlock()
	for _, write := range writes {
		write()
	}
	d.flushFacts()
}

func (r *Reading) entryKind() byte {
	if r.gapped {
		return gapEntry
	}
	return partEntry
}

func (d *Depot) logBytes(kind byte, piece, offset int, data []byte) {
	if len(data) > 0 {
		d.Jot(piece, append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(offset)), data...))
	}
}

func (d *Depot) recoverEntry(j store.UnsyncedEntry) {
	const head = 1 + 4
	if len(j.Note) <= head {
		return
	}
	at, part := d.job.Layout.Piece(j.Piece), d.parts[j.Piece]
	offset, data := int(binary.BigEndian.Uint32(j.Note[1:])), j.Note[head:]
	switch kind, end := j.Note[0], offset+len(data); {
	case kind == pieceEntry:
		d.witness.recovered = append(d.witness.recovered, facts.Decode(j.Note[1+len(dataset.Hash{}):])...)
		if d.takeLogged(j) != nil {
			d.unread[j.Piece] = append(d.unread[j.Piece], j)
		}
	case end > at.Size:
	case kind == chunkEntry:
		for e := range d.job.Layout.ExtentsIn(j.Piece, offset, end) {
			d.chunks[e.FirstChunk] = data
		}
	case kind == gapEntry || kind == partEntry && (at.Pack || isMarked(at, part)):
		d.parts[j.Piece] = appendRun(asRuns(at, part), offset, data)
	case kind == partEntry && offset <= len(part) && end > len(part):
		d.parts[j.Piece] = beginning(append(part[:offset], data...))
	}
}

// keepLoggedChunks follows the replay of the journal, and adds to that the spot checks which only the unsynced log has.
// A later power cut would take them otherwise.
func (d *Depot) keepLoggedChunks() {
	for _, chunk := range slices.Sorted(maps.Keys(d.chunks)) {
		if _, recorded := d.loose[chunk]; !recorded {
			d.Append(spotCheck(chunk, d.chunks[chunk]))
		}
	}
}

// takeLogged keeps a logged piece as a partial, if its bytes did reach their place. An error means
// that the disk could not be read, and says nothing of the piece. The lock is held.
func (d *Depot) takeLogged(j store.UnsyncedEntry) error {
	data := make([]byte, d.job.Layout.Piece(j.Piece).Size)
	if err := d.ReadPiece(j.Piece, data); errors.Is(err, store.ErrLost) {
		return nil
	} else if err != nil {
		return err
	}
	switch {
	case !logged(d.job, j, data):
	case j.Was != dataset.Hash{} && j.Was != dataset.Hash(j.Note[1:]): // one of the two is damaged, so this counts as a first read
		d.parts[j.Piece], d.borrowed[j.Piece] = wholePart(d.job.Layout, j.Piece, data), true // a root of the crash rule does not show whose bytes these are
	default:
		d.partials[j.Piece] = []partial{{run: run{uint32(j.Piece), 0, uint32(len(data)), sha256.Sum256(data)}}}
		delete(d.parts, j.Piece) // which a second read may have corrected
	}
	return nil
}

// retryLogged is for a piece that could not be read back at the start. It is given up only if it fails again on a disk that answers.
func (d *Depot) retryLogged(piece int) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, j := range d.unread[piece] {
		if err := d.takeLogged(j); err != nil && !(errors.Is(err, store.ErrUnreadable) && d.Answers(piece)) {
			return err
		}
	}
	delete(d.unread, piece)
	return nil
}

// logged reports whether data is the piece that a pieceEntry names.
func logged(j *job.Job, entry store.UnsyncedEntry, data []byte) bool {
	root := j.Root(entry.Piece, data)
	return root == dataset.Hash(entry.Note[1:])
}
