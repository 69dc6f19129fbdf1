package mesh

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"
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
				conn, err := net.Dial("tcp", caller.addr().String())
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
func TestACloneWhoseNameResolvesToItselfDoesNotCallTheRoll(t *testing.T) {
	t.Parallel()
	twins := make(chan struct{}, 1)
	ends := newEndsWith(t, 2, func(_ *end, cfg *Config) { cfg.Twin = func() { twins <- struct{}{} } })
	clone, member := ends[0], ends[1]
	theirs := *member.cfg.Roster
	theirs.Peers = slices.Clone(theirs.Peers)
	theirs.Peers[0].Addr, member.cfg.Roster = listenAt(t).Addr().String(), &theirs
	clone.cfg.Roster.Peers[0].Addr = fmt.Sprint("localhost:", clone.addr().(*net.TCPAddr).Port)
	clone.Call(1, 2*time.Minute)
	select {
	case <-member.up:
		t.Error("the clone speaks for its original")
	case <-twins:
		if clone.Call(1, time.Second); next(t, clone.failed) == nil || len(member.up) > 0 {
			t.Error("the clone speaks for its original, though it has noticed that one")
		}
	case err := <-clone.failed:
		t.Errorf("the clone has not noticed its original: %v", err)
	}
}

// A peer that is run again alone has nobody to ask, and must still learn that the others have gone.
func TestAPeerThatNobodyHasCalledHearsOfRefusals(t *testing.T) {
	ends := newEndsWith(t, 2, func(*end, *Config) {})
	ends[0].cfg.Roster.Peers[1].Addr = "127.0.0.1:1"
	ends[0].Call(1, time.Hour)
	if err := next(t, ends[0].failed); !ends[0].cfg.Refused(err) {
		t.Errorf("the call ends with: %v", err)
	}
}

func TestOneMemberThatCannotReachTheOriginalDoesNotSpeakForAll(t *testing.T) {
	t.Parallel()
	twins := make(chan struct{}, 1)
	ends := newEndsWith(t, 3, func(_ *end, cfg *Config) { cfg.Twin = func() { twins <- struct{}{} } })
	clone, cutOff, member := ends[0], ends[1], ends[2]
	theirs := *cutOff.cfg.Roster
	theirs.Peers = slices.Clone(theirs.Peers)
	theirs.Peers[0].Addr, cutOff.cfg.Roster = member.addr().String(), &theirs // which has another key
	member.cfg.Roster.Peers[0].Addr = listenAt(t).Addr().String()
	clone.Call(1, time.Hour)
	next(t, cutOff.up)
	clone.Call(2, time.Hour)
	select {
	case <-member.up:
		t.Error("the clone speaks to a member that can reach its original")
	case <-twins:
	}
}
