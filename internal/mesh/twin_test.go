package mesh

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"mete/internal/knownbug"
)

// elsewhere returns two ends. The first has another address in the roster than it listens at, and sets out to call the second.
func elsewhere(t *testing.T, address string) (caller, callee *end, twins chan struct{}) {
	twins = make(chan struct{}, 1)
	ends := newEndsWith(t, 2, func(_ *end, cfg *Config) { cfg.Twin = func() { twins <- struct{}{} } })
	if address != "" {
		ends[0].cfg.Roster.Peers[0].Addr = address
	}
	ends[0].Call(1, time.Hour)
	return ends[0], ends[1], twins
}

func listenAt(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

// Behind NAT, a call to one's own address may come back, be refused, or reach the router itself.
func TestAPeerThatIsAloneAtItsAddressCallsTheRoll(t *testing.T) {
	router := listenAt(t)
	go func() {
		for conn, err := router.Accept(); err == nil; conn, err = router.Accept() {
			conn.Close()
		}
	}()
	for name, address := range map[string]string{"itself": "", "nothing": "127.0.0.1:1", "another service": router.Addr().String()} {
		t.Run(name, func(t *testing.T) {
			_, callee, _ := elsewhere(t, address)
			next(t, callee.up)
		})
	}
}

func TestAPeerWithATwinCallsTheRollOnceThatHasGoneOrAMemberHasCalled(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"gone", "called"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			paused := listenAt(t)
			caller, callee, twins := elsewhere(t, paused.Addr().String())
			if next(t, twins); len(callee.up) > 0 {
				t.Fatal("it has called")
			}
			if how == "gone" {
				paused.Close()
			} else {
				conn, err := net.Dial("tcp", caller.listener.Addr().String())
				must(t, err)
				defer conn.Close()
				Handshake(t.Context(), tls.Client, conn, Client(callee.cfg.Identity, 0, StatusProtocol))
			}
			next(t, callee.up)
		})
	}
}

// Debian maps a machine's own name to a loopback address, and a clone has the same file. Here that name is localhost.
// The others resolve it to the original, which is paused.
func TestACloneWhoseNameResolvesToItselfCallsTheRoll(t *testing.T) {
	ends := newEndsWith(t, 2, func(*end, *Config) {})
	clone, member := ends[0], ends[1]
	theirs := *member.cfg.Roster
	theirs.Peers = slices.Clone(theirs.Peers)
	theirs.Peers[0].Addr, member.cfg.Roster = listenAt(t).Addr().String(), &theirs
	clone.cfg.Roster.Peers[0].Addr = fmt.Sprint("localhost:", clone.listener.Addr().(*net.TCPAddr).Port)
	clone.Call(1, 2*time.Minute)
	var broken error
	select {
	case <-member.up:
		broken = errors.New("the clone speaks for its original")
	case <-clone.failed:
	}
	knownbug.Expect(t, "clone-resolves-to-itself", broken)
}
