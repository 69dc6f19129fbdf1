package store

// AsIfClaimed has the store act as on a shared disk.
func (s *Store) AsIfClaimed() { s.claimed = true }
