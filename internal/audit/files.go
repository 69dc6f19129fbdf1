package audit

import (
	"log"
	"net"
	"os"
	"sync"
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

var saySo = sync.OnceFunc(func() { log.Print("short of descriptors: callers must wait, which peers will take for a stall") })

func (l thrifty) Accept() (net.Conn, error) {
	for shortOfFiles() {
		saySo()
		time.Sleep(50 * time.Millisecond)
	}
	return l.Listener.Accept()
}

func shortOfFiles() bool {
	var limit syscall.Rlimit
	return syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && openFiles() >= limit.Cur-limit.Cur/20
}

// openFiles is 0 before Linux 6.2, which has no cheap way to count them.
func openFiles() uint64 {
	info, err := os.Stat("/proc/self/fd")
	if err != nil {
		return 0
	}
	return uint64(info.Size())
}
