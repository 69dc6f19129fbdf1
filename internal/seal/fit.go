package seal

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"strings"

	"mete/internal/dataset"
)

// A Fit is what a seal says of the data that it was made for.
type Fit struct {
	// Files are the vault's, as the seal's Notes amend them.
	Files dataset.List
	// TopMode has the permissions of the tree's top folder, or 0 if they are unknown.
	TopMode fs.FileMode
	// Whole says that the publisher's own folder was consulted for those notes.
	Whole bool
	// SkipsDenied is as in Subject.
	SkipsDenied bool
	// Retimed says that the seal has times of writing, and that some of Files have others.
	Retimed bool
	// Table is the seal, cut down to its table.
	Table       dataset.File
	PieceChunks int
	// BLAKE3 says that the table is of the newest Format, and not of SHA-256 hashes.
	BLAKE3 bool
	// Pages holds the SHA-256 of each piece of the table. An entry of the table
	// may straddle two pages.
	Pages []dataset.Hash
	// Edition is the trailer's.
	Edition uint32
	// TableGaps are the entries of the table that belong to none of Files, after Narrow.
	TableGaps dataset.Gaps
	// Markers name those of Files that have bytes and are not in the table, in order. MarkerRoots are the hashes of their pieces.
	Markers     []string
	MarkerRoots []dataset.Hash
	// MarkerChunks is how many of their chunks each peer reads for itself.
	MarkerChunks int64

	folders []dataset.File // as the vault lists them, for their modes
}

// WithoutFiles returns a copy that has no Files, or nil for a nil fit.
func (f *Fit) WithoutFiles() *Fit {
	if f == nil {
		return nil
	}
	rest := *f
	rest.Files, rest.folders = dataset.List{}, nil
	return &rest
}

// SameTable reports whether two fits, either of which may be nil, say the same apart from their Files.
func (f *Fit) SameTable(other *Fit) bool {
	return reflect.DeepEqual(f.WithoutFiles(), other.WithoutFiles())
}

// Fit checks that the seal, which the vault has as file, was made for these very
// versions of the listed files, the hidden ones among them.
func (t *Trailer) Fit(listed []dataset.File, file dataset.File, chunkSize int) (*Fit, error) {
	if t.Offline() {
		return nil, errOffline
	}
	if !t.madeFor(listed, file) {
		return nil, errors.New("the seal was made for another version of the data; run 'mete seal' again")
	}
	files, err := t.index.Apply(listed)
	if err != nil {
		return nil, fmt.Errorf("the seal cannot be used: %w", err)
	}
	if lost := t.index.dangling(listed, files); len(lost) > 0 { // earlier releases wrote such seals
		return nil, fmt.Errorf("the seal makes a link of %q, which would not lead to all that the vault serves there; run 'mete seal' again", lost[0])
	}
	retimed := t.index.Writes.Size > 0 && !t.holdsWrites(encodeWrites(files))
	fit, err := t.fit(dataset.ListOf(files), file, chunkSize)
	if err == nil {
		fit.Retimed = retimed
	}
	return fit, err
}

var errOffline = errors.New("the seal was made without a URL, so no listing can show whether it is stale; " +
	"give it as --seal with no --rule, or run 'mete seal' again with the data's URL")

// Offline reports whether the seal was made without a vault. It then fits no listing, and serves only for Release.
func (t *Trailer) Offline() bool { return t.index.Offline }

// madeFor reports whether the vault lists what was sealed.
func (t *Trailer) madeFor(listed []dataset.File, file dataset.File) bool {
	// Data and seal may move together. But if a redirect leads only the data
	// elsewhere, equal versions mean nothing.
	// A seal that was made by the path, or through a vault of an earlier release, has the versions without the hashes that 'mete vault' adds.
	versions := Versions(listed)
	fits := t.footer.Versions == versions || bytes.Equal(t.index.Unsummed, versions[:]) || t.footer.Versions == versionsAs(listed, dataset.WithoutSum)
	return fits && (bytes.Equal(t.index.Objects, hashObjects(listed)) || beside(listed, file))
}

// fit checks that the seal's table has a hash for each piece of the files.
func (t *Trailer) fit(files dataset.List, file dataset.File, chunkSize int) (*Fit, error) {
	if err := t.CheckChunks(chunkSize); err != nil {
		return nil, err
	}
	pieceSize := int(t.footer.PieceSize)
	layout, err := dataset.NewLayout(files, chunkSize, pieceSize/chunkSize)
	if err != nil {
		return nil, errDamaged
	}
	fit := &Fit{Files: files, TopMode: t.index.TopMode.Perm(), Whole: t.Whole(), SkipsDenied: t.index.SkipsDenied, Edition: t.Edition(), Table: file, PieceChunks: layout.PieceChunks, BLAKE3: t.footer.Format == Format}
	fit.Table.Size = int64(layout.Pieces()) * hashSize
	if pages := (int(fit.Table.Size) + pieceSize - 1) / pieceSize; len(t.index.Pages) != pages*hashSize || fit.Table.Size > file.Size {
		return nil, errDamaged
	}
	for page := range slices.Chunk(t.index.Pages, hashSize) {
		fit.Pages = append(fit.Pages, dataset.Hash(page))
	}
	return fit, nil
}

// ErrChunkSize ends the error of CheckChunks.
var ErrChunkSize = errors.New("give 'mete seal' and the peers the same --chunk-size")

// CheckChunks says why the seal is of no use with this size of chunk, whatever version it is of.
func (t *Trailer) CheckChunks(size int) error {
	if int(t.footer.PieceSize)%size != 0 {
		return fmt.Errorf("the seal's pieces of %d bytes are not whole chunks of %d; %w", t.footer.PieceSize, size, ErrChunkSize)
	}
	return nil
}

// Vouches reports whether these bytes are the seal's table.
func (f *Fit) Vouches(table []byte, chunkSize int) bool {
	pages := slices.Collect(slices.Chunk(table, f.PieceChunks*chunkSize))
	return slices.EqualFunc(pages, f.Pages, func(page []byte, sum dataset.Hash) bool { return sha256.Sum256(page) == sum })
}

// beside reports whether each file's object is where the seal's would suggest.
func beside(files []dataset.File, seal dataset.File) bool {
	at := strings.LastIndex(seal.Object, Suffix)
	if at < 0 {
		return false
	}
	base, query := seal.Object[:at], seal.Object[at+len(Suffix):]
	return !slices.ContainsFunc(files, func(f dataset.File) bool {
		if f.Name == "" {
			return f.Object != base+query
		}
		return f.Mode.IsRegular() && f.Object != strings.TrimSuffix(base+Suffix, TreeName)+f.Name+query
	})
}

// Versions hashes what a vault says of its files, less their place in it and the modes of folders.
func Versions[L dataset.Listed](files L) dataset.Hash {
	return versionsAs(files, func(version string) string { return version })
}

func versionsAs[L dataset.Listed](listed L, as func(version string) string) dataset.Hash {
	files := dataset.ListOf(listed)
	h := dataset.NewLineHash()
	for f := range dataset.EachWithoutFolderModes(files) {
		h.Hex(f.Name).Number(f.Size).Hex(as(f.Version)).Mode(f.Mode).Hex(f.Link.String()).End()
	}
	return h.Sum()
}

func hashObjects(files []dataset.File) []byte {
	h := dataset.NewLineHash()
	for f := range dataset.EachWithoutFolderModes(files) {
		h.Hex(f.Object).End()
	}
	sum := h.Sum()
	return sum[:]
}
