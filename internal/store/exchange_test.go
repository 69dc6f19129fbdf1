package store_test

import (
	"errors"
	"fmt"
	"testing"

	"mete/internal/knownbug"
)

func TestATreeIsNeverAbsentOnADiskThatCannotExchangeFolders(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	at.finish(tree("1"))
	var absent error
	for ops, stopped := 0, true; stopped && absent == nil; ops++ {
		n := night{disk: disk.Clone(), job: tree("2"), saved: map[int]bool{}, parts: map[int]int{}}
		n.site = site{t, n.disk, at.out}
		failOn(n.disk, "exchange", "", errors.ErrUnsupported)
		stopped = n.crashAfter(ops)
		if n.disk.Kill(); n.read() == nil {
			absent = fmt.Errorf("after %d operations there is no tree", ops)
		}
	}
	knownbug.Expect(t, "tree-absent-without-exchange", absent)
}
