//go:build !linux

package stage

import "syscall"

// launcherAttributes keeps a launcher away from the terminal and its Ctrl-C.
func launcherAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
