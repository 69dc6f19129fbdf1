package disk

import "testing"

func TestTheBacklogCountsDirtyPagesAndThoseOnTheirWay(t *testing.T) {
	t.Parallel()
	if got := unwrittenBytes("Cached:  9 kB\nDirty:     3 kB\nWriteback:  1 kB\nWritebackTmp: 7 kB\n"); got != 4096 {
		t.Errorf("got %d bytes", got)
	}
}
