package flow

import "testing"

func TestSquattersDoNotNarrowTheOtherLinks(t *testing.T) {
	c := New(2000, true)
	c.Peak, c.wirePeak, c.downlink.wary = 200e3, 200e3, memory // their first words filled the downlink
	if usual, besieged := c.Window(Path{}, 1, 12), c.Window(Path{}, 1, 44); besieged != usual {
		t.Errorf("32 more links narrowed a window from %d bytes to %d", usual, besieged)
	}
}
