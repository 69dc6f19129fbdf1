package legacy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/store"
)

// The first byte of an entry in the log that was never synced says what follows it.
const (
	pieceEntry    = 'w' // the root of a piece that was read, and whose bytes should be in their place
	partEntry     = 'b' // an offset in 4 bytes, and the bytes that had arrived from there
	chunkEntry    = 'c' // the same for a spot check
	readHashEntry = 'h' // as in a readHashMark
)

// addLoose states what is known of the chunks that lie in no whole piece.
func (j *oldJob) addLoose() {
	var parts map[int][]byte
	if j.out != "" && j.err == nil {
		parts, j.err = store.ReadParts(j.out, j.id, j.Layout)
	}
	others := map[int][]run{} // the runs that are not marked as this peer's own reads
	for _, r := range j.runs {
		if j.addRun(r, parts[r.piece] != nil); r.kind == runMark || r.kind == unprovedMark {
			others[r.piece] = append(others[r.piece], r)
		}
	}
	for _, some := range j.members {
		j.addMembers(some)
		others[some.piece] = append(others[some.piece], run{piece: some.piece, to: j.Layout.Piece(some.piece).Size})
	}
	for _, chunk := range slices.Sorted(maps.Keys(j.chunks)) {
		piece, _ := j.Layout.Locate(chunk)
		j.addArrived(piece, j.Layout.ChunkOffset(chunk), j.chunks[chunk], j.twice[chunk], nil)
	}
	if j.finished || j.err != nil {
		return
	}
	// What had arrived of a read includes the chunks that the read began with, and only the runs say where those are.
	arrived := func(piece, offset int, data []byte) {
		if !j.everForgotten(piece) && (!j.borrowed[piece] || others[piece] != nil) {
			j.addArrived(piece, offset, data, false, others[piece])
		}
	}
	for _, piece := range slices.Sorted(maps.Keys(parts)) {
		for offset, data := range partRuns(j.Layout.Piece(piece), parts[piece]) {
			arrived(piece, offset, data)
		}
	}
	err := store.ScanUnsynced(j.out, j.id, j.Layout, func(e store.UnsyncedEntry) {
		switch kind, body := e.Note[0], e.Note[1:]; {
		case j.everForgotten(e.Piece) || len(body) <= 4:
		case kind == partEntry:
			arrived(e.Piece, int(binary.BigEndian.Uint32(body)), body[4:])
		case kind == chunkEntry:
			j.addArrived(e.Piece, int(binary.BigEndian.Uint32(body)), body[4:], false, nil)
		case j.wasSettled(e.Piece): // the journal has the last word
		case kind == readHashEntry:
			j.addReadHashes(e.Piece, body)
		case kind == pieceEntry && len(body) == hashSize:
			j.addLogged(e.Piece, dataset.Hash(body), j.borrowed[e.Piece] || others[e.Piece] != nil)
		}
	})
	j.err = cmp.Or(j.err, err)
}

func (j *oldJob) wasSettled(piece int) bool {
	at, held := slices.BinarySearchFunc(j.past.Pieces, piece, func(p store.Piece, piece int) int { return p.Index - piece })
	_, lost := j.past.Lost[piece]
	return lost || held && j.past.Pieces[at].Settled
}

// addLogged is for a piece that had been read when the job was killed, and that no sync had saved.
func (j *oldJob) addLogged(piece int, root dataset.Hash, mixed bool) {
	if j.Rule == job.Crash {
		j.addPiece(piece, root, facts.Evidence{Kind: facts.Told})
	} else if mixed {
		j.addPiece(piece, root, candidate)
	} else {
		j.addPiece(piece, root, j.ownRead(ownRead{}))
	}
}

// addRun is told whether a read of the run's piece had begun.
func (j *oldJob) addRun(r run, begun bool) {
	why := j.ownRead(ownRead{takenOver: true})
	switch {
	case r.kind == unprovedMark:
		why = candidate
	case r.kind == runMark && j.borrowed[r.piece] && len(j.SealPages) > 0: // the seal was yet to judge it
		why = candidate
	case r.kind == runMark && j.borrowed[r.piece] && begun && !j.credulous(): // it may be of that read, which has had no votes
		why = candidate
	case r.kind == runMark && (j.borrowed[r.piece] || j.Rule == job.Crash): // under the crash rule, not every release marked what it borrowed
		why = j.borrowedPart(r.piece)
	case r.kind == servedMark:
		why.Partial, why.Final = !j.wasSettled(r.piece), j.finished && j.wasSettled(r.piece)
	}
	for e := range j.Layout.ExtentsIn(r.piece, r.from, r.to) {
		if e.Size == r.to-r.from { // no release wrote a run of several files
			j.add(e, job.Hasher{Kind: job.SHA256}, r.sum, why)
		}
	}
}

// borrowedPart returns the evidence for bytes that the job had from a settled piece, and kept in a piece that is not whole.
func (j *oldJob) borrowedPart(piece int) facts.Evidence {
	_, read := j.reads[piece]
	switch {
	case j.Rule == job.Seal:
		return facts.Evidence{Kind: facts.Sealed}
	case j.credulous():
		return facts.Evidence{Kind: facts.Told, Forgeable: j.Rule == job.Crash}
	case j.Rule == job.Direct || j.pardoned || read || j.awaits[piece]: // it may be left from a read that never had its quorum
		return candidate
	}
	return j.quorum
}

// addMembers is for the files of a pack that the job had, though it lacked others.
func (j *oldJob) addMembers(some members) {
	own := j.ownChunks[cut{some.piece, sha256.Sum256(some.roots)}]
	for e, root := range j.membersOf(some.piece, some.roots) {
		if !j.borrowed[some.piece] {
			j.addExtent(e, root, j.ownRead(ownRead{takenOver: true}))
		} else if j.addOwnChunks(some.piece, e, root, own); !own.has(int(e.FirstChunk-j.Layout.Piece(some.piece).FirstChunk)) || j.credulous() || j.Rule == job.Seal {
			j.addExtent(e, root, j.borrowedPart(some.piece))
		}
	}
}

// addArrived states each whole chunk of data, which the vault gave this peer for an offset in a piece, unless one of the other runs has it.
func (j *oldJob) addArrived(piece, offset int, data []byte, twice bool, others []run) {
	why := j.ownRead(ownRead{})
	why.Partial, why.Twice = true, twice
	for chunk := range j.chunksIn(piece, offset, offset+len(data)) {
		if !slices.ContainsFunc(others, func(r run) bool { return r.from <= chunk.At && chunk.At < r.to }) {
			j.addBytes(chunk, data[chunk.At-offset:][:chunk.Size], why)
		}
	}
}

// chunksIn yields the chunks of a piece that lie wholly between two of its offsets.
func (j *oldJob) chunksIn(piece, from, to int) iter.Seq[dataset.Extent] {
	return func(yield func(dataset.Extent) bool) {
		for chunk := range j.Layout.ChunksOf(piece) {
			if chunk.At+chunk.Size > to || chunk.At >= from && !yield(chunk) {
				return
			}
		}
	}
}

// partRuns yields the bytes that had arrived of a piece, with their offsets. The part of a piece of one file is its
// beginning. The part of a pack is a series of runs, each after its offset and its length in 4 bytes each.
func partRuns(at dataset.Piece, part []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		if !at.Pack {
			yield(0, part)
			return
		}
		for len(part) > 8 {
			offset, size := int(binary.BigEndian.Uint32(part)), int(binary.BigEndian.Uint32(part[4:]))
			if part = part[8:]; size > len(part) || !yield(offset, part[:size]) {
				return
			}
			part = part[size:]
		}
	}
}
