package mesh

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/knownbug"
)

// A thinLink has one queue for all that its machine sends. What has been queued takes its time, even if its call is given up.
type thinLink struct {
	Transport
	perByte     atomic.Int64 // nanoseconds
	dials, sent atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (l *thinLink) send(bytes int, stop <-chan struct{}) {
	l.sent.Add(int64(bytes))
	l.mu.Lock()
	wait := max(time.Until(l.free), 0) + time.Duration(int64(bytes)*l.perByte.Load())
	l.free = time.Now().Add(wait)
	l.mu.Unlock()
	select {
	case <-time.After(wait):
	case <-stop:
	}
}

func (l *thinLink) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	l.dials.Add(1)
	l.send(100, ctx.Done())
	conn, err := l.Transport.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	life, end := context.WithCancel(context.Background())
	return thinConn{conn, l, life, end}, nil
}

type thinConn struct {
	net.Conn
	link *thinLink
	life context.Context
	end  context.CancelFunc
}

func (c thinConn) Write(b []byte) (int, error) {
	c.link.send(len(b), c.life.Done())
	return c.Conn.Write(b)
}

func (c thinConn) Close() error {
	c.end()
	return c.Conn.Close()
}

// A pacedCaller is a Host behind a thinLink.
type pacedCaller struct {
	*site
	link      *thinLink
	host      *Host
	succeeded atomic.Int64
}

func newPacedCaller(s *site) *pacedCaller {
	c := &pacedCaller{site: s, link: &thinLink{Transport: s.net.Machine("c")}}
	var err error
	c.host, err = NewHost(Network{Transport: c.link})
	must(s, err)
	s.Cleanup(c.host.Close)
	must(s, s.hosts[0].Stay(s.identity(0)))
	return c
}

// call begins two calls a second, and returns how many have been dialled and have succeeded once all have ended.
func (c *pacedCaller) call(to Target, count int) (dialled, succeeded int) {
	var calls sync.WaitGroup
	id := c.identity(1)
	for range count {
		calls.Go(func() {
			if c.host.CallStream(c.Context(), id, to, StatusProtocol, dataset.Hash{}, func(Stream) error { return nil }) == nil {
				c.succeeded.Add(1)
			}
		})
		time.Sleep(time.Second / 2)
	}
	calls.Wait()
	return int(c.link.dials.Swap(0)), int(c.succeeded.Swap(0))
}

func TestCallsAtAFixedPaceGetThroughAThinLinkAndLeaveRoomForData(t *testing.T) {
	onSite(t, func(s *site) {
		c := newPacedCaller(s)
		const rate = 400 // bytes a second
		c.link.perByte.Store(int64(time.Second / rate))
		c.call(Member(0), 60) // which chokes it
		sent := c.link.sent.Load()
		if _, succeeded := c.call(Member(0), 160); succeeded < 2 || c.link.sent.Load()-sent > 80*rate/2 {
			s.Errorf("in 80 s, %d calls have succeeded, and all have sent %d bytes", succeeded, c.link.sent.Load()-sent)
		}
		c.link.perByte.Store(0)
		c.call(Member(0), int(2*longestLull/time.Second)+clearShows)
		s.net.Pause("a")
		if dialled, _ := c.call(Member(0), 100); dialled != 100 {
			s.Errorf("once the link is quick again, only %d of 100 calls are dialled", dialled)
		}
	})
}

func TestCallsThatFailOnAQuickLinkKeepTheirPace(t *testing.T) {
	for name, fault := range map[string]func(*site) Target{
		"refused":   func(s *site) Target { s.net.Refuse("a"); return Member(0) },
		"no answer": func(s *site) Target { s.net.Pause("a"); return Member(0) },
		"only the kernel answers": func(s *site) Target {
			port, err := s.net.Machine("d").Listen(":7946")
			must(s, err)
			s.Cleanup(func() { port.Close() })
			return At("d:7946")
		},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(s *site) {
				if dialled, succeeded := newPacedCaller(s).call(fault(s), 200); dialled != 200 || succeeded > 0 {
					s.Errorf("of 200 calls, %d were dialled and %d succeeded", dialled, succeeded)
				}
			})
		})
	}
}

func TestACallGetsThroughTheThinnestLinkInTheEnd(t *testing.T) {
	onSite(t, func(s *site) {
		c, broken := newPacedCaller(s), errors.New("none of ten calls in an hour has succeeded")
		c.link.perByte.Store(int64(time.Second / 20))
		for range 10 {
			if _, succeeded := c.call(Member(0), 1); succeeded > 0 {
				broken = nil
			}
			time.Sleep(6 * time.Minute)
		}
		knownbug.Expect(s, "thinnest-links-starve-follower", broken)
	})
}
