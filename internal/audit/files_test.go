package audit

import (
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// It lowers the limit of the whole process, so it must not run in parallel.
func TestCallersWaitWhileDescriptorsAreShort(t *testing.T) {
	if openFiles() == 0 {
		t.Skip("this system does not count them")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := listen("127.0.0.1:0")
	must(err)
	defer l.Close()
	caller, err := net.Dial("tcp", l.Addr().String())
	must(err)
	defer caller.Close()

	var limit syscall.Rlimit
	must(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)
	must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 200, Max: limit.Max}))
	var last *os.File
	for openFiles() < 190 { // ten are left
		last, err = os.Open(os.DevNull)
		must(err)
		defer last.Close()
	}

	accepted := make(chan error, 1)
	go func() {
		c, err := l.Accept()
		if err == nil {
			c.Close()
		}
		accepted <- err
	}()
	select {
	case <-accepted:
		t.Fatal("a caller was given one of the last descriptors")
	case <-time.After(200 * time.Millisecond):
	}
	last.Close()
	must(<-accepted)
}
