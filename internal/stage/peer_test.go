package stage

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/faketime"
	"mete/internal/mesh"
	"mete/internal/state"
	"mete/internal/testport"
)

// servePeer runs a peer that works on one round until it is stopped. Its coordinator sends this many heartbeats, and then nothing.
func servePeer(ctx context.Context, t *testing.T, out string, at post, heartbeats int) reportReader {
	in, orders := io.Pipe()
	reports, output := io.Pipe()
	t.Cleanup(func() { orders.Close() })
	p := &Peer{Version: "v1", In: in, Out: output, Check: func(Task) error { return nil }, Work: func(ctx context.Context, _ Assignment) End {
		<-ctx.Done()
		return End{Failed, ctx.Err().Error()}
	}}
	go func() {
		p.Serve(ctx)
		output.Close()
	}()
	go func() {
		at.Address = "127.0.0.1"
		orders.Write(Task{Out: out}.encode())
		orders.Write(jsonLine(at))
		orders.Write(jsonLine(Round{Number: 1}))
		for range heartbeats {
			time.Sleep(heartbeat)
			orders.Write([]byte("\n"))
		}
	}()
	return newReportReader(reports)
}

func TestAPeerThatIsStoppedFromOutsideIsNotFailed(t *testing.T) {
	const heard = 100
	for name, signalAt := range map[string]time.Duration{"by a signal": (heard + 1) * heartbeat, "by a cut": time.Hour} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), signalAt)
				defer cancel()
				began, reports := time.Now(), servePeer(ctx, t, filepath.Join(t.TempDir(), "out"), post{}, heard)
				for r, err := reports.next(); err == nil; r, err = reports.next() {
					if r.End != nil && r.End.Cause != deserted {
						t.Errorf("it reported %v", *r.End)
					}
				}
				if after := time.Since(began) - heard*heartbeat; after < 0 || after > orphanLife {
					t.Errorf("it stopped %v after the last heartbeat", after)
				}
			})
		})
	}
}

func TestARelaunchedPeerWaitsForItsForerunner(t *testing.T) {
	out := filepath.Join(t.TempDir(), "out")
	lock, err := state.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	port, err := holdPort(0)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	held := []io.Closer{lock, port.socket}
	reports := servePeer(ctx, t, out, post{Port: port.number, Again: true}, 0)
	for r, err := reports.next(); err == nil; r, err = reports.next() {
		switch {
		case r.End != nil || r.Ready != nil && len(held) > 0:
			t.Errorf("it did not wait, but reported %s", jsonLine(r))
			stop()
		case r.Ready != nil:
			stop()
		case r.Build == "" && len(held) > 0:
			held[0].Close()
			held = held[1:]
		}
	}
}

func TestAHostWhoseNameDoesNotResolveIsCalledWhereSSHReachedIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, number, _ := net.SplitHostPort(listener.Addr().String())
	s := newScript(t, "n0")
	s.play(update{report: report{Ready: &seat{make([]byte, 32), "n0:1"}, Reached: netip.MustParseAddr("127.0.0.1")}, rounds: make(chan []byte, 1)}, 0)
	address := "no..name:" + number // so malformed that no server is asked
	s.c.hosts[0].seat.Addr = address
	port := heldPort{Transport: mesh.TCP, fallbacks: s.c.fallbacks()}
	conn, err := port.DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestAHostDoesNotCallItselfInPlaceOfOneBehindATunnel(t *testing.T) {
	port, err := holdPort(0)
	if err != nil {
		t.Fatal(err)
	}
	defer port.socket.Close()
	other := fmt.Sprint("no..name:", port.number)
	port.fallbacks = map[string]string{other: fmt.Sprint("127.0.0.1:", port.number)}
	if conn, err := port.DialContext(t.Context(), "tcp", other); err == nil {
		conn.Close()
		t.Error("it has reached its own port")
	}
}

// A lateName is a network on which one name leads somewhere, though no quick lookup says so.
type lateName struct{ mesh.Transport }

func (lateName) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	if addr != "slow..name:1" {
		return nil, syscall.ENETUNREACH
	}
	conn, _ := net.Pipe()
	return conn, nil
}

func TestANameThatIsSlowToResolveIsStillCalled(t *testing.T) {
	port := heldPort{Transport: lateName{}, fallbacks: map[string]string{"slow..name:1": "127.0.0.1:1"}}
	if _, err := port.DialContext(t.Context(), "tcp", "slow..name:1"); err != nil {
		t.Fatal(err)
	}
}

