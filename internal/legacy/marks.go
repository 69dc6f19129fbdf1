package legacy

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/store"
)

// The first byte of a record in an old journal says what follows it. A number has 4 bytes, unless it is a chunk's, which has 8.
const (
	coreMark      = 'p' // one of the core's records, which are listed below
	spotCheckMark = 'c' // a chunk that this peer read, and its bytes
	looseMark     = 'l' // the same, taken over from an earlier job
	twiceMark     = 't' // such a chunk, on which two reads agreed
	runMark       = 'r' // a run of chunks that are sure, in a piece that is not whole
	ownRunMark    = 'R' // a run that this peer read
	servedMark    = 's' // the same, in a piece that then came from another peer
	unprovedMark  = 'u' // a run that may be forged
	membersMark   = 'M' // a pack, and the roots of those of its files that are sure, with zeros for the others
	packMark      = 'P' // a pack's root, and the roots of its files
	borrowedMark  = 'o' // a piece with runs or files that came from other peers
	ownChunksMark = 'O' // a piece, its root, and a bit for each chunk that this peer read
	readHashMark  = 'h' // a piece, and 16 bytes of BLAKE3 for each of its extents that this peer read under the crash rule
	forgetMark    = 'f' // two pieces; the chunks and runs so far, from the first up to the second, may be wrong
	riskMark      = 'k' // some pieces were taken over from a job with small quorums
	exposedMark   = 'e' // some peer read only once, over a path that it distrusts
	mismatchMark  = 'm' // a file that failed its checksum
	vaultSumMark  = 'v' // a file whose checksum came from the vault
	renamedMark   = 'n' // a file that may have bytes of another with the same hash; with no number, every file that has a hash
)

// The core's records have a number as a varint.
const (
	readMark     = 'r' // a piece that this peer read, and the root, which release 0790001 left out. A zero root takes the read back
	awaitMark    = 'u' // a piece that waits for a quorum
	acceptMark   = 'a' // a piece that waits no longer
	misfitMark   = 'w' // a piece in which this peer saw the vault contradict the seal, and perhaps the file at fault
	reportMark   = 'm' // such a piece by any member's word, times the size of the fleet, plus that member
	pardonMark   = 'p' // verdicts were taken back
	refutedMark  = 'd' // more peers lied than were declared
	standoffMark = 'q' // 1 if a quorum stands against two reads of this peer's, and 0 once that has ended
)

const (
	hashSize     = len(dataset.Hash{})
	readHashSize = 16
)

// marks are what an old journal says besides the roots of its pieces.
type marks struct {
	reads     map[int]ownRead
	awaits    map[int]bool // true while a piece waits for a quorum, and false once it has had one
	bare      map[int]bool // the pieces that may have lost their marks to a bad block
	borrowed  map[int]bool
	forgotten [][2]int

	packs      map[dataset.Hash][]byte
	ownChunks  map[cut]chunkBits
	readHashes map[int][][]byte // later ones override
	runs       []run
	members    []members
	chunks     map[int64][]byte
	twice      map[int64]bool

	mismatched, vaultSums, renamed map[int]bool // by file
	misfits, reported              []misfit

	atRisk, exposed, allRenamed, pardoned, refuted, standoff bool
}

// An ownRead is the last record of this peer's read of a piece.
type ownRead struct {
	root      dataset.Hash
	rootless  bool // the record does not say what was read
	takenOver bool // an earlier job made the read, perhaps at another member, and it has had no quorum since
}

// A cut is a piece with certain bytes.
type cut struct {
	piece int
	root  dataset.Hash
}

// chunkBits has a bit for each chunk of a piece.
type chunkBits []byte

func (b chunkBits) has(nth int) bool { return nth/8 < len(b) && b[nth/8]&(1<<(nth%8)) != 0 }

// A run is a range of a piece's bytes, with its SHA-256.
type run struct {
	kind            byte
	piece, from, to int
	sum             dataset.Hash
}

// members are some whole files of a pack.
type members struct {
	piece int
	roots []byte
}

// A misfit has a negative file if the record does not say which file of the piece is at fault.
type misfit struct{ piece, file int }

// decodeMarks passes over any record that makes no sense. The result shares the records' memory.
func decodeMarks(j *job.Job, records [][]byte) *marks {
	m := &marks{reads: map[int]ownRead{}, awaits: map[int]bool{}, bare: map[int]bool{}, borrowed: map[int]bool{},
		packs: map[dataset.Hash][]byte{}, ownChunks: map[cut]chunkBits{}, readHashes: map[int][][]byte{}, chunks: map[int64][]byte{},
		twice: map[int64]bool{}, mismatched: map[int]bool{}, vaultSums: map[int]bool{}, renamed: map[int]bool{}}
	var previous []byte // of the core's records
	for _, record := range records {
		if piece, bare := store.BarePiece(record); bare {
			m.bare[piece] = true
		} else if len(record) > 2 && record[0] == coreMark {
			m.decodeCore(j, record[1:], previous)
			previous = record[1:]
		} else if len(record) > 0 {
			m.decode(j, record[0], record[1:])
		}
	}
	return m
}

