package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// An actor takes one honest peer through its role.
type actor struct {
	*Watcher
	Role
	dice    *rand.Rand
	unmount func() // nil unless it has a disk that can be filled
}

func (a *actor) act(ctx context.Context) error {
	if slices.ContainsFunc(a.Mishaps, func(m Mishap) bool { return m.Kind == "full-disk" }) {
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
		sleep(ctx, m.After)
		if ctx.Err() != nil {
			break
		}
		if m.Kind == "full-disk" && a.unmount == nil {
			m.Kind = "kill"
		}
		a.note(Entry{Kind: Fault, Text: m.Kind})
		err := a.suffer(m.Kind, func() { sleep(ctx, m.For) })
		if err == nil && !a.Dead && (a.process == nil || closed(a.exited)) {
			err = a.Launch()
		}
		if err != nil {
			return err
		}
	}
	return nil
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
		select {
		case <-a.done:
		case <-a.exited:
		case <-time.After(grace):
		}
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
	case "empty-disk":
		a.note(Entry{Kind: Damaged})
		err = empty(a.Folder)
	case "rotten-disk":
		a.note(Entry{Kind: Damaged})
		err = rot(a.Folder, a.dice)
	}
	pass()
	return err
}

func (a *actor) leave() {
	a.Stop(syscall.SIGTERM)
	if a.unmount != nil {
		a.unmount()
	}
}
