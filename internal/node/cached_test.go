package node

import "testing"

// The disk has the right bytes, so nothing need be fetched again.
func TestAWrongCachedPageIsEvictedBeforeDone(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	const offset = 77_777
	wrong := false
	l.disk.set(func(op string, from, to int64) (int64, error) {
		if from <= offset && offset < to && (op == "write" || op == "evict") {
			wrong = op == "write"
		}
		if op == "read" && wrong {
			return offset, nil
		}
		return noFlip, nil
	})
	if l.finishes(int64(len(l.data))); wrong {
		t.Error("after done, an ordinary read gives a wrong bit")
	}
}
