package guard

import (
	"bufio"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestOnlyWhatADescendantHasOpenForWritingCountsAsItsOutput(t *testing.T) {
	t.Parallel()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	mine, err := os.Create(dir + "/in-mine")
	if err != nil {
		t.Fatal(err)
	}
	defer mine.Close()
	shell := exec.Command("sh", "-c", `sh -c 'exec 3>in-written 4<in-mine 5>outside; echo; read line'; true`)
	shell.Dir = dir
	input, _ := shell.StdinPipe()
	output, _ := shell.StdoutPipe()
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	defer shell.Wait()
	defer input.Close()
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	if got := slices.Sorted(maps.Keys(WrittenBelow(shell.Process.Pid, dir+"/in-"))); !slices.Equal(got, []string{dir + "/in-written"}) {
		t.Errorf("the descendants write %q", got)
	}
	if got := slices.Sorted(maps.Keys(Written(dir + "/in-"))); !slices.Equal(got, []string{dir + "/in-mine", dir + "/in-written"}) {
		t.Errorf("all processes write %q", got)
	}
}
