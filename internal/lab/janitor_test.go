package lab

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// impostor writes a shell script that stands in for mete, in all but making a fleet.
func impostor(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "impostor")
	script = fmt.Sprintf("#!/bin/sh\n[ $1 = fleet ] && exec %q \"$@\"\n%s\n", buildProgram(t), script)
	check(os.WriteFile(path, []byte(script), 0o755))
	return path
}

func TestImpostorsAreFoundOut(t *testing.T) {
	for script, want := range map[string]Promise{
		`echo '{"event":"saved","ranges":[[0,1]]}'; echo '{"event":"done"}'; exec sleep 60`: ExactCopy,
		`echo 'mete: out of luck' >&2; exit 1`:                                              StaysUp,
		`exit 0`:                                                                            StaysUp,
		`exec sleep 60`:                                                                     Finishes,
	} {
		sc := parse(`{"peers": 2, "vault": {"bytes": 10}}`)
		if want == Finishes {
			sc.Deadline = Duration(100 * time.Millisecond)
		}
		r := must(Run(t.Context(), sc, Options{Program: impostor(t, script)}))
		if r.Holds || !strings.HasPrefix(r.Misses[0], "2 broke the promise that "+string(want)) {
			t.Errorf("%s:\n%v", script, r)
		}
	}
}

// TestNothingOutlivesTheLab runs a lab in a child process, and kills it outright.
func TestNothingOutlivesTheLab(t *testing.T) {
	if program := os.Getenv("LAB_TEST_PROGRAM"); program != "" {
		sc := parse(`{"peers": 3, "vault": {"bytes": 10}, "timeline": [{"after_saved": 1, "do": "wait", "who": ["all"]}, {"do": "pause", "who": ["region1"]}]}`)
		Run(t.Context(), sc, Options{Program: program, Watch: func(s Status) { fmt.Println(len(s.Steps), "steps") }})
		return
	}

	// Each peer holds a FIFO open, so its reader learns when the last of them has gone.
	fifo, tmp := filepath.Join(t.TempDir(), "fifo"), t.TempDir()
	check(exec.Command("mkfifo", fifo).Run())
	program := impostor(t, fmt.Sprintf(`trap '' HUP; exec 3>%q; echo '{"event":"saved","ranges":[[0,1]]}'; exec sleep 600`, fifo))
	lab := exec.Command(os.Args[0], "-test.run=^TestNothingOutlivesTheLab$")
	lab.Env = append(os.Environ(), "LAB_TEST_PROGRAM="+program, "TMPDIR="+tmp)
	progress := bufio.NewScanner(must(lab.StdoutPipe()))
	check(lab.Start())
	peers := must(os.Open(fifo))
	defer peers.Close()
	for progress.Scan() && progress.Text() != "2 steps" {
	}
	if len(must(os.ReadDir(tmp))) != 1 {
		t.Error("the lab has no folder to leave behind")
	}
	lab.Process.Kill()
	lab.Wait()

	deadline := time.Now().Add(30 * time.Second)
	peers.SetReadDeadline(deadline)
	if _, err := io.ReadAll(peers); err != nil {
		t.Errorf("a peer lives on: %v", err)
	}
	for len(must(os.ReadDir(tmp))) > 0 { // the janitor is nobody's child now, so it cannot be waited for
		if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal("the lab's folder is still there")
		}
	}
}
