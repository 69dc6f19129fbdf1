package depot

import (
	"testing"

	"mete/internal/dataset"
)

func TestOnlyATimeOfWritingThatIsKnownToHaveMovedEndsTheCount(t *testing.T) {
	t.Parallel()
	listed := []dataset.File{{Name: "a", Object: "/a", Size: 1, Version: `"v"`, ModTime: 5e9, Written: 60, Timed: true}}
	for written, same := range map[uint32]bool{0: true, 60: true, 70: false} {
		other := listed[0]
		if other.Written, other.Timed = written, false; MayBeSameData(dataset.ListOf(listed), dataset.ListOf([]dataset.File{other}), false) != same {
			t.Errorf("with the time %d, the count goes on: %t", written, !same)
		}
	}
}
