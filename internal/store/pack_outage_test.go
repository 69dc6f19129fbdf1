package store_test

import (
	"errors"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/store"
)

// A changed pack always lacks some file. If it were called lost, its other files would be read from the vault again.
func TestAMissingFileHidesNoOutageOfTheRestOfItsPack(t *testing.T) {
	t.Parallel()
	for _, outage := range []error{syscall.EMFILE, syscall.EIO} {
		at, mem := inMemory(t)
		j := packed(newJob("1", dataset.File{Name: "a", Size: 9}, dataset.File{Name: "b", Size: 9}, dataset.File{Name: "c", Size: 9}))
		at.finish(j)
		must(t, errors.Join(at.fs.Remove(at.out+"/a"), at.fs.Remove(at.out+"/c")))
		s, _ := at.open(j)
		mem.SetHook(func(_, name string) error {
			if name == at.out+"/b" {
				return outage
			}
			return nil
		})
		if err := s.ReadPiece(0, make([]byte, 27)); !errors.Is(err, outage) || errors.Is(err, store.ErrLost) {
			t.Errorf("%v comes out as: %v", outage, err)
		}
	}
}
