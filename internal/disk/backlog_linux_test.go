package disk

import "testing"

func TestTheBacklogCountsDirtyPagesAndThoseOnTheirWay(t *testing.T) {
	t.Parallel()
	if got := unwrittenBytes("Cached:  9 kB\nDirty:     3 kB\nWriteback:  1 kB\nWritebackTmp: 7 kB\n"); got != 4096 {
		t.Errorf("got %d bytes", got)
	}
}

func TestXFSSaysHowMuchItWasGiven(t *testing.T) {
	t.Parallel()
	for stats, want := range map[string]int64{"rw 1 2\nxpc 10 20 30\ndefer_relog 0\ngc xpc 7\n": 20, "rw 1 2\n": 0, "": 0} {
		if got := writtenBytes(stats); got != want {
			t.Errorf("%q gives %d bytes", stats, got)
		}
	}
}
