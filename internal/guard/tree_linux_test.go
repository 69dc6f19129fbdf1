package guard

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
)

func TestAGuardSparesAProcessThatHasTakenADescendantsID(t *testing.T) {
	t.Parallel()
	// The first cat is an orphan, and so no descendant of this process. Both end with the input.
	shell := exec.Command("sh", "-c", `exec 3<&0; (cat <&3 & echo $!); cat <&3 & echo $!; wait`)
	input, _ := shell.StdinPipe()
	output, _ := shell.StdoutPipe()
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	defer shell.Wait()
	defer input.Close()
	var stranger, step int
	if _, err := fmt.Fscan(bufio.NewReader(output), &stranger, &step); err != nil {
		t.Fatal(err)
	}
	var got []int
	self, _ := os.FindProcess(os.Getpid())
	for _, p := range OpenDescendants(self, map[int][]int{os.Getpid(): {shell.Process.Pid}, shell.Process.Pid: {stranger, step}}) {
		got = append(got, p.Pid)
	}
	if want := []int{shell.Process.Pid, step}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
