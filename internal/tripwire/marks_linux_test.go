package tripwire

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func writeFile(t *testing.T, path string) string {
	if err := os.WriteFile(path, []byte(fmt.Sprintf("%20000d", 1)), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMarksKeepToTheirAllowanceAndAreGivenBack(t *testing.T) {
	defer func(was func() int64) { mostMarks = was }(mostMarks)
	mostMarks = func() int64 { return 4 }
	var m Marks
	defer m.Keep(func(Mark) bool { return false })
	dir := t.TempDir()
	path := func(n int) string { return filepath.Join(dir, fmt.Sprint(n)) }
	var marks []Mark
	for n, large := range []bool{false, false, false, false, true, true} {
		if marks = append(marks, m.Of(writeFile(t, path(n)), large)); marks[0] == 0 {
			t.Skip("this disk has no marks")
		} else if want := n != 3 && n != 5; (marks[n] != 0) != want {
			t.Errorf("file %d has the mark %d", n, marks[n])
		}
	}
	if m.Of(path(0), false) != marks[0] || !m.Stands(path(1), marks[1]) {
		t.Error("with the allowance spent, a file has lost its mark")
	}
	m.Keep(func(mark Mark) bool { return mark == marks[0] })
	if !m.Stands(path(0), marks[0]) || m.Stands(path(1), marks[1]) || m.Of(path(3), false) == 0 {
		t.Error("the wrong marks were given back")
	}
}

// This test is not parallel, since for a moment the process can open nothing.
func TestARefusedInstanceIsAskedForAgain(t *testing.T) {
	var was unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &was); err != nil {
		t.Fatal(err)
	} else if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: was.Max}); err != nil {
		t.Fatal(err)
	}
	var instance lastingInstance
	_, refusal := instance.get()
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &was); err != nil || refusal == nil {
		t.Fatalf("the kernel refused nothing, or the limit stays: %v", err)
	}
	fd, err := instance.get()
	if err != nil {
		t.Fatalf("the refusal outlasted its cause: %v", err)
	}
	defer unix.Close(fd)
	if again, err := instance.get(); again != fd || err != nil {
		t.Errorf("the instance was %d, and is now %d (%v)", fd, again, err)
	}
}

func TestOnlyACloneThatNobodyHasWrittenToHasTheSameBlocks(t *testing.T) {
	dir := t.TempDir()
	original, other := writeFile(t, filepath.Join(dir, "a")), writeFile(t, filepath.Join(dir, "b"))
	if SameBlocks(original, other) || SameBlocks(original, other+"x") {
		t.Error("a copy, or a missing file, has the same blocks")
	}
	from, _ := os.Open(original)
	defer from.Close()
	to, _ := os.OpenFile(other, os.O_RDWR|os.O_TRUNC, 0)
	defer to.Close()
	if unix.IoctlFileClone(int(to.Fd()), int(from.Fd())) != nil {
		t.Skip("this disk has no clones")
	} else if !SameBlocks(original, other) {
		t.Error("a clone has other blocks")
	} else if to.WriteAt([]byte("x"), 9000); SameBlocks(original, other) {
		t.Error("a clone has the same blocks after a write that is still in the page cache")
	}
}
