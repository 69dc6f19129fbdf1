package store

// CheckCachedFile is CheckCached for one file of a pack. Any error means that the whole pack should be checked.
func (s *Store) CheckCachedFile(file int, stored []byte) error {
	if s.cache.absent {
		return nil
	}
	return s.files.checkCached(s.fs, file, 0, stored)
}