func (m *marks) decode(j *job.Job, kind byte, body []byte) {
	n, rest := -1, []byte(nil)
	if len(body) >= 4 {
		n, rest = int(binary.BigEndian.Uint32(body)), body[4:]
	}
	isPiece, isFile := n >= 0 && n < j.Layout.Pieces(), n >= 0 && n < j.Files.Len()
	switch {
	case kind == riskMark:
		m.atRisk = true
	case kind == exposedMark:
		m.exposed = true
	case kind == renamedMark && len(body) == 0:
		m.allRenamed = true
	case kind == renamedMark && isFile:
		m.renamed[n] = true
	case kind == mismatchMark && isFile:
		m.mismatched[n] = true
	case kind == vaultSumMark && isFile:
		m.vaultSums[n] = true
	case kind == borrowedMark && isPiece:
		m.borrowed[n] = true
	case kind == packMark && len(body) > hashSize:
		m.packs[dataset.Hash(body)] = body[hashSize:]
	case kind == membersMark && isPiece:
		m.members = append(m.members, members{n, rest})
	case kind == readHashMark && isPiece:
		m.readHashes[n] = append(m.readHashes[n], rest)
	case kind == ownChunksMark && isPiece && len(rest) > hashSize:
		m.addOwnChunks(cut{n, dataset.Hash(rest)}, rest[hashSize:])
	case kind == forgetMark && len(rest) == 4:
		m.forget(j, n, int(binary.BigEndian.Uint32(rest)))
	case (kind == spotCheckMark || kind == looseMark) && len(body) > 8 && binary.BigEndian.Uint64(body) < uint64(j.Layout.Chunks()):
		m.chunks[int64(binary.BigEndian.Uint64(body))] = body[8:]
	case kind == twiceMark && len(body) == 8:
		m.twice[int64(binary.BigEndian.Uint64(body))] = true
	case bytes.IndexByte([]byte{runMark, ownRunMark, servedMark, unprovedMark}, kind) >= 0 && isPiece && len(rest) == 8+hashSize:
		r := run{kind, n, int(binary.BigEndian.Uint32(rest)), int(binary.BigEndian.Uint32(rest[4:])), dataset.Hash(rest[8:])}
		if r.from < r.to && r.to <= j.Layout.Piece(n).Size {
			m.runs = append(m.runs, r)
		}
	}
}

func (m *marks) decodeCore(j *job.Job, record, previous []byte) {
	number, size := binary.Uvarint(record[1:])
	if size <= 0 || number > math.MaxInt {
		return
	}
	n, rest := int(number), record[1+size:]
	switch kind, isPiece := record[0], n < j.Layout.Pieces(); {
	case kind == readMark && isPiece && len(rest) == hashSize:
		m.reads[n] = ownRead{root: dataset.Hash(rest)}
	case kind == readMark && isPiece:
		m.reads[n] = ownRead{rootless: true}
	case kind == acceptMark && isPiece:
		m.awaits[n] = false
	case kind == awaitMark && isPiece:
		// A running job wrote this mark before that of its read. Only an import wrote it straight after.
		if m.awaits[n] = true; bytes.HasPrefix(previous, append([]byte{readMark}, record[1:]...)) {
			m.reads[n] = ownRead{root: m.reads[n].root, takenOver: true}
		}
	case kind == misfitMark && isPiece:
		found := misfit{n, -1}
		if file, size := binary.Uvarint(rest); size > 0 && file < uint64(j.Files.Len()) {
			found.file = int(file)
		}
		m.misfits = append(m.misfits, found)
	case kind == reportMark && n/j.Peers < j.Layout.Pieces():
		m.reported = append(m.reported, misfit{n / j.Peers, -1})
	case kind == pardonMark:
		m.pardoned = true
	case kind == refutedMark:
		m.refuted = true
	case kind == standoffMark:
		m.standoff = n == 1
	}
}

func (m *marks) addOwnChunks(c cut, more chunkBits) {
	all := append(m.ownChunks[c], make(chunkBits, max(len(more)-len(m.ownChunks[c]), 0))...)
	for i := range more {
		all[i] |= more[i]
	}
	m.ownChunks[c] = all
}

func (m *marks) forget(j *job.Job, from, to int) {
	among := func(piece int) bool { return from <= piece && piece < to }
	m.forgotten = append(m.forgotten, [2]int{from, to})
	m.runs = slices.DeleteFunc(m.runs, func(r run) bool { return among(r.piece) })
	m.members = slices.DeleteFunc(m.members, func(some members) bool { return among(some.piece) })
	maps.DeleteFunc(m.chunks, func(chunk int64, _ []byte) bool {
		piece, _ := j.Layout.Locate(chunk)
		return among(piece)
	})
}

// everForgotten is for the logs that are not dated, and so may be older than a forgetMark.
func (m *marks) everForgotten(piece int) bool {
	return slices.ContainsFunc(m.forgotten, func(span [2]int) bool { return span[0] <= piece && piece < span[1] })
}
