package stage

import "syscall"

// launcherAttributes keeps a launcher away from the terminal and its Ctrl-C, and ends it if this process is killed.
// The end of its input would not: ssh and srun do not read that while they wait for a frozen host.
func launcherAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}
