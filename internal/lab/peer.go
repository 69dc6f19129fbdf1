package lab

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mete/internal/lab/relay"
)

// A peer is one member of the fleet under test. The run's goroutine owns it,
// and lends it to one worker at a time.
type peer struct {
	role
	host    *relay.Host
	witness *witness
	janitor *janitor
	argv    []string
	dir     string // its disk
	tapped  bool

	// requests is read-locked by each vault request under way.
	requests sync.RWMutex

	process   *process // nil while the peer is down
	paused    bool
	starts    int
	disturbed bool // absent, or named by a step
	snapshot  *snapshot
	cpu       time.Duration
	memoryMiB float64
	diskBytes int64 // the most that was seen
}

type process struct {
	cmd    *exec.Cmd
	killed atomic.Bool
	ended  chan struct{} // closed once it is reaped and its last event is heard
}

func (p *peer) logPath() string { return p.dir + ".log" }

// start starts the peer, or restarts it.
func (p *peer) start() error {
	p.kill()
	if err := os.MkdirAll(p.dir, 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.argv[0], p.argv[1:]...)
	if p.tapped {
		cmd.Args = append(cmd.Args, "--wiretap", p.tapPath(p.starts))
	}
	cmd.Env, cmd.Stderr = append(slices.DeleteFunc(os.Environ(), isSetting), "GOMAXPROCS=2"), log
	p.janitor.adopt(cmd)
	events, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	p.requests.Lock() // what the last process asked for must not be held against this one
	p.witness.started()
	p.requests.Unlock()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.starts++
	p.process = &process{cmd: cmd, ended: make(chan struct{})}
	go p.follow(p.process, events)
	return nil
}

// isSetting picks out the user's own settings, which are meant for a real fleet.
func isSetting(variable string) bool { return strings.HasPrefix(variable, "METE_") }

func (p *peer) follow(proc *process, events io.Reader) {
	defer close(proc.ended)
	for lines := bufio.NewReader(events); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			break // a kill may tear the last line
		}
		p.witness.heard(line)
	}
	proc.cmd.Wait()
	if status := proc.cmd.ProcessState.ExitCode(); status >= 0 || !proc.killed.Load() {
		p.witness.exited(status, p.lastWords())
	}
}

// lastWords finds why a peer ended: a panic's first line, or else the log's last.
func (p *peer) lastWords() string {
	log, _ := os.ReadFile(p.logPath())
	if crash := crashLine.Find(log); crash != nil {
		return string(crash)
	}
	log = bytes.TrimSpace(log)
	if failure := failureLine.FindAll(log, -1); failure != nil {
		return string(failure[len(failure)-1])
	}
	return string(log[bytes.LastIndexByte(log, '\n')+1:])
}

var (
	crashLine   = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)
	failureLine = regexp.MustCompile(`(?m)^mete: .*`)
	peakMemory  = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)
)

func (p *peer) running() bool {
	if p.process == nil {
		return false
	}
	select {
	case <-p.process.ended:
		return false
	default:
		return true
	}
}

func (p *peer) signal(s syscall.Signal) {
	if p.process != nil {
		p.process.cmd.Process.Signal(s)
	}
}

func (p *peer) pause() {
	p.signal(syscall.SIGSTOP)
	p.paused = p.process != nil
}

func (p *peer) resume() {
	p.signal(syscall.SIGCONT)
	p.paused = false
}

func (p *peer) kill() {
	proc := p.process
	if proc == nil {
		return
	}
	// Only Linux has this file. The exit status has a peak too, but there it includes the lab's own.
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", proc.cmd.Process.Pid))
	if match := peakMemory.FindSubmatch(status); match != nil && p.running() {
		kib, _ := strconv.ParseFloat(string(match[1]), 64)
		p.memoryMiB = max(p.memoryMiB, kib/1024)
	}
	proc.killed.Store(true)
	p.signal(syscall.SIGKILL)
	<-proc.ended
	p.cpu += proc.cmd.ProcessState.UserTime() + proc.cmd.ProcessState.SystemTime()
	p.process, p.paused = nil, false
}

// awaited reports whether the run must go on for this peer's sake.
func (p *peer) awaited() bool {
	return !p.group.lies() && p.running() && !p.paused && p.witness.testify().doneAt.IsZero()
}
