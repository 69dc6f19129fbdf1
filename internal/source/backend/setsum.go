package backend

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"mete/internal/dataset"
	"mete/internal/spool"
)

// A SetSum hashes the entries of a listing as they arrive, whatever their order. It adds up the SHA-256 of each,
// which tells apart any two listings that the vault did not craft to collide. The zero value has no entries.
type SetSum struct {
	total [4]uint64
	coder spool.Coder
}

// Add takes the entry whose fields show gives to a Coder.
func (s *SetSum) Add(show func(*spool.Coder)) {
	show(&s.coder)
	entry, carry := sha256.Sum256(s.coder.Take()), uint64(0)
	for i := range s.total {
		s.total[i], carry = bits.Add64(s.total[i], binary.LittleEndian.Uint64(entry[8*i:]), carry)
	}
}

// Sum is never zero.
func (s *SetSum) Sum() dataset.Hash {
	total, _ := binary.Append(nil, binary.LittleEndian, s.total[:]) // of a fixed size
	return sha256.Sum256(total)
}
