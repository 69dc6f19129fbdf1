package store

import (
	"mete/internal/disk"
	"mete/internal/state"
)

// AsIfClaimed has the store act as on a shared disk.
func (s *Store) AsIfClaimed() { s.claimed = true }

// DiscardAsIfClaimed is Discard as on a shared disk.
func DiscardAsIfClaimed(fsys disk.FS, out string) error {
	h := homeIn(state.At(fsys, out))
	h.claimed = true
	return h.discard()
}
