package stage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// PeerCommand is the subcommand of mete that calls Serve.
const PeerCommand = "stage-peer"

// Launcher turns the operator's command, which may have a shell's quotes, into a Config.Launcher.
func Launcher(command string) string { return "exec " + command + ` "$@"` }

const (
	// Once its input is closed, a launcher has exitGrace to end, and stopGrace more if its peer has work to save.
	// It is then sent SIGTERM, and SIGKILL a second later.
	exitGrace = time.Second
	stopGrace = 3 * time.Second
	// sshFailed is the status by which ssh says that it did not get as far as the command.
	sshFailed = 255
)

// A launch is one run of the launcher. Its input closes when its context ends, or this process dies, and the peer then stops.
type launch struct {
	reportReader
	input   io.Writer
	output  *os.File
	stop    context.CancelFunc
	exited  chan struct{}
	stderr  tail
	working atomic.Bool      // its peer has been given a round, and so needs time to stop
	state   *os.ProcessState // once it has exited
}

// startLaunch runs a command on a host. The command's words must be plain, since only some launchers pass them through a shell.
func startLaunch(ctx context.Context, launcher, host string, command ...string) (*launch, error) {
	cmd := exec.Command("/bin/sh", slices.Concat([]string{"-c", launcher, "launcher", host}, command)...)
	cmd.Env = environmentWithout("SSH_CONNECTION=")                                  // a peer must see only its own; see ownAddress
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setsid: true}, time.Second // away from the terminal and its Ctrl-C
	output, theirs, err := os.Pipe()                                                 // StdoutPipe would be closed by Wait, with reports unread
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	input, err := cmd.StdinPipe()
	if err != nil {
		output.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	l := &launch{reportReader: newReportReader(output), input: input, output: output, stop: stop, exited: make(chan struct{})}
	cmd.Stdout, cmd.Stderr = theirs, &l.stderr
	started := make(chan error)
	go func() {
		defer Tie(cmd)() // the end of its input would not do: ssh and srun do not read that while they wait for a frozen host
		err := cmd.Start()
		if started <- err; err == nil {
			cmd.Wait()
			l.state = cmd.ProcessState
			close(l.exited)
		}
		stop()
	}()
	if err := <-started; err != nil {
		output.Close()
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		input.Close()
		var grace time.Duration
		if l.working.Load() {
			grace = stopGrace
		}
		l.signalAfter(grace+exitGrace, -cmd.Process.Pid, syscall.SIGTERM)
		l.signalAfter(time.Second, -cmd.Process.Pid, syscall.SIGKILL)
		output.SetReadDeadline(time.Now().Add(stopGrace)) // in case a child of the launcher holds the pipe
	})
	return l, nil
}

func (l *launch) signalAfter(wait time.Duration, pid int, signal syscall.Signal) {
	select {
	case <-l.exited:
	case <-time.After(wait):
		syscall.Kill(pid, signal)
	}
}

// close ends the launch. It returns cause, or the launcher's last words if cause is only that its pipes have closed.
func (l *launch) close(cause error) error {
	l.stop()
	l.output.Close()
	<-l.exited
	if cause != nil && cause != io.EOF && !errors.Is(cause, syscall.EPIPE) && !errors.Is(cause, os.ErrClosed) && !errors.Is(cause, os.ErrDeadlineExceeded) {
		return cause
	} else if said := l.stderr.String(); said != "" {
		return fmt.Errorf("%s (%v)", said, l.state)
	}
	return fmt.Errorf("its launcher ended (%v)", l.state)
}

// errForeign refuses a host that can be sent no program.
var errForeign = errors.New("install the same version of mete there")

// connect starts a peer of this build on a host: the one that is installed there, or else a copy of this program.
func connect(ctx context.Context, launcher, host, build string) (*launch, error) {
	l, err := startLaunch(ctx, launcher, host, "mete", PeerCommand)
	if err != nil {
		return nil, err
	}
	hello, err := l.next()
	if err == nil && hello.Build == build {
		return l, nil
	}
	if err = l.close(err); ctx.Err() != nil || hello.Build == "" && l.state.ExitCode() == sshFailed {
		return nil, err
	}
	if l, err = startLaunch(ctx, launcher, host, "/bin/sh"); err != nil { // a Slurm job may have no PATH
		return nil, err
	}
	if err := l.sendProgram(); err != nil {
		return nil, l.close(err)
	}
	return l, nil
}

// sendProgram has a shell receive this program and run it, and waits for the peer's first report.
func (l *launch) sendProgram() error {
	if _, err := io.WriteString(l.input, receiver); err != nil {
		return err
	}
	if answer, err := l.next(); err != nil {
		return err
	} else if !runsOn(answer.Platform) {
		return fmt.Errorf("it is %.40q, and this program is for %s/%s; %w", answer.Platform, runtime.GOOS, runtime.GOARCH, errForeign)
	}
	program, err := packedSelf() // only now, since a host that has failed need not wait for this
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(l.input, len(program)); err != nil {
		return err
	}
	if _, err := l.input.Write(program); err != nil {
		return err
	}
	hello, err := l.next()
	if err == nil && hello.Build == "" {
		return fmt.Errorf("this program cannot start there: %v; %w", l.close(nil), errForeign)
	}
	return err
}

// A tail keeps the end of what is written to it, or else the start of a crash's report.
type tail struct {
	mu   sync.Mutex
	text []byte
}

var crash = regexp.MustCompile(`(?m)^(panic|fatal error|SIG[A-Z]+): `)

func (t *tail) Write(text []byte) (int, error) {
	const kept = 600
	t.mu.Lock()
	defer t.mu.Unlock()
	t.text = append(t.text, text...)
	from := max(len(t.text)-kept, 0)
	if at := crash.FindIndex(t.text); at != nil {
		from = at[0]
	}
	t.text = t.text[from:min(from+kept, len(t.text))]
	return len(text), nil
}

// String returns the text on one line.
func (t *tail) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return strings.Join(strings.Fields(string(t.text)), " ")
}
