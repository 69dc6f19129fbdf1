package dataset

// The vault bills by chunks that start at multiples of the chunk size in each file. A layout's chunks are the same,
// unless its pieces are the parts of an upload. Then they start afresh with each piece, and a billed chunk may lie in two pieces.

func (l *Layout) numberBilled() {
	if l.firstBilled = l.firstChunk; l.pieceSize%l.ChunkSize != 0 {
		l.firstBilled = make([]int64, l.Files.Len()+1)
		for i := range l.Files.Len() {
			l.firstBilled[i+1] = l.firstBilled[i] + ceilDiv(l.Files.Size(i), int64(l.ChunkSize))
		}
	}
}

// BilledBefore counts the billed chunks of the files before this one. Given len(Files), it counts them all.
func (l *Layout) BilledBefore(file int) int64 { return l.firstBilled[file] }

// BilledEnd returns where the billed chunk ends that has some byte of an extent, or where the extent does. Both count from its start.
func (l *Layout) BilledEnd(e Extent, at int) int {
	return min(at+l.ChunkSize-int((e.Offset+int64(at))%int64(l.ChunkSize)), e.Size)
}

// BilledRanges returns the billed chunks that some pieces complete, as ranges with exclusive ends. The pieces
// are in order. A chunk that lies in two pieces counts only if have reports true of the other.
func (l *Layout) BilledRanges(pieces []int, have func(piece int) bool) (ranges [][2]int64) {
	for _, piece := range pieces {
		first, end := l.billed(piece, have)
		if last := len(ranges) - 1; last >= 0 && ranges[last][1] >= first {
			ranges[last][1] = end
		} else if first < end {
			ranges = append(ranges, [2]int64{first, end})
		}
	}
	return ranges
}

func (l *Layout) billed(piece int, have func(piece int) bool) (first, end int64) {
	at, size := l.Piece(piece), int64(l.ChunkSize)
	base, to := l.firstBilled[at.File], at.Offset+int64(at.Size)
	if at.Pack {
		return base, base + int64(at.Chunks)
	}
	first, end = base+at.Offset/size, base+ceilDiv(to, size)
	if at.Offset%size != 0 && !have(piece-1) {
		first++
	}
	if to%size != 0 && to < l.Files.Size(at.File) && !have(piece+1) {
		end--
	}
	return first, end
}
