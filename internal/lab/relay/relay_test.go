package relay

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

const mbit = 1e6 / 8

// A rig is a serving network whose hosts all listen.
type rig struct {
	*Network
	t         testing.TB
	hosts     []*Host
	listeners []net.Listener
}

type hostSpec struct {
	region   int
	down, up float64
}

func newRig(t testing.TB, roundTrip time.Duration, specs ...hostSpec) *rig {
	r := &rig{t: t, Network: must(New(func(_, _ int) time.Duration { return roundTrip }))}
	for i, s := range specs {
		h := must(r.Add(fmt.Sprint("h", i), s.region, s.down, s.up))
		l := must(net.Listen("tcp", h.Addr))
		t.Cleanup(func() { l.Close() })
		r.hosts, r.listeners = append(r.hosts, h), append(r.listeners, l)
	}
	served := make(chan error)
	go func() { served <- r.Serve(t.Context(), 1<<20) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return r
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (r *rig) dialer(from int) proxy.Dialer {
	return must(proxy.FromURL(must(url.Parse(r.ProxyURL(r.hosts[from]))), proxy.Direct))
}

func (r *rig) dial(ctx context.Context, from int, addr string) (net.Conn, error) {
	return r.dialer(from).(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
}

func (r *rig) pair(from, to int) (caller, callee net.Conn) {
	caller = must(r.dialer(from).Dial("tcp", r.hosts[to].Addr))
	callee = must(r.listeners[to].Accept())
	r.t.Cleanup(func() { caller.Close(); callee.Close() })
	// A host's own send buffer is out of the relay's reach; keep it out of the figures.
	caller.(*net.TCPConn).SetWriteBuffer(32 << 10)
	return caller, callee
}

// transfer sends random bytes and a close, and checks that just those arrive.
func transfer(t testing.TB, src, dst net.Conn, size int) {
	data := make([]byte, size)
	rand.Read(data)
	go func() { src.Write(data); src.Close() }()
	if got, err := io.ReadAll(dst); err != nil || !bytes.Equal(got, data) {
		t.Errorf("sent %d bytes, and got %d other ones: %v", size, len(got), err)
	}
}

func hears(src, dst net.Conn, within time.Duration) bool {
	src.Write([]byte{1})
	dst.SetReadDeadline(time.Now().Add(within))
	_, err := dst.Read(make([]byte, 1))
	return err == nil
}

func TestCountsBytesByHostAndRegion(t *testing.T) {
	r := newRig(t, 0, hostSpec{region: 0}, hostSpec{region: 0}, hostSpec{region: 1})
	a, b := r.pair(0, 1)
	transfer(t, a, b, 1_000_000)
	a, b = r.pair(0, 2)
	transfer(t, b, a, 300_000)
	r.hosts[0].Download(make([]byte, 7), io.Discard.Write)
	got := [...]int64{r.hosts[0].Sent(), r.hosts[1].Received(), r.hosts[0].Received(), r.BetweenRegions()}
	if want := [...]int64{1_000_000, 1_000_000, 300_007, 300_000}; got != want {
		t.Errorf("counted %v, want %v", got, want)
	}
}

func TestStreamsShareALink(t *testing.T) {
	const size, atLeast = 200_000, 300 * time.Millisecond // two of them at 8 Mbit/s, less a burst
	for name, hub := range map[string]hostSpec{"up": {up: 8 * mbit}, "down": {down: 8 * mbit}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 0, hub, hostSpec{}, hostSpec{})
			began := time.Now()
			var both sync.WaitGroup
			for other := 1; other <= 2; other++ {
				src, dst := r.pair(0, other)
				if hub.down > 0 {
					src, dst = dst, src
				}
				both.Go(func() { transfer(t, src, dst, size) })
			}
			both.Wait()
			if took := time.Since(began); took < atLeast {
				t.Errorf("took %v, faster than the link", took)
			}
		})
	}
}

func TestDelaysBetweenRegions(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	a, b := newRig(t, roundTrip, hostSpec{region: 0}, hostSpec{region: 1}).pair(0, 1)
	began := time.Now()
	if !hears(a, b, time.Minute) || !hears(b, a, time.Minute) || time.Since(began) < roundTrip {
		t.Errorf("a round trip took %v, want at least %v", time.Since(began), roundTrip)
	}
}

func TestSlowLinkPushesBack(t *testing.T) {
	r := newRig(t, 0, hostSpec{up: 4 * mbit}, hostSpec{})
	a, b := r.pair(0, 1)
	go io.Copy(io.Discard, b)
	a.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	written, err := a.Write(make([]byte, 16<<20))
	buffered := int64(written) - r.hosts[1].Received()
	t.Logf("%d bytes buffered", buffered)
	if !errors.Is(err, os.ErrDeadlineExceeded) || buffered > 256<<10 {
		t.Errorf("%d bytes were taken ahead of the link: %v", buffered, err)
	}
}

