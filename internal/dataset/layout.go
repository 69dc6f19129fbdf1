package dataset

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

// A Layout numbers the chunks and pieces of a list of files. No chunk spans two files, and an empty
// file has no chunk or piece. A Layout never changes once made.
type Layout struct {
	Files       List
	ChunkSize   int
	PieceChunks int // the most chunks in a piece

	pieceSize   int
	firstPiece  []int32 // per file
	firstChunk  []int64 // per file, then the total
	firstBilled []int64 // likewise; see billed.go
	groups      []group // in order, then one that holds the totals
	bytes       int64
	hasPacks    bool
}

// A group is a pack, or a file that has its pieces to itself.
type group struct {
	file, piece int32 // the first of each
	extent      int32 // the first, counting those of all pieces
	packSize    int32 // 0 unless it is a pack
}

// A Piece is a run of consecutive chunks: a part of one file, or a pack of two or more whole files.
// Layout.Extents says where its bytes lie in either case.
type Piece struct {
	File       int   // for a pack, only the first
	Offset     int64 // within that file
	Size       int
	FirstChunk int64 // within the dataset
	Chunks     int
	// Pack says that the piece is whole files, one after the other with no padding. Any of its chunks may then be short.
	Pack bool
}

// Limits that keep a piece in memory and the tables of pieces small.
const (
	MaxPieceSize = 64 << 20
	// HugePiece is about the largest with which a peer stays within its memory, so mete chooses none larger.
	HugePiece = 8 << 20
	MaxPieces = 1 << 24
)

// LargestPiece is about the most bytes that mete puts in a piece of a dataset; journal/piece-size.md has the measurements.
func LargestPiece(bytes int64, peers int) int64 {
	const (
		large       = 256 << 10 // still quick to pass on
		fast        = 1 << 20   // halves the cost of a byte on the disk
		fastPerPeer = 100       // but each peer needs this many, or the last few would show in the time
		manyPieces  = 1 << 16
	)
	return min(max(large, min(fast, bytes/(int64(peers)*fastPerPeer)), bytes/manyPieces), HugePiece)
}

// NewLayout cuts each file into pieces of pieceChunks chunks of chunkSize bytes. It makes no packs.
func NewLayout[L Listed](files L, chunkSize, pieceChunks int) (*Layout, error) {
	return NewPackedLayout(files, chunkSize, pieceChunks, 0, func(int) PackClass { return Alone })
}

// NewPackedLayout is NewLayout, but neighbours of one class share a piece of up to packChunks chunks, which is at most pieceChunks.
func NewPackedLayout[L Listed](files L, chunkSize, pieceChunks, packChunks int, class func(file int) PackClass) (*Layout, error) {
	if chunkSize < 1 || pieceChunks < 1 || pieceChunks > MaxPieceSize/chunkSize {
		return nil, fmt.Errorf("pieces of %d chunks of %d bytes: a piece must hold between 1 byte and %d MiB", pieceChunks, chunkSize, MaxPieceSize>>20)
	}
	return NewLayoutOfParts(files, chunkSize, chunkSize*pieceChunks, packChunks, class)
}

