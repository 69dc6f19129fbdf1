package backend

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"mete/internal/dataset"
	"mete/internal/seal"
)

// Bounds on a listing.
const (
	MaxEntries      = 1 << 20
	MaxListingBytes = 128 << 20
)

var (
	ErrTooLarge = fmt.Errorf("%w: the listing has over %d entries or %d MiB; sync it as several jobs", ErrUnsupported, MaxEntries, MaxListingBytes>>20)
)

// MaxOptionalHeads is how many of a tree's files, the largest, are worth a HEAD that they could do without.
// It costs every peer a request, where even a quorum's reads cost only a few dozen peers one.
const MaxOptionalHeads = 1000

// SealAdvice ends a gap that a seal can fill.
const SealAdvice = "; the publisher can add them with 'mete seal URL --from FOLDER'"

// HeadsFor is how many requests it took to describe a file.
func HeadsFor(f dataset.File) int {
	if f.Checksum.Parts == "" {
		return 1
	}
	return 2 + strings.Count(f.Checksum.Parts, ",")
}

// A TreeBuilder gathers a tree's entries, and refuses any that could not be written
// safely below the output folder.
type TreeBuilder struct {
	files []dataset.File
	bytes int
}

// UnsafeName refuses a listed name that could not be written below the output folder.
func UnsafeName(name string) error {
	return fmt.Errorf("%w: it lists %.300q, which is not a usable path inside the output folder; rename it", ErrUnsupported, name)
}

// Add takes one entry. It skips the seal.
func (l *TreeBuilder) Add(f dataset.File) error {
	if f.Name == seal.TreeName {
		return nil
	}
	if !dataset.ValidName(f.Name) {
		return UnsafeName(f.Name)
	}
	l.bytes += len(f.Name) + len(f.Version) + len(f.Link)
	l.files = append(l.files, f)
	if len(l.files) > MaxEntries || l.bytes > MaxListingBytes {
		return ErrTooLarge
	}
	return nil
}

// Added returns the entries so far, in the order in which they came.
func (l *TreeBuilder) Added() []dataset.File { return l.files }

// Finish returns the entries as a dataset.Tree.
func (l *TreeBuilder) Finish() ([]dataset.File, error) {
	files, err := dataset.Tree(l.files)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	return files, nil
}

// HexChecksum tells the algorithm from the number of digits.
func HexChecksum(digits string) (dataset.Checksum, bool) {
	b, err := hex.DecodeString(digits)
	algorithm := map[int]string{sha256.Size: dataset.SHA256, md5.Size: dataset.MD5}[len(b)]
	if err != nil || algorithm == "" {
		return dataset.Checksum{}, false
	}
	return dataset.Checksum{Algorithm: algorithm, Sum: hex.EncodeToString(b)}, true
}
