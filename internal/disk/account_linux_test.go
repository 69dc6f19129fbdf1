package disk

import (
	"os"
	"testing"
)

func TestAnAccountAddsUpTheEntriesOfOtherProcesses(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	as := func(process, entry int64) *Account {
		top, err := os.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { top.Close() })
		return &Account{top, process * processSpan, process*processSpan + entry*entrySpan}
	}
	self, shrinking, ending := as(5, 0), as(9, 1), as(9, 2)
	for a, inodes := range map[*Account]int64{self: 1, as(5, 1): 2, as(0, 0): 10, shrinking: 700, ending: 1000, as(processes-1, 0): 10000} {
		a.Enter(inodes)
	}
	if got := self.Others(); got == 0 {
		t.Skip("this disk keeps no locks on a folder")
	} else if got != 11710 {
		t.Errorf("the others need %d inodes", got)
	}
	shrinking.Enter(100)
	ending.Enter(0)
	if got := self.Others(); got != 10111 {
		t.Errorf("after two entries have shrunk, the others need %d inodes", got)
	}
}
