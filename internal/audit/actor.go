package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// An actor takes one honest peer through its role.
type actor struct {
	*Watcher
	Role
	dice    *rand.Rand
	unmount func()        // nil unless it has a disk that can be filled
	spare   *atomic.Int32 // how many more of a fleet with seats may die
}

func (a *actor) act(ctx context.Context) error {
	if a.device == nil && slices.ContainsFunc(a.Mishaps, func(m Mishap) bool { return m.Kind == "full-disk" }) {
		if unmount, err := mountSmall(a.Folder); err == nil {
			a.unmount = unmount
		}
	}
	if len(a.Mishaps) == 0 || a.Mishaps[0].Kind != "late" && a.Mishaps[0].Kind != "never-start" {
		if err := a.Launch(); err != nil {
			return err
		}
	}
	for _, m := range a.Mishaps {
		if err := a.undergo(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// undergo waits for a mishap's time, stages it, and starts the peer again unless it is to stay dead.
func (a *actor) undergo(ctx context.Context, m Mishap) error {
	if m.Saving {
		a.awaitSaving(ctx)
	}
	if sleep(ctx, m.After); ctx.Err() != nil {
		return nil
	}
	if m.Kind == "full-disk" && a.unmount == nil || slices.Contains(deviceMishaps, m.Kind) && a.device == nil {
		m.Kind = "kill"
	}
	if m.Kind == dieIfSeated {
		if a.Dead = a.member.Load() && a.spare.Add(-1) >= 0; !a.Dead {
			return nil
		}
	}
	a.note(Entry{Kind: Fault, Text: m.Kind})
	err := a.suffer(m.Kind, func() { sleep(ctx, m.For) })
	if err == nil && !a.Dead && (a.process == nil || closed(a.exited)) {
		err = a.Launch()
	}
	return err
}

// suffer stages one mishap, and may leave the peer down.
func (a *actor) suffer(kind string, pass func()) (err error) {
	switch kind {
	case "pause", "long-pause":
		a.process.Signal(syscall.SIGSTOP)
		pass()
		a.process.Signal(syscall.SIGCONT)
		return nil
	case "kill-when-done":
		waiting, cancel := context.WithTimeout(context.Background(), grace)
		defer cancel()
		a.awaitDone(waiting)
	case powerCut:
		if err := a.cutPower(); err != nil || a.Dead || a.dice.IntN(2) == 0 {
			return err
		}
		return a.LaunchAlone()
	case "stop":
		a.Stop(syscall.SIGTERM)
	case "full-disk":
		a.note(Entry{Kind: DiskFull})
		defer fill(a.Folder)()
		pass()
	}
	a.Stop(syscall.SIGKILL)
	switch kind {
	case "raise-ceiling":
		a.MaxReads = 0
	case "full-disk":
		return nil
	case "kill-and-ask":
		return a.LaunchAlone()
	case "kill-twice": // the second time while it recovers
		err = a.Launch()
		time.Sleep(time.Duration(a.dice.IntN(300)) * time.Millisecond)
		a.Stop(syscall.SIGKILL)
	case "old-disk":
		a.note(Entry{Kind: Copied})
		err = errors.Join(copyFolder(a.Folder, a.Folder+".old"), a.Launch())
		pass()
		a.Stop(syscall.SIGKILL)
		a.note(Entry{Kind: RolledBack})
		return errors.Join(err, copyFolder(a.Folder+".old", a.Folder))
	default:
		err = a.damage(kind, a.dice)
	}
	pass()
	return err
}

// damage does to a stopped peer's disk what a kind of mishap asks, if anything.
func (w *Watcher) damage(kind string, dice *rand.Rand) error {
	harm := map[string]func() error{
		"empty-disk":  func() error { return empty(w.Folder) },
		"rotten-disk": func() error { return rot(w.Folder, dice) },
		rotBeneath:    func() error { return w.rotBeneath(dice) },
	}[kind]
	if harm == nil {
		return nil
	}
	w.note(Entry{Kind: Damaged})
	return harm()
}

func (w *Watcher) rotBeneath(dice *rand.Rand) error {
	flipped, err := w.device.rot(w.Data, dice)
	if flipped {
		w.note(Entry{Kind: Fault, Text: rotInData})
	}
	return err
}

func (a *actor) leave() {
	a.Stop(syscall.SIGTERM)
	if a.unmount != nil {
		a.unmount()
	}
}