func TestHostsAreStoppedThoughTheLogIsStuck(t *testing.T) {
	t.Parallel()
	alive := filepath.Join(t.TempDir(), "alive") // the launcher holds it open until its input ends
	if err := syscall.Mkfifo(alive, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, signal := context.WithCancel(t.Context())
	defer signal()
	Run(ctx, Config{Hosts: []Host{{Name: "n0"}}, Version: "v1", Launcher: fmt.Sprintf("exec cat 3>%q", alive), Log: slog.New(slog.DiscardHandler),
		Event: func(string, event.Event) {}, Progress: func(Progress) {
			pipe, err := os.Open(alive)
			if err != nil {
				t.Fatal(err)
			}
			defer pipe.Close()
			signal()
			pipe.SetReadDeadline(time.Now().Add(time.Minute))
			if _, err := io.ReadAll(pipe); err != nil {
				t.Errorf("the launcher still runs: %v", err)
			}
		}})
}

func TestANewRunWaitsForThePortOfTheLastRunsPeer(t *testing.T) {
	for name, heartbeats := range map[string]int{"that is cut off": 0, "unless its run goes on": maxUnheard} {
		t.Run(name, func(t *testing.T) {
			s := setup{Task{Out: filepath.Join(t.TempDir(), "out")}, post{Port: int(netip.MustParseAddrPort(testport.Reserve()).Port())}}
			faketime.Test(t, func(t *testing.T) {
				began, reports := time.Now(), servePeer(t.Context(), t, s.task.Out, s.post, heartbeats)
				for r, err := reports.next(); r.Ready == nil; r, err = reports.next() {
					if err != nil || r.End != nil {
						t.Fatal(err, r.End)
					}
				}
				var first sync.WaitGroup
				defer first.Wait()
				first.Go(func() {
					for reports.lines.Scan() {
					}
				})
				time.Sleep(heartbeat / 2) // on this clock, until the first peer has taken in its orders
				next, err := takePost(t.Context(), s, nil)
				if next.socket.Close(); heartbeats == 0 && err != nil {
					t.Error(err)
				} else if took := time.Since(began); heartbeats > 0 && (err == nil || took > 2*heartbeat) {
					t.Errorf("after %v the refusal is %v", took, err)
				}
			})
		})
	}
}

func TestAHostKeepsItsNameThoughTheFirstNameServersAreDead(t *testing.T) {
	t.Setenv("SSH_CONNECTION", "127.0.0.1 1 127.0.0.2 22")
	faketime.Test(t, func(t *testing.T) {
		slow := func(ctx context.Context, name string) bool {
			return name != "n1" || backoff.Sleep(ctx, 11*time.Second) == nil
		}
		if got := ownAddress(t.Context(), "n1", slow); got != "n1" {
			t.Errorf("it calls itself %s", got)
		}
	})
}

func TestARelaunchedPeerWaitsForAFrozenForerunner(t *testing.T) {
	s := setup{Task{Out: filepath.Join(t.TempDir(), "out")}, post{Again: true}}
	if _, err := loadKey(s.task.Out, "n0"); err != nil {
		t.Fatal(err)
	}
	faketime.Test(t, func(t *testing.T) {
		leave, began, said := showPresence(s.task.Out, nil), time.Now(), false
		defer leave()
		time.AfterFunc(2*orphanLife, leave)
		port, err := takePost(t.Context(), s, func() { said = true })
		if port.socket.Close(); err != nil || !said || time.Since(began) < 2*orphanLife {
			t.Errorf("it went on after %v: %v", time.Since(began), err)
		}
	})
}

func TestANewRunWaitsForAPeerThatWakesToStop(t *testing.T) {
	for name, queued := range map[string]int{"to the end of its input": 0, "to old heartbeats": 3} {
		t.Run(name, func(t *testing.T) {
			s := setup{task: Task{Out: filepath.Join(t.TempDir(), "out")}}
			if _, err := loadKey(s.task.Out, "n0"); err != nil {
				t.Fatal(err)
			}
			faketime.Test(t, func(t *testing.T) {
				old := &Peer{In: iotest.OneByteReader(strings.NewReader(strings.Repeat("\n", 1+queued))), heard: make(chan struct{}, 1)}
				input, leave := &heardInput{peer: old}, showPresence(s.task.Out, old.heard)
				defer leave()
				input.Read(make([]byte, 1))
				time.Sleep(heartbeat)
				time.AfterFunc(3*heartbeat, func() { io.ReadAll(input) })
				time.AfterFunc(5*heartbeat, leave)
				port, err := takePost(t.Context(), s, nil)
				if port.socket.Close(); err != nil || state.StageKey.Locked(s.task.Out) {
					t.Errorf("it went on beside the old peer: %v", err)
				}
			})
		})
	}
}
