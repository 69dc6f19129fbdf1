package store_test

import (
	"os"
	"testing"

	"mete/internal/state"
)

func TestNothingIsSavedOrPublishedOnceTheLockIsLost(t *testing.T) {
	t.Parallel()
	at, j := onDisk(t), tree("1")
	lock, err := state.Lock(nil, at.out)
	must(t, err)
	defer lock.Close()
	s, _ := at.open(j)
	at.writeAll(s, j)
	must(t, os.Remove(at.state(string(state.LockFile))))
	_, err = s.Sync()
	refused(t, err, state.ErrLockLost.Error())
	refused(t, s.Publish(), state.ErrLockLost.Error())
	equal(t, "files at the output", len(at.read()), 0)
}