// NewLayoutOfParts is NewPackedLayout for pieces of any size from a chunk up, such as the parts of an upload. Each piece's last chunk may be short.
func NewLayoutOfParts[L Listed](listed L, chunkSize, pieceSize, packChunks int, class func(file int) PackClass) (*Layout, error) {
	files := ListOf(listed)
	if chunkSize < 1 || pieceSize < chunkSize || pieceSize > MaxPieceSize {
		return nil, fmt.Errorf("pieces of %d bytes: a piece must hold between a chunk of %d bytes and %d MiB", pieceSize, chunkSize, MaxPieceSize>>20)
	}
	l := &Layout{Files: files, ChunkSize: chunkSize, PieceChunks: (pieceSize + chunkSize - 1) / chunkSize, pieceSize: pieceSize,
		firstPiece: make([]int32, files.Len()), firstChunk: make([]int64, files.Len()+1)}
	var unpacked int64 // pieces, if there were no packs
	for i := range files.Len() {
		size := files.Size(i)
		if size < 0 || size/int64(l.PieceSize()) >= MaxPieces-unpacked {
			return nil, errors.New("the dataset has more pieces than mete can track; sync it as several jobs")
		}
		l.firstChunk[i+1] = l.firstChunk[i] + size/int64(pieceSize)*int64(l.PieceChunks) + ceilDiv(size%int64(pieceSize), int64(chunkSize))
		unpacked += int64(l.countPieces(i))
		l.bytes += size
	}
	l.numberBilled()
	joins, pieces, extents := l.packing(min(packChunks, pieceSize/chunkSize), class), int32(0), int32(0)
	for i := range files.Len() {
		l.firstPiece[i] = pieces
		switch {
		case joins.Has(i):
			pack := &l.groups[len(l.groups)-1]
			pack.packSize = max(pack.packSize, int32(files.Size(int(pack.file)))) + int32(files.Size(i))
			l.firstPiece[i], l.hasPacks = pack.piece, true
		case files.Size(i) > 0:
			l.groups = append(l.groups, group{file: int32(i), piece: pieces, extent: extents})
			pieces += int32(l.countPieces(i))
		}
		extents += int32(l.countPieces(i))
	}
	l.groups = append(l.groups, group{file: int32(files.Len()), piece: pieces, extent: extents})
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
func (l *Layout) Pieces() int { return int(l.groups[len(l.groups)-1].piece) }

// Chunks is the number of chunks.
func (l *Layout) Chunks() int64 { return l.firstChunk[l.Files.Len()] }

// Bytes is the size of all files together.
func (l *Layout) Bytes() int64 { return l.bytes }

// PieceSize is the size of every piece of a large file but its last. No piece is larger.
func (l *Layout) PieceSize() int { return l.pieceSize }

// HasPacks reports whether any piece is a pack.
func (l *Layout) HasPacks() bool { return l.hasPacks }

// CutLike reports whether two layouts of the same files have the same pieces.
func (l *Layout) CutLike(other *Layout) bool {
	return l.PieceSize() == other.PieceSize() && slices.Equal(l.groups, other.groups)
}

// chunksIn counts the chunks of some files, end exclusive.
func (l *Layout) chunksIn(first, end int) int64 { return l.firstChunk[end] - l.firstChunk[first] }

// FirstChunk returns the number of the first chunk of a file that has any.
func (l *Layout) FirstChunk(file int) int64 { return l.firstChunk[file] }

func (l *Layout) countPieces(file int) int {
	return int(ceilDiv(l.chunksIn(file, file+1), int64(l.PieceChunks)))
}

// FilePieces returns the pieces that hold a file's bytes, end exclusive. A packed file has one, which other files have too.
func (l *Layout) FilePieces(file int) (first, end int) {
	first = int(l.firstPiece[file])
	return first, first + l.countPieces(file)
}

// Packed reports whether a file shares its piece with others.
func (l *Layout) Packed(file int) bool {
	return l.hasPacks && l.countPieces(file) == 1 && l.groups[l.groupOf(int(l.firstPiece[file]))].packSize > 0
}

func (l *Layout) groupOf(piece int) int {
	return sort.Search(len(l.groups), func(g int) bool { return int(l.groups[g].piece) > piece }) - 1
}

// Piece locates piece p.
func (l *Layout) Piece(p int) Piece {
	n := l.groupOf(p)
	g := l.groups[n]
	file := int(g.file)
	if g.packSize > 0 {
		return Piece{File: file, Size: int(g.packSize), FirstChunk: l.firstChunk[file], Chunks: int(l.chunksIn(file, int(l.groups[n+1].file))), Pack: true}
	}
	nth := int64(p) - int64(g.piece)
	offset := nth * int64(l.PieceSize())
	size := min(int64(l.PieceSize()), l.Files.Size(file)-offset)
	return Piece{
		File:       file,
		Offset:     offset,
		Size:       int(size),
		FirstChunk: l.firstChunk[file] + nth*int64(l.PieceChunks),
		Chunks:     int(ceilDiv(size, int64(l.ChunkSize))),
	}
}

func (l *Layout) fileOfChunk(chunk int64) int {
	return sort.Search(l.Files.Len(), func(i int) bool { return l.firstChunk[i+1] > chunk })
}

// Locate returns the piece that holds a chunk, and how many of the piece's chunks come before it.
func (l *Layout) Locate(chunk int64) (piece, index int) {
	file := l.fileOfChunk(chunk)
	piece = int(l.firstPiece[file]) + int((chunk-l.firstChunk[file])/int64(l.PieceChunks))
	return piece, int(chunk - l.Piece(piece).FirstChunk)
}

// Chunk locates one chunk, as if it were a piece of its own.
func (l *Layout) Chunk(chunk int64) Piece {
	file := l.fileOfChunk(chunk)
	nth, perPiece := chunk-l.firstChunk[file], int64(l.PieceChunks)
	within := nth % perPiece * int64(l.ChunkSize)
	offset := nth/perPiece*int64(l.pieceSize) + within
	return Piece{File: file, Offset: offset, Size: int(min(int64(l.ChunkSize), int64(l.pieceSize)-within, l.Files.Size(file)-offset)), FirstChunk: chunk, Chunks: 1}
}

// ChunksIn is the number of chunks that a file of some size would be cut into.
func ChunksIn(size int64, chunkSize int) int64 { return ceilDiv(size, int64(chunkSize)) }

// CountChunks is the number of chunks that files would be cut into.
func CountChunks[L Listed](listed L, chunkSize int) (n int64) {
	files := ListOf(listed)
	for i := range files.Len() {
		n += ceilDiv(files.Size(i), int64(chunkSize))
	}
	return n
}
