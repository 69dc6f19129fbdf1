// Package dataset describes what is being copied: a list of files, cut into
// chunks (the vault's billing unit) and pieces (the fleet's unit of work).
package dataset

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"sort"
)

// DefaultChunkSize is the vault's billing unit, unless another is declared.
const DefaultChunkSize = 10000

// A Hash is a SHA-256 value, or under the crash rule a piece's shorter root.
type Hash [32]byte

// A File is one version of one object in the vault.
type File struct {
	// Name is the slash-separated path below the output folder. It is empty
	// when the dataset is a single file, which is then the output itself.
	Name string
	Size int64
	// Object says which of the vault's objects this is: its path once redirects
	// are followed. It has no host or credentials, which may differ between peers.
	Object string `json:",omitempty"`
	// Version is the vault's strong name for these bytes, such as an ETag. It
	// tells them apart only from other versions of the same Object.
	Version string
	// Dated says that Version may be made of the file's mtime, by the vault's other headers, though its form does not show that.
	Dated bool `json:",omitempty"`
	// WebPage says that a web server called this HTML though its name does not, as it would a maintenance page. It is not kept on record.
	WebPage bool `json:"-"`
	// Written is an object store's time of writing, in Unix seconds, if no sum is known to tie Version to the bytes. It is not kept on record.
	Written int64 `json:"-"`
	// Checksum is what the whole file is checked against, if anything.
	Checksum Checksum
	// Mode is fs.ModeDir for a folder and fs.ModeSymlink for a link, neither of which has bytes.
	// Its permission bits are 0 where the source does not say. A folder has an entry only if it is
	// empty or its permissions are known; the top folder never has one.
	Mode fs.FileMode `json:",omitempty"`
	// Link is a symbolic link's target, which may be absolute or lead out of the tree.
	Link string `json:",omitempty"`
	// Seal marks the published table of piece hashes. It travels like any
	// other file, comes last in the list, and is not part of the output.
	Seal bool
}

// A Layout numbers the chunks and pieces of a list of files. Neither spans two
// files, and an empty file has none. A Layout never changes once made.
type Layout struct {
	Files       []File
	ChunkSize   int
	PieceChunks int

	firstPiece []int   // per file, then the total
	firstChunk []int64 // likewise
	bytes      int64
}

// A Piece is a run of whole chunks of one file.
type Piece struct {
	File       int
	Offset     int64 // within the file
	Size       int
	FirstChunk int64 // within the dataset
	Chunks     int
}

// Limits that keep a piece in memory and the tables of pieces small.
const (
	MaxPieceSize = 64 << 20
	// HugePiece is about the largest with which a peer stays within its memory, so mete chooses none larger.
	HugePiece = 8 << 20
	MaxPieces = 1 << 24
)

// NewLayout cuts files into pieces of pieceChunks chunks of chunkSize bytes.
func NewLayout(files []File, chunkSize, pieceChunks int) (*Layout, error) {
	if chunkSize < 1 || pieceChunks < 1 || pieceChunks > MaxPieceSize/chunkSize {
		return nil, fmt.Errorf("pieces of %d chunks of %d bytes: a piece must hold between 1 byte and %d MiB", pieceChunks, chunkSize, MaxPieceSize>>20)
	}
	l := &Layout{Files: files, ChunkSize: chunkSize, PieceChunks: pieceChunks, firstPiece: []int{0}, firstChunk: []int64{0}}
	for i, f := range files {
		if f.Size < 0 || f.Size/int64(l.PieceSize()) >= int64(MaxPieces-l.firstPiece[i]) {
			return nil, errors.New("the dataset has more pieces than mete can track; sync it as several jobs")
		}
		chunks := ceilDiv(f.Size, int64(chunkSize))
		l.firstChunk = append(l.firstChunk, l.firstChunk[i]+chunks)
		l.firstPiece = append(l.firstPiece, l.firstPiece[i]+int(ceilDiv(chunks, int64(pieceChunks))))
		l.bytes += f.Size
	}
	return l, nil
}

// Coarse rounds a piece's count of chunks to the nearest of 1, 2, 3, 4, 6, 8, 12, 16, 24 and so on.
// A file's hashes are of use only while it is cut alike, so the cut must not follow
// each small change in the data or the fleet.
func Coarse(chunks int) int {
	step := 1 << max(bits.Len(uint(chunks))-2, 0)
	return max((chunks+(step-1)/2)/step*step, 1)
}

func ceilDiv(a, b int64) int64 { return (a + b - 1) / b }

// Pieces is the number of pieces.
func (l *Layout) Pieces() int { return l.firstPiece[len(l.Files)] }

// Chunks is the number of chunks.
func (l *Layout) Chunks() int64 { return l.firstChunk[len(l.Files)] }

// Bytes is the size of all files together.
func (l *Layout) Bytes() int64 { return l.bytes }

// PieceSize is the size of every piece but a file's last.
func (l *Layout) PieceSize() int { return l.ChunkSize * l.PieceChunks }

// FilePieces returns the pieces of a file, end exclusive.
func (l *Layout) FilePieces(file int) (first, end int) {
	return l.firstPiece[file], l.firstPiece[file+1]
}

// Piece locates piece p.
func (l *Layout) Piece(p int) Piece {
	file := sort.SearchInts(l.firstPiece, p+1) - 1
	nth := int64(p - l.firstPiece[file])
	offset := nth * int64(l.PieceSize())
	size := min(int64(l.PieceSize()), l.Files[file].Size-offset)
	return Piece{
		File:       file,
		Offset:     offset,
		Size:       int(size),
		FirstChunk: l.firstChunk[file] + nth*int64(l.PieceChunks),
		Chunks:     int(ceilDiv(size, int64(l.ChunkSize))),
	}
}

// Locate returns the piece that holds a chunk, and the chunk's place in it.
func (l *Layout) Locate(chunk int64) (piece, index int) {
	file := sort.Search(len(l.Files), func(i int) bool { return l.firstChunk[i+1] > chunk })
	nth := chunk - l.firstChunk[file]
	return l.firstPiece[file] + int(nth/int64(l.PieceChunks)), int(nth % int64(l.PieceChunks))
}

// Chunk locates one chunk, as if it were a piece of its own.
func (l *Layout) Chunk(chunk int64) Piece {
	p, index := l.Locate(chunk)
	at := l.Piece(p)
	skip := index * l.ChunkSize
	return Piece{File: at.File, Offset: at.Offset + int64(skip), Size: min(l.ChunkSize, at.Size-skip), FirstChunk: chunk, Chunks: 1}
}

// CountChunks is the number of chunks that files would be cut into.
func CountChunks(files []File, chunkSize int) (n int64) {
	for _, f := range files {
		n += ceilDiv(f.Size, int64(chunkSize))
	}
	return n
}

// Tag is a short hash of a listing, without its seal. It names the version in an agent's folder and in the fleet's status.
func Tag(files []File) string {
	h := sha256.New()
	for _, f := range files {
		if !f.Seal {
			fmt.Fprintf(h, "%q %d %q %q %o %q\n", f.Name, f.Size, f.Object, f.Version, uint32(f.Mode), f.Link)
		}
	}
	return fmt.Sprintf("%.6x", h.Sum(nil))
}
