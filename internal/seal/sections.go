package seal

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"mete/internal/dataset"
)

// This file says where the sections lie that a peer needs before its job, and names each by its content. Peers keep them, and ask each other for them, by those names.

// A Range is where a section lies in its seal.
type Range struct {
	ID           dataset.Hash
	Offset, Size int64
}

// ListingRange returns that of the bytes for IsListing. Its ID is the same however the listing is zipped.
func (t *Trailer) ListingRange() Range {
	x := &t.index
	hashes := x.Unzipped
	if hashes == nil {
		hashes = slices.Concat(x.Listing.SHA256, x.Writes.SHA256)
	}
	return Range{sectionID("listing", hashes), x.Listing.Offset, x.Listing.Size + x.Writes.Size}
}

// Bears reports whether a seal of this size may have a listing that takes as much memory as this one; see unfold.go.
func (t *Trailer) Bears(listing []byte, sealSize int64) bool {
	zipped, _ := t.splitListing(listing)
	return leastSize(listingWeight(zipped)) <= sealSize
}

// TableID names the whole table.
func (t *Trailer) TableID() dataset.Hash { return sectionID("table", t.index.Pages) }

// Range returns that of the newest n changes, without Head. Its size is zero if Head has them all.
func (h History) Range(n int) Range {
	text := binary.BigEndian.AppendUint64(nil, uint64(len(h.Head)))
	for _, c := range h.Changes[:n] {
		text = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(text, uint64(c.size())), c.XXH3), c.SHA256...)
	}
	return Range{sectionID("history", text), h.Offset, max(h.size(n)-int64(len(h.Head)), 0)}
}

// Vouched reports whether Holds is proof against a liar for the newest n changes. Up to release e4c7020e a change had no strong hash.
func (h History) Vouched(n int) bool {
	return !slices.ContainsFunc(h.Changes[:n], func(c Change) bool { return len(c.SHA256) != changeHashSize })
}

// changeHashSize is how much of its SHA-256 a change has. The trailer should fit in one chunk, and a liar would need a second preimage.
const changeHashSize = 16

func hashChange(b []byte) []byte {
	sum := sha256.Sum256(b)
	return sum[:changeHashSize]
}

func sectionID(kind string, hashes []byte) dataset.Hash {
	return sha256.Sum256(append([]byte(kind), hashes...))
}
