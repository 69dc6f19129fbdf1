package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"strings"

	"mete/internal/disk"
	"mete/internal/state"
)

// On a shared disk a machine can stall between its last look at its claim and a rename, until another has taken over.
// Only the file server can refuse that rename. So whatever enters or leaves the output there passes through a gate, which
// is a folder whose name is never used again. The next holder of the lock begins by emptying and removing every gate.

// gated names what lies in a gate while that is open.
var gated = []state.Name{state.Stage, state.Replaced}

// throughGate calls move with a home in which it finds the stage and the replaced.
func (h home) throughGate(move func(gate home) error) error {
	if !h.claimed {
		return move(h)
	}
	gate := h
	gate.dir = h.path(state.GatePrefix + state.Name(rand.Text()))
	if err := h.fs.Mkdir(gate.dir); err != nil {
		return err
	}
	// If the claim still holds now, whoever ends it will find the gate.
	err := cmp.Or(disk.Fatal(h.fs.SyncDir(h.dir)), h.folder().CheckLock())
	if err == nil {
		err = h.passTo(gate)
	}
	if err == nil {
		err = move(gate)
	}
	if unclosed := h.closeGate(gate); unclosed != nil {
		return disk.Fatal(cmp.Or(err, unclosed))
	}
	return err
}

// passTo durably moves what is gated to another folder, unless that has the name already.
func (h home) passTo(other home) error {
	for _, name := range gated {
		restore := h.fs.Unprotect(h.path(name))
		err := h.fs.Move(h.path(name), other.path(name))
		if restore(); err != nil && !disk.Missing(err) && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return disk.Fatal(errors.Join(h.fs.SyncDir(other.dir), h.fs.SyncDir(h.dir)))
}

func (h home) closeGate(gate home) (err error) {
	for range 2 { // a stalled machine's rename may arrive in between
		if err := cmp.Or(h.folder().SyncNames(), gate.passTo(h)); err != nil {
			return err
		}
		if err = h.fs.Remove(gate.dir); err == nil {
			return disk.Fatal(h.fs.SyncDir(h.dir))
		}
	}
	if left, _ := h.fs.ReadDir(gate.dir); len(left) > 0 { // as when a backup has brought it back
		return h.setAside(gate.dir, left)
	}
	return err
}

// gates returns those that are open.
func (h home) gates() (gates []home, err error) {
	names, err := h.fs.ReadDir(h.dir)
	if disk.Missing(err) {
		return nil, nil
	}
	for _, name := range names {
		if gate := h; strings.HasPrefix(name, state.GatePrefix) {
			gate.dir = h.path(state.Name(name))
			gates = append(gates, gate)
		}
	}
	return gates, err
}

// CloseGates is for the holder of the lock, before it looks at the stage or the output.
func CloseGates(out string, p Policy) error {
	h, err := newHome(disk.OS, out)
	if h.policy = p; err != nil {
		return err
	}
	return disk.Explain(h.closeGates())
}

func (h home) closeGates() error {
	gates, err := h.gates()
	for i := 0; i < len(gates) && err == nil; i++ {
		err = h.closeGate(gates[i])
	}
	return err
}

// findStage returns where the stage is, for a caller that may not close the gates.
func (h home) findStage() (string, error) {
	gates, err := h.gates()
	for _, gate := range gates {
		if _, staged, err := disk.Stat(h.fs, gate.path(state.Stage)); staged || err != nil {
			return gate.path(state.Stage), err
		}
	}
	return h.path(state.Stage), err
}
