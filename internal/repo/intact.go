package repo

// Every other object has its hash in its key. The pointer's name is fixed, and what it says goes into lasting records, so it carries a hash of itself.

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
)

// mostReads is how often one attempt reads a pointer that lacks its hash.
const mostReads = 4

var errUnsettled = errors.New("no two reads of " + PointerName + " agree")

// DrawWrite gives the pointer a new Write, which ends in a hash of all its fields. No field may change afterwards.
func (p *Pointer) DrawWrite() { p.Write = p.hashed(rand.Text()) }

func (p Pointer) hashed(drawn string) string {
	p.Write = drawn
	text, _ := json.Marshal(p) // which has only plain fields
	sum := sha256.Sum256(text)
	return drawn + "-" + hex.EncodeToString(sum[:8])
}

// ReadIntact returns the first bytes from read that cannot have been damaged on their way: those that have their hash, or else that came twice in a row.
// So a pointer that has no hash, or was edited by hand, costs a second read.
func ReadIntact(read func(again bool) ([]byte, error)) ([]byte, error) {
	var last []byte
	for n := range mostReads {
		b, err := read(n > 0)
		if err != nil || hasItsHash(b) || n > 0 && bytes.Equal(b, last) {
			return b, err
		}
		last = b
	}
	return nil, errUnsettled
}

func hasItsHash(b []byte) bool {
	var p Pointer
	if json.Unmarshal(b, &p) != nil {
		return false
	}
	drawn, _, _ := strings.Cut(p.Write, "-")
	return p.Write == p.hashed(drawn)
}
