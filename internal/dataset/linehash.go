package dataset

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"io/fs"
	"slices"
	"strconv"

	"mete/internal/background"
)

// A LineHash is the SHA-256 of lines of fields, with spaces between. Jobs, seals and versions are named so, by a line
// for each file. Those names are stored, so each field is spelt as package fmt spells it, but several times sooner.
type LineHash struct {
	hash hash.Hash // nil if the lines are only gathered
	line []byte
}

// NewLineHash returns the hash of no lines.
func NewLineHash() *LineHash { return &LineHash{hash: sha256.New()} }

// Write adds any bytes, between two lines.
func (h *LineHash) Write(b []byte) (int, error) { return h.hash.Write(b) }

func (h *LineHash) field(line []byte) *LineHash {
	h.line = append(line, ' ')
	return h
}

// Quoted adds a field as %q would.
func (h *LineHash) Quoted(s string) *LineHash {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return h.field(strconv.AppendQuote(h.line, s))
		}
	}
	return h.field(append(append(append(h.line, '"'), s...), '"'))
}

// Hex adds a field as %x would.
func (h *LineHash) Hex(s string) *LineHash { return h.field(hex.AppendEncode(h.line, []byte(s))) }

// Number adds a field as %d would.
func (h *LineHash) Number(n int64) *LineHash { return h.field(strconv.AppendInt(h.line, n, 10)) }

// Mode adds a field as %o would.
func (h *LineHash) Mode(mode fs.FileMode) *LineHash {
	return h.field(strconv.AppendUint(h.line, uint64(mode), 8))
}

// Flag adds a field as %t would.
func (h *LineHash) Flag(b bool) *LineHash { return h.field(strconv.AppendBool(h.line, b)) }

// End ends a line, which must have a field.
func (h *LineHash) End() {
	h.line[len(h.line)-1] = '\n'
	if h.hash != nil {
		h.hash.Write(h.line)
		h.line = h.line[:0]
	}
}

// Files adds the lines that spell gives each file. It calls spell from several goroutines, each with a LineHash of its own.
func (h *LineHash) Files(files List, spell func(h *LineHash, f *File)) *LineHash {
	files.writeInBatches(h, func(text []byte, batch []File) []byte {
		lines := LineHash{line: text}
		for i := range batch {
			spell(&lines, &batch[i])
		}
		return lines.line
	})
	return h
}

const batchItems = 1024

// WriteInBatches gives a hash what encode appends for some items, in order. Several batches are encoded at once.
func WriteInBatches[T any](hash io.Writer, items []T, encode func(to []byte, batch []T) []byte) {
	batches := slices.Collect(slices.Chunk(items, batchItems))
	for encoded := range background.Ahead(len(batches), func(i int, spare []byte) []byte { return encode(spare[:0], batches[i]) }) {
		hash.Write(encoded)
	}
}

// writeInBatches is WriteInBatches for the files of a list.
func (l List) writeInBatches(hash io.Writer, encode func(to []byte, batch []File) []byte) {
	for encoded := range background.Ahead((l.Len()+batchItems-1)/batchItems, func(i int, to []byte) []byte {
		to = to[:0]
		for batch := range l.batches(i*batchItems, min((i+1)*batchItems, l.Len())) {
			to = encode(to, batch)
		}
		return to
	}) {
		hash.Write(encoded)
	}
}

// Sum returns the hash of the lines that have ended.
func (h *LineHash) Sum() Hash { return Hash(h.hash.Sum(nil)) }
