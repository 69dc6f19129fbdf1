package stage

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"mete/internal/state"
)

// While Config.Command runs, each host holds its copy: it shares a lock that any run must have to itself to replace the copy.
// The peer takes that lock while it still has the output, and then frees the output. So another job can stage the same version, but no other.
//
//	coordinator  a Round with Hold, once every host is done
//	peer         Hold: taken
//	coordinator  runs the command, and then closes the input
//	peer         Hold: kept

// A hold is how far a host has come in that.
type hold string

const (
	taken hold = "taken"
	kept  hold = "kept" // until the coordinator closed the input
)

// runHeld runs the command, if every host is done and takes its hold.
func (c *coordinator) runHeld(ctx context.Context) error {
	unfit := func() bool {
		return ctx.Err() != nil || c.split() != "" || slices.ContainsFunc(c.hosts, func(h *host) bool { return h.phase != done })
	}
	if unfit() {
		return nil
	}
	for _, h := range c.hosts {
		replace(h.rounds, jsonLine(Round{Number: c.round, Hold: true}))
	}
	for tick := time.Tick(time.Second); !unfit() && slices.ContainsFunc(c.hosts, func(h *host) bool { return h.hold == "" }); {
		select {
		case <-tick:
			c.warnOfSilence()
		case u := <-c.updates:
			c.apply(u, u.lost == nil)
		case <-ctx.Done():
			c.failUnheld("it does not answer", taken)
		}
	}
	if unfit() || !c.keepHosts() {
		return nil
	}
	c.Done()
	c.ran = true
	ended := make(chan error)
	go func() { ended <- c.Command() }()
	for {
		select {
		case u := <-c.updates:
			c.applyHeld(u)
		case err := <-ended:
			return err
		}
	}
}

// relaunchHolders reports whether a host was lost before it held its copy, and can come back. The rest are then launched again too, since holders serve nobody.
func (c *coordinator) relaunchHolders() bool {
	if n := c.census(); n.in[down] == 0 || n.in[down]+n.in[done] < len(c.hosts) {
		return false
	}
	for _, h := range c.hosts {
		if h.phase == done {
			h.phase, h.end = down, End{Failed, errRecalled.Error()}
			replace(h.rounds, nil)
		}
	}
	return true
}

// applyHeld is apply, but a host that loses its peer is not launched again.
func (c *coordinator) applyHeld(u update) {
	u.final = true
	c.apply(u, true)
}

// failUnheld fails the hosts that are done, but have not come so far.
func (c *coordinator) failUnheld(reason string, wanted hold) {
	for _, h := range c.hosts {
		if h.phase == done && h.hold != wanted {
			c.fail(h, End{Failed, reason})
		}
	}
}

// hold takes the lock, stops the round and frees its port, and keeps the lock until the input ends. No signal
// that can be caught ends that, since Slurm sends those that are meant for the command to every step.
func (p *Peer) hold(out string, endRound func()) {
	p.holding.Store(true)
	signal.Notify(make(chan os.Signal, 1))
	lock, err := shareReaders(out)
	if endRound(); err != nil {
		p.send(report{End: &End{Failed, err.Error()}})
		return
	}
	defer lock.Close()
	p.send(report{Hold: taken})
	debug.FreeOSMemory()
	<-p.inputEnded
	p.send(report{Hold: kept})
}

func shareReaders(out string) (*os.File, error) {
	folder, err := state.FolderOf(nil, out)
	if err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(folder.Path(state.Readers), os.O_RDONLY|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_SH); err != nil {
		lock.Close()
		return nil, &os.PathError{Op: "flock", Path: lock.Name(), Err: err}
	}
	return lock, nil
}
