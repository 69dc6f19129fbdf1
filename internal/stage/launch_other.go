//go:build !linux

package stage

import "os/exec"

// Tie does nothing, as only Linux can end a command when its parent dies.
func Tie(*exec.Cmd) (untie func()) { return func() {} }

// Guard does nothing either.
func Guard(cmd *exec.Cmd) (untie func()) { return Tie(cmd) }
