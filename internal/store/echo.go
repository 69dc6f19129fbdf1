package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"mete/internal/state"
)

// One bad block of the journal would lose the roots of a hundred saved pieces. So each entry for a piece or for the count of reads
// is echoed in the unsynced log once it is durable. That costs no sync, and lasts until Publish has repeated the roots in the journal.

// echoHead stands where other entries of that log have a piece's number.
var echoHead = []byte{0xff, 0xff, 0xff, 0xff}

// longestEcho is the size of the longest entry that is echoed, with its head.
const longestEcho = 64

// echo follows a journal append of these frames.
func (s *Store) echo(frames []byte) {
	var echoes []byte
	_, _ = s.framer.Scan(bytes.NewReader(frames), longestEcho, func(entry []byte) {
		if entry[0] != entryRecord {
			echoes = s.framer.Append(echoes, echoHead, entry)
		}
	})
	if len(echoes) > 0 {
		s.logUnsynced(echoes)
	}
}

// readHistory replays the journal, ignoring pieces numbered limit or higher. If the journal is damaged, the echoes make up for that.
func (h home) readHistory(f state.Framer, limit int) (*history, error) {
	past, intact := newHistory(), int64(0)
	var err error
	past.end, err = f.ScanFile(h.fs, h.path(state.Journal), 1+MaxRecord, func(entry []byte) {
		past.apply(entry[0], entry[1:], limit)
		intact += f.Size(entry)
	})
	if info, statErr := h.fs.Stat(h.path(state.Journal)); err != nil || statErr != nil || info.Size == intact {
		return past, err
	}
	echoed := newHistory()
	_, _ = f.ScanFile(h.fs, h.path(state.Unsynced), longestEcho, func(entry []byte) { // as much as can be read
		if entry, ok := bytes.CutPrefix(entry, echoHead); ok && len(entry) > 0 {
			echoed.apply(entry[0], entry[1:], limit)
		}
	})
	past.restore(echoed)
	past.markBare(intact < past.end)
	return past, nil
}

// bareHead begins a record that the store makes itself. The number of a piece follows, in 4 bytes.
var bareHead = []byte("\x00bare")

func bareRecord(piece int) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(bareHead), uint32(piece))
}

// BarePiece reports whether a record says that a settled piece may have lost the records that came with it, and which piece.
func BarePiece(record []byte) (piece int, ok bool) {
	number, ok := bytes.CutPrefix(record, bareHead)
	if !ok || len(number) != 4 {
		return 0, false
	}
	return int(binary.BigEndian.Uint32(number)), true
}

// markBare adds such a record for each piece that was restored. If the journal of an unfinished
// job has a gap, any piece may be bare.
func (h *history) markBare(gap bool) {
	marked := map[int]bool{}
	for _, record := range h.records {
		if piece, ok := BarePiece(record); ok {
			marked[piece] = true
		}
	}
	for _, p := range h.sortedPieces() {
		if _, restored := slices.BinarySearch(h.restored, p.Index); !marked[p.Index] && (restored || p.Settled && gap && len(h.repeated) == 0) {
			h.newMarks = append(h.newMarks, bareRecord(p.Index))
		}
	}
	h.records = append(h.records, h.newMarks...)
}

// restore takes the settled pieces that the journal has lost. A power cut may have taken the last echoes,
// so the journal's word stands on any piece that it has seen settled or dropped.
func (h *history) restore(echoed *history) {
	for _, p := range echoed.sortedPieces() {
		_, lost := h.lost[p.Index]
		if known, held := h.pieces[p.Index]; p.Settled && !known.Settled && !lost && !h.dropped[p.Index] && (!held || known.Root == p.Root) {
			h.put(p)
			h.restored, h.reads = append(h.restored, p.Index), max(h.reads, echoed.reads)
		}
	}
}