func TestCutStallsUntilHealed(t *testing.T) {
	const moment = 100 * time.Millisecond
	for _, stops := range []Direction{Outgoing, Incoming, BothWays} {
		r := newRig(t, 0, hostSpec{}, hostSpec{}, hostSpec{})
		inside, outside := r.pair(0, 2)
		r.Cut(r.hosts[:2], stops)
		if a, b := r.pair(0, 1); !hears(a, b, time.Minute) {
			t.Errorf("cut %d parted hosts on one side", stops)
		}
		for direction, ends := range map[Direction][2]net.Conn{Outgoing: {inside, outside}, Incoming: {outside, inside}} {
			if stops&direction != 0 && hears(ends[0], ends[1], moment) {
				t.Errorf("cut %d passed direction %d", stops, direction)
			} else if stops&direction == 0 && !hears(ends[0], ends[1], time.Minute) {
				t.Errorf("cut %d stopped direction %d", stops, direction)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), moment)
		if _, err := r.dial(ctx, 0, r.hosts[2].Addr); err == nil {
			t.Errorf("a dial crossed cut %d", stops)
		}
		cancel()

		r.Heal(r.hosts[:2])
		held := outside
		if stops == Incoming {
			held = inside
		}
		held.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := held.Read(make([]byte, 1)); err != nil {
			t.Errorf("cut %d lost a byte: %v", stops, err)
		}
	}
}

func TestWriterLearnsThatTheReaderDied(t *testing.T) {
	a, b := newRig(t, 0, hostSpec{}, hostSpec{}).pair(0, 1)
	b.Close()
	a.SetWriteDeadline(time.Now().Add(time.Minute))
	if _, err := io.Copy(a, rand.Reader); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("writes to a closed connection blocked instead of failing")
	}
}

func TestRefusesStrangersAndDeadHosts(t *testing.T) {
	r := newRig(t, 0, hostSpec{}, hostSpec{})
	r.listeners[1].Close()
	stranger := must(net.Listen("tcp", "127.0.0.1:0"))
	defer stranger.Close()
	for _, addr := range []string{r.hosts[1].Addr, stranger.Addr().String()} {
		if _, err := r.dial(t.Context(), 0, addr); err == nil {
			t.Errorf("reached %s", addr)
		}
	}
}

func TestTurnsAwayDialsBeyondItsFiles(t *testing.T) {
	r := &rig{t: t, Network: must(New(nil))}
	r.hosts = []*Host{must(r.Add("h", 0, 0, 0))}
	r.listeners = []net.Listener{must(net.Listen("tcp", r.hosts[0].Addr))}
	defer r.listeners[0].Close()
	go r.Serve(t.Context(), 2)
	a, b := r.pair(0, 0)
	if _, err := r.dial(t.Context(), 0, r.hosts[0].Addr); err == nil || r.TurnedAway() != 1 || !hears(a, b, time.Minute) {
		t.Errorf("a second dial gave %v, with %d turned away", err, r.TurnedAway())
	}
}

// BenchmarkMesh fills every link of a mesh, and reports how much of the links'
// rate arrived and how far a sender could write ahead of its receiver.
func BenchmarkMesh(b *testing.B) {
	for _, c := range []struct {
		hosts int
		rate  float64
	}{{800, 4}, {200, 16}, {6, 2000}} {
		b.Run(fmt.Sprintf("%dx%.0fMbit", c.hosts, c.rate), func(b *testing.B) {
			const neighbours = 4
			specs := make([]hostSpec, c.hosts)
			for i := range specs {
				specs[i] = hostSpec{region: i * 3 / c.hosts, down: c.rate * mbit, up: c.rate * mbit}
			}
			r := newRig(b, 100*time.Millisecond, specs...)
			var ends [][2]net.Conn
			for i := range c.hosts * neighbours {
				src, dst := r.pair(i/neighbours, (i/neighbours+1+i%neighbours)%c.hosts)
				ends = append(ends, [2]net.Conn{src, dst})
			}
			began := time.Now()
			written := make(chan int, len(ends))
			for _, e := range ends {
				go func() {
					for sink, err := make([]byte, 64<<10), error(nil); err == nil; {
						_, err = e[1].Read(sink)
					}
				}()
				go func() {
					total := 0
					for junk := make([]byte, 64<<10); ; {
						n, err := e[0].Write(junk)
						if total += n; err != nil {
							written <- total
							return
						}
					}
				}()
			}
			for b.Loop() {
				time.Sleep(5 * time.Second)
			}
			var received, ahead float64
			for _, h := range r.hosts {
				received += float64(h.Received())
			}
			b.ReportMetric(received/time.Since(began).Seconds()/(c.rate*mbit)/float64(c.hosts), "of-rate")
			for _, e := range ends {
				e[0].SetWriteDeadline(began)
			}
			for range ends {
				ahead += float64(<-written)
			}
			b.ReportMetric((ahead-received)/float64(len(ends))/1024, "KiB-ahead")
		})
	}
}
