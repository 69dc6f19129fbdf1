package dataset

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
)

// An Extent is the part of a piece that lies in one file. It is never empty.
type Extent struct {
	File       int
	Offset     int64 // within the file
	Size       int
	At         int   // where it starts among the piece's bytes
	FirstChunk int64 // the first that it touches, within the dataset
	Chunks     int   // how many it touches
}

// Of returns the extent's share of its piece's bytes.
func (e Extent) Of(piece []byte) []byte { return piece[e.At : e.At+e.Size] }

// Extents yields the parts of a piece in order: one, or for a pack one for each of its files.
func (l *Layout) Extents(piece int) iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		p := l.Piece(piece)
		if !p.Pack {
			yield(Extent{File: p.File, Offset: p.Offset, Size: p.Size, FirstChunk: p.FirstChunk, Chunks: p.Chunks})
			return
		}
		for file, at := p.File, 0; at < p.Size; file++ {
			size := int(l.Files.Size(file))
			if size > 0 && !yield(Extent{File: file, Size: size, At: at, FirstChunk: l.firstChunk[file], Chunks: int(l.chunksIn(file, file+1))}) {
				return
			}
			at += size
		}
	}
}

// ExtentsIn is Extents, cut down to the piece's bytes from one offset up to another.
func (l *Layout) ExtentsIn(piece, from, to int) iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		for e := range l.Extents(piece) {
			start, end := max(from, e.At), min(to, e.At+e.Size)
			if e.At >= to || start < end && !yield(l.cut(e, start, end)) {
				return
			}
		}
	}
}

// cut narrows a whole extent to some of its piece's bytes.
func (l *Layout) cut(e Extent, from, to int) Extent {
	first, last := (from-e.At)/l.ChunkSize, (to-1-e.At)/l.ChunkSize
	return Extent{File: e.File, Offset: e.Offset + int64(from-e.At), Size: to - from, At: from, FirstChunk: e.FirstChunk + int64(first), Chunks: last - first + 1}
}

// ChunksOf yields each chunk of a piece as an extent, in order.
func (l *Layout) ChunksOf(piece int) iter.Seq[Extent] {
	return func(yield func(Extent) bool) {
		for e := range l.Extents(piece) {
			for at, end := e.At, e.At+e.Size; at < end; at += l.ChunkSize {
				if !yield(l.cut(e, at, min(at+l.ChunkSize, end))) {
					return
				}
			}
		}
	}
}

// ChunkOffset returns where a chunk starts among the bytes of its piece.
func (l *Layout) ChunkOffset(chunk int64) (at int) {
	piece, _ := l.Locate(chunk)
	for e := range l.Extents(piece) {
		if e.FirstChunk > chunk {
			break
		}
		at = e.At + int(chunk-e.FirstChunk)*l.ChunkSize
	}
	return at
}

// Extent returns a file's share of one of its FilePieces.
func (l *Layout) Extent(file, piece int) Extent {
	for e := range l.Extents(piece) {
		if e.File == file {
			return e
		}
	}
	panic("dataset: the piece holds nothing of the file")
}

// Gather returns the bytes of a piece, given those of every file. The result must not be changed.
func (l *Layout) Gather(piece int, files [][]byte) (data []byte) {
	for e := range l.Extents(piece) {
		if part := files[e.File][e.Offset:][:e.Size]; data == nil {
			data = slices.Clip(part)
		} else {
			data = append(data, part...)
		}
	}
	return data
}

// Extents are numbered through the whole dataset. Packing does not change those numbers: without it they are the pieces'.

// ExtentsBefore is the number of a piece's first extent. Given Pieces(), it counts them all.
func (l *Layout) ExtentsBefore(piece int) int {
	g := l.groups[l.groupOf(piece)]
	return int(g.extent) + piece - int(g.piece)
}

// FirstExtent is the number of the first extent of a file that has bytes.
func (l *Layout) FirstExtent(file int) int {
	g := l.groups[l.groupOf(int(l.firstPiece[file]))]
	extent := int(g.extent)
	for before := int(g.file); before < file; before++ {
		extent += int(min(l.chunksIn(before, before+1), 1))
	}
	return extent
}

// PieceOfExtent returns the piece that holds the extent with this number.
func (l *Layout) PieceOfExtent(extent int) int {
	g := l.groups[sort.Search(len(l.groups), func(g int) bool { return int(l.groups[g].extent) > extent })-1]
	if g.packSize > 0 {
		return int(g.piece)
	}
	return int(g.piece) + extent - int(g.extent)
}

// Describe names the files of a piece, for a message.
func (l *Layout) Describe(piece int) string {
	extents := slices.Collect(l.Extents(piece))
	first, last := l.Files.At(extents[0].File).Name, l.Files.At(extents[len(extents)-1].File).Name
	if len(extents) == 1 {
		return cmp.Or(first, "the file")
	}
	return fmt.Sprintf("one of the %d files from %s to %s", len(extents), first, last)
}
