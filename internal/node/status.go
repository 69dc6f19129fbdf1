package node

import "mete/internal/bitset"

// fetched counts the pieces that this run had from the vault or from peers.
type fetched struct {
	pieces bitset.Set
	bytes  int64
}

func (f *fetched) add(piece, size int) {
	if !f.pieces.Has(piece) {
		f.pieces.Add(piece)
		f.bytes += int64(size)
	}
}
