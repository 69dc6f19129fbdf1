package cli

import (
	"context"
	"encoding/gob"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

// A Go program cannot fork once it is done, so 'get --detach' does all its work in a second process from the start.
// The two share a socket. The worker reads its settings from it, as they may hold secrets. It writes a byte when it is done,
// and stops if the socket ends before that.

// detachedVariable gives the worker the number of that socket. It is no setting, so it does not begin with METE_.
const detachedVariable = "_METE_DETACHED"

// A relayedStatus ends the program with the status of a worker, which has already said what went wrong.
type relayedStatus int

func (s relayedStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

// foreground returns the worker's end of the socket, or nil if this process is no worker.
var foreground = sync.OnceValue(func() *os.File {
	socket, err := strconv.Atoi(os.Getenv(detachedVariable))
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(socket), "foreground")
})

// receiveSettings gives the worker's flags the values that the foreground process has.
func receiveSettings(flags *pflag.FlagSet) error {
	var sent layer
	if err := gob.NewDecoder(foreground()).Decode(&sent); err != nil {
		return fmt.Errorf("--detach: receiving the settings: %w", err)
	}
	return sent.apply(flags)
}

// detach runs work in a process of its own, and returns when that calls release or ends.
func detach(ctx context.Context, flags layer, work func(ctx context.Context, release func()) error) error {
	if foreground() == nil {
		if err := awaitWorker(ctx, flags); err != nil {
			return fmt.Errorf("--detach: %w", err)
		}
		return nil
	}
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var released atomic.Bool
	go func() {
		if foreground().Read(make([]byte, 1)); !released.Load() {
			stop()
		}
	}()
	return work(ctx, func() {
		if released.Swap(true) {
			return
		}
		for standard := range 3 {
			unix.Dup2(int(null.Fd()), standard)
		}
		foreground().Write([]byte{0})
	})
}

// awaitWorker starts this command again as the worker, and waits until that is done or has ended.
func awaitWorker(ctx context.Context, flags layer) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	// The worker inherits its end under the same number. ExtraFiles would cover a descriptor that a flag may name, as /dev/fd/3.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	unix.CloseOnExec(ends[0])
	socket := os.NewFile(uintptr(ends[0]), "worker")
	defer socket.Close()
	worker := &exec.Cmd{Path: program, Args: os.Args, Env: append(os.Environ(), fmt.Sprint(detachedVariable, "=", ends[1])),
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, SysProcAttr: &unix.SysProcAttr{Setsid: true}}
	err = worker.Start()
	if unix.Close(ends[1]); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { worker.Process.Signal(unix.SIGTERM) })()
	gob.NewEncoder(socket).Encode(flags) // this fails only if the worker has ended
	if n, _ := socket.Read(make([]byte, 1)); n == 1 {
		return nil
	}
	if err = worker.Wait(); worker.ProcessState.ExitCode() > 0 {
		return relayedStatus(worker.ProcessState.ExitCode())
	}
	return err
}
