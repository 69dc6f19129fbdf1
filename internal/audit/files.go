package audit

import (
	"net"
	"os"
	"syscall"
	"time"
)

// A thrifty listener leaves callers in the kernel's queue while this process is short of descriptors.
// 800 peers can open more connections than it may hold, and the recorder must always be able to open a file.
type thrifty struct{ net.Listener }

func listen(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	return thrifty{l}, err
}

func (l thrifty) Accept() (net.Conn, error) {
	for shortOfFiles() {
		time.Sleep(50 * time.Millisecond)
	}
	return l.Listener.Accept()
}

// shortOfFiles reports whether all but the last twentieth are in use. A new descriptor is always the lowest that is free.
func shortOfFiles() bool {
	var limit syscall.Rlimit
	probe, err := os.Open(os.DevNull)
	if err != nil {
		return true
	}
	defer probe.Close()
	return syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && uint64(probe.Fd()) >= limit.Cur-limit.Cur/20
}
