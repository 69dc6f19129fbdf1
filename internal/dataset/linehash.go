package dataset

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io/fs"
	"strconv"
)

// A LineHash is the SHA-256 of lines of fields, with spaces between. Jobs, seals and versions are named so, by a line
// for each file. Those names are stored, so each field is spelt as package fmt spells it, but several times sooner.
type LineHash struct {
	hash hash.Hash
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
	h.hash.Write(h.line)
	h.line = h.line[:0]
}

// Sum returns the hash of the lines that have ended.
func (h *LineHash) Sum() Hash { return Hash(h.hash.Sum(nil)) }
