package store

// CheckCachedFile is CheckCached for one file of a pack. Any error means that the whole pack should be checked.
func (s *Store) CheckCachedFile(file int, stored []byte) error {
	if s.cache.absent {
		return nil
	}
	return s.files.checkCached(s.fs, file, 0, stored)
}

// TakeSkipped follows the storing of a piece. It reports whether that wrote nothing, because the file had those bytes already.
func (s *Store) TakeSkipped(piece int) bool {
	_, skipped := s.skipped.LoadAndDelete(piece)
	return skipped
}
