package background

import "testing"

func TestOnlyABusyDiskAndFewProcessorsCallForMore(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		all            int
		load, diskRate float64
		want           int
	}{{4, 0.05, 0, 1}, {4, 0.15, 0, 0}, {4, 4, 0, 4}, {4, 1, 1e9, 4}, {4, 3, 1e9, 6}, {7, 6, 1e9, 8}, {16, 15, 1e9, 16}} {
		if got := processorsFor(c.all, c.load, c.diskRate); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
