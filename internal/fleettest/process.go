package fleettest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"mete/internal/cli"
	"mete/internal/event"
)

// A Process is one run of mete's command line.
type Process struct {
	fleet   *Fleet
	machine string
	output  lockedBuffer
	signals sync.Map // of os.Signal, by the chan<- os.Signal that listens for it
	stop    context.CancelFunc
	exited  chan struct{}
	status  int // set before exited is closed
}

// offbeat delays the start of each process, so that its timers never fire at the same instant as the test's. The steps that
// a test takes between two waits then meet the same state in every run. To act in the midst of something, use an Interceptor.
const offbeat = time.Nanosecond

func (f *Fleet) start(machine string, args []string) *Process {
	ctx, stop := context.WithCancel(f.Context())
	p := &Process{fleet: f, machine: machine, stop: stop, exited: make(chan struct{})}
	story := f.story.of(machine)
	output := io.MultiWriter(&p.output, story)
	system := cli.System{Stdout: output, Stderr: output, Transport: f.Net.Machine(machine), Notify: p.notify}
	go func() {
		defer close(p.exited)
		defer stop()
		time.Sleep(offbeat)
		fmt.Fprintln(story, "runs mete", args[:min(len(args), 1)])
		p.status = system.Run(ctx, cli.Root(), args)
		fmt.Fprintln(story, "exits with", p.status)
	}()
	f.Cleanup(func() { <-p.exited })
	return p
}

func (p *Process) notify(c chan<- os.Signal, sig os.Signal) (stop func()) {
	p.signals.Store(c, sig)
	return func() { p.signals.Delete(c) }
}

// Signal delivers a signal that the command listens for, such as an agent's SIGUSR1.
func (p *Process) Signal(sig os.Signal) {
	p.fleet.Helper()
	heard := false
	for c, wanted := range p.signals.Range {
		if wanted != sig {
			continue
		}
		heard = true
		select {
		case c.(chan<- os.Signal) <- sig:
		default:
		}
	}
	if !heard {
		p.fatalf("does not listen for %v", sig)
	}
}

// Stop acts as SIGTERM does, and waits for the exit.
func (p *Process) Stop() {
	p.fleet.Helper()
	if p.stop(); !Until(p.Exited) {
		p.fatalf("does not stop")
	}
}

// Exited reports whether the command has returned.
func (p *Process) Exited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Output returns the events and log lines so far, interleaved.
func (p *Process) Output() string { return p.output.String() }

// Events returns the events of one kind so far.
func (p *Process) Events(kind event.Kind) (events []event.Event) {
	for line := range strings.Lines(p.Output()) {
		var e event.Event
		if json.Unmarshal([]byte(line), &e) == nil && e.Event == kind {
			events = append(events, e)
		}
	}
	return events
}

// Count returns how often a regular expression matches the output so far.
func (p *Process) Count(pattern string) int {
	return len(regexp.MustCompile(pattern).FindAllStringIndex(p.Output(), -1))
}

// Await waits for the output to match a regular expression.
func (p *Process) Await(pattern string) {
	p.fleet.Helper()
	p.AwaitCount(pattern, 1)
}

// AwaitCount waits for so many matches.
func (p *Process) AwaitCount(pattern string, count int) {
	p.fleet.Helper()
	if Until(func() bool { return p.Exited() || p.Count(pattern) >= count }); p.Count(pattern) < count {
		p.fatalf("has not said %q %d times", pattern, count)
	}
}

// AwaitExit waits for the command to return, and checks its exit status.
func (p *Process) AwaitExit(status int) {
	p.fleet.Helper()
	if !Until(p.Exited) {
		p.fatalf("does not exit")
	} else if p.status != status {
		p.fatalf("exited with %d, want %d", p.status, status)
	}
}

// fatalf fails the test, and shows the output.
func (p *Process) fatalf(format string, args ...any) {
	p.fleet.Helper()
	p.fleet.Fatalf(p.machine+" "+format+":\n%s", append(args, p.Output())...)
}

type lockedBuffer struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *lockedBuffer) Write(text []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(text)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}
