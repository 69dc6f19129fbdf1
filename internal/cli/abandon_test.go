package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/mesh"
)

// A stalledLog never takes a line.
type stalledLog struct{ stalled func() }

func (l stalledLog) Write([]byte) (int, error) {
	l.stalled()
	select {}
}

func TestAStalledLogHoldsUpNoExit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		args   []string
		signal bool
		status int
	}{
		"get at its timeout":     {[]string{"get", "--timeout=1s"}, false, exitTimeout},
		"get after a signal":     {[]string{"get"}, true, exitFailed},
		"agent after a signal":   {[]string{"agent"}, true, exitFailed},
		"an error and a timeout": {[]string{"get", "--timeout=1s", "--linger=-1s"}, false, exitUsage},
		"an error and a signal":  {[]string{"get", "--linger=-1s"}, true, exitUsage},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, signal := context.WithCancel(t.Context())
			defer signal()
			log := stalledLog{func() {
				if c.signal {
					signal()
				}
			}}
			system := System{Stdout: log, Stderr: log, Transport: mesh.Offline{},
				Notify: func(chan<- os.Signal, os.Signal) func() { return func() {} }}
			exited := make(chan int, 1)
			args := append(c.args, "http://vault.invalid/data", "--nice=0", "--out", filepath.Join(t.TempDir(), "out"))
			go func() { exited <- system.Run(ctx, Root(), args) }()
			select {
			case status := <-exited:
				if status != c.status {
					t.Errorf("exited with %d, want %d", status, c.status)
				}
			case <-time.After(3 * signalLimit):
				t.Error("it never exits")
			}
		})
	}
}

// Neither has a disk to wait for, so neither may take as long as a stuck peer.
func TestStageAndVaultLeaveAStalledLogSoon(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{
		{"stage", "http://vault.invalid/data", "--out=out", "--hosts=n1", "--launcher=false"},
		{"vault", "--generate=1", "--listen=127.0.0.1:0"},
	} {
		t.Run(args[0], func(t *testing.T) {
			t.Parallel()
			ctx, signal := context.WithCancel(t.Context())
			defer signal()
			log, exited := stalledLog{signal}, make(chan int, 1)
			go func() { exited <- System{Stdout: log, Stderr: log}.Run(ctx, Root(), args) }()
			<-ctx.Done()
			select {
			case <-exited:
			case <-time.After(signalLimit):
				t.Error("it has not exited")
			}
		})
	}
}
