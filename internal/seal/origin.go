package seal

// This file has what a seal says of how it was made, for a publisher that makes it anew or compares a folder with it.

// PieceSize returns the size in bytes of the seal's pieces.
func (l *Last) PieceSize() int { return l.pieceSize }

// MountsOf returns the Subject.Mounts of a whole seal, without decoding its listing.
func MountsOf(b []byte) ([]string, error) {
	tail, _ := ReadTrailer(int64(len(b)), 1, readerOf(b)) // memory does not fail
	t, err := Parse(tail)
	if err != nil {
		return nil, err
	}
	return t.index.Mounts, nil
}
