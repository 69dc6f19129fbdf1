package depot

import (
	"context"

	"mete/internal/dataset"
)

// A Legacy is what earlier jobs leave a node, besides the pieces on its record.
type Legacy struct {
	Earlier Earlier // nil if there is no older copy, or no seal to find its pieces by
	Recut   int64   // bytes of intact files that have just been hashed all the same, for new roots
	Private []Private
	// Reclaim, if not nil, is called just before the output is replaced. It finds which of
	// the older copy's files were only touched, so that they are not set aside.
	Reclaim func(context.Context) error
}

// Earlier finds pieces by their hash in the copies of earlier nights.
type Earlier interface {
	Has(root dataset.Hash) bool
	// Read fills buf with bytes that once had this root, and reports whether it could.
	Read(root dataset.Hash, buf []byte) bool
}

// A Private is the quarantined pieces of one file. An earlier job read them only once, relying on a checksum
// that this job lacks, so they are used only if that checksum bears them out.
type Private struct {
	File  int
	Path  string // of the earlier job's file
	Sum   dataset.Checksum
	Roots map[int]dataset.Hash // by this job's piece
}
