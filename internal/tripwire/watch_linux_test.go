package tripwire

import (
	"path/filepath"
	"testing"
)

func TestWiresKeepToTheProcessAllowanceOfInstances(t *testing.T) {
	defer func(was func() int64) { mostWatchers = was }(mostWatchers)
	mostWatchers = func() int64 { return 1 }
	path := writeFile(t, filepath.Join(t.TempDir(), "a"))
	first, second := New(1), New(1)
	defer first.Close()
	defer second.Close()
	if !first.Lay(0, path, true) {
		t.Skip("this disk cannot be watched")
	} else if second.Lay(0, path, true) {
		t.Error("a second instance was opened")
	}
	if first.Close(); !second.Lay(0, path, true) {
		t.Error("the first instance was not given back")
	}
}
