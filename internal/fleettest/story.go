package fleettest

import (
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
)

// A story has the latest lines of all processes, in the order of time. A failed test prints it, since the
// node that is left waiting seldom shows the cause, and the same schedule may not come again.
type story struct {
	mu    sync.Mutex
	lines []string
}

const storyLines = 300

// routine matches the lines that would crowd out the others.
var routine = regexp.MustCompile(`^\{"event":"(progress|saved)"|^time=\S+ level=INFO msg=progress`)

// of returns the writer for one machine's lines.
func (s *story) of(machine string) io.Writer { return teller{s, machine} }

type teller struct {
	*story
	machine string
}

func (t teller) Write(text []byte) (int, error) {
	if !routine.Match(text) {
		t.mu.Lock()
		defer t.mu.Unlock()
		line := fmt.Sprintf("%s %-8s %.300s", time.Now().Format("04:05.000"), t.machine, strings.TrimSpace(string(text)))
		t.lines = append(t.lines[max(len(t.lines)+1-storyLines, 0):], line)
	}
	return len(text), nil
}

func (s *story) tellIfFailed(t *testing.T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.Failed() {
		t.Logf("the whole fleet said, until %s:\n%s", time.Now().Format("04:05.000"), strings.Join(s.lines, "\n"))
	}
}
