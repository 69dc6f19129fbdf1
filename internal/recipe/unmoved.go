package recipe

// Unmoved returns the recipe for a piece that is known to equal the base at its own offset. It reads neither.
func (e *Encoder) Unmoved(piece []byte, offset int64) []byte {
	if len(piece) < leastCopy {
		return nil
	}
	return e.write(piece, []window{{offset, len(piece)}}, []step{{size: len(piece)}})
}
