package memnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"mete/internal/faketime"
)

// connect returns both ends of a connection from a to b.
func connect(t *testing.T, n *Net) (a, b net.Conn) {
	l, err := n.Machine("b").Listen(":1")
	if err == nil {
		a, err = n.Machine("a").DialContext(t.Context(), "tcp", "b:1")
	}
	if err == nil {
		b, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return a, b
}

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	t.Parallel()
	nettest.TestConn(t, func() (a, b net.Conn, stop func(), err error) {
		a, b = connect(t, New())
		return a, b, func() { a.Close(); b.Close() }, nil
	})
}

func TestFaultsLastUntilHealAndLoseNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault      func(*Net)
		dial, read error
	}{
		"partition":    {func(n *Net) { n.Partition([]string{"a"}, []string{"b"}) }, context.DeadlineExceeded, os.ErrDeadlineExceeded},
		"on no side":   {func(n *Net) { n.Partition([]string{"a"}, []string{"c"}) }, nil, nil},
		"pause callee": {func(n *Net) { n.Pause("b") }, nil, os.ErrDeadlineExceeded},
		"pause caller": {func(n *Net) { n.Pause("a") }, context.DeadlineExceeded, os.ErrDeadlineExceeded},
		"refuse":       {func(n *Net) { n.Refuse("b") }, syscall.ECONNREFUSED, nil},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				n := New()
				dial := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
					defer cancel()
					_, err := n.Machine("a").DialContext(ctx, "tcp", "b:1")
					return err
				}
				a, b := connect(t, n)
				c.fault(n)
				io.WriteString(a, "hello")
				a.Close()
				if err := dial(); !errors.Is(err, c.dial) {
					t.Errorf("a dial gives %v, want %v", err, c.dial)
				}
				b.SetReadDeadline(time.Now().Add(time.Hour))
				before, err := io.ReadAll(b)
				if !errors.Is(err, c.read) {
					t.Errorf("a read gives %v, want %v", err, c.read)
				}

				b.SetReadDeadline(time.Time{})
				time.AfterFunc(time.Second, n.Heal)
				if after, err := io.ReadAll(b); string(before)+string(after) != "hello" || err != nil {
					t.Errorf("read %q and then %q, %v", before, after, err)
				}
				if time.Sleep(time.Minute); dial() != nil {
					t.Error("a dial fails after Heal")
				}
			})
		})
	}
}
