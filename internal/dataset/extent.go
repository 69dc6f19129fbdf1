package dataset

import "iter"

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
			size := int(l.Files[file].Size)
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
