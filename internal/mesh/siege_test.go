package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/fleet"
	"mete/internal/wire"
)

var (
	siegeMembers = flag.Int("siege.members", 120, "in the fleet; all but the host and the first two keep a visit open")
	siegeLiars   = flag.Int("siege.liars", 60, "among them")
	siegeSilent  = flag.Int("siege.silent", 300, "connections on which the liars say nothing")
	siegePiece   = flag.Int("siege.piece", 8<<20, "bytes in a piece")
	siegePoll    = flag.Int("siege.poll", 16<<10, "bytes in the longest poll")
	siegeFor     = flag.Duration("siege.for", 0, "how long to keep it up; also has each attack run alone")
	siegeFleet   = flag.String("siege.fleet", "", "play the host, with the fleet in this folder")
)

// TestSiege has liars attack a host in a process of its own, all from one address. A visitor
// with a long round trip and a neighbour in the swarm must both be served, within the memory promised.
func TestSiege(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	if *siegeFleet != "" {
		playHost(t)
		return
	}
	var hosts strings.Builder
	for i := range *siegeMembers {
		fmt.Fprintf(&hosts, "p%d 127.0.0.1:%d here\n", i, i+1)
	}
	dir := t.TempDir()
	_, err := fleet.Init(strings.NewReader(hosts.String()), dir)
	must(t, err)
	if *siegeFor > 0 {
		for i, a := range attacks {
			t.Run(a.name, func(t *testing.T) { besiege(t, dir, attacks[i:i+1]) })
		}
	}
	t.Run("all", func(t *testing.T) { besiege(t, dir, attacks) })
}

// An attack is one call by one liar. It calls ready once it has done its worst.
type attack struct {
	name string
	run  func(b *besieger, ready func())
}

var attacks = []attack{
	{"idle", func(b *besieger, ready func()) { b.say(VisitProtocol, nil, ready) }},
	{"unread-piece", func(b *besieger, ready func()) { b.say(VisitProtocol, wantFrame, ready) }},
	{"unread-answers", func(b *besieger, ready func()) {
		b.say(VisitProtocol, slices.Repeat(wire.AppendFrame(nil, &wire.Widen{}), 100), ready)
	}},
	{"partial-poll", func(b *besieger, ready func()) { b.say(VisitProtocol, partialFrame(*siegePoll), ready) }},
	{"partial-piece", func(b *besieger, ready func()) { b.say(SwarmProtocol, partialPiece(), ready) }},
	{"redial", func(b *besieger, ready func()) {
		conn, secure := b.call(VisitProtocol, nil)
		defer conn.Close()
		secure.Write(wantFrame)
		secure.Read(make([]byte, 1))
		ready()
		b.again = true
	}},
	{"held-handshake", func(b *besieger, ready func()) { b.holdHandshake(VisitProtocol, ready) }},
	{"held-unsigned", func(b *besieger, ready func()) { b.holdHandshake(unsigned, ready) }},
	{"silent", func(b *besieger, ready func()) {
		var calls sync.WaitGroup
		for range 1 + *siegeSilent*b.attacks / *siegeLiars {
			calls.Go(func() {
				for b.ctx.Err() == nil {
					conn, _ := b.call(VisitProtocol, nil)
					ready()
					io.Copy(io.Discard, conn)
					conn.Close()
				}
			})
		}
		calls.Wait()
	}},
}

var wantFrame = wire.AppendFrame(nil, &wire.Want{Pieces: []int{1}})

var partialPiece = sync.OnceValue(func() []byte { return partialFrame(*siegePiece) })

func partialFrame(size int) []byte {
	return append(binary.AppendUvarint(nil, uint64(size)), make([]byte, size-1)...)
}

// A besieger is one member's way to the host.
type besieger struct {
	ctx     context.Context
	id      *fleet.Identity
	addr    string
	attacks int  // that share the liars
	again   bool // the attack calls again at once
}

// A slowConn calls a hook before each write.
type slowConn struct {
	net.Conn
	writes int
	before func(writes int, conn net.Conn)
	stop   func() bool
}

func (c *slowConn) Write(b []byte) (int, error) {
	if c.before != nil {
		c.before(c.writes, c.Conn)
	}
	c.writes++
	return c.Conn.Write(b)
}

func (c *slowConn) Close() error {
	c.stop()
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		tcp.SetLinger(0) // or the liars run out of ports
	}
	return c.Conn.Close()
}

// unsigned is the purpose of a call with no token.
const unsigned = "none"

// call connects, but leaves the handshake to the first read or write. If it fails, so do they.
func (b *besieger) call(purpose string, before func(int, net.Conn)) (net.Conn, *tls.Conn) {
	conn, err := new(net.Dialer).DialContext(b.ctx, "tcp", b.addr)
	if err != nil {
		conn, _ = net.Pipe()
		conn.Close()
	}
	slow := &slowConn{Conn: conn, before: before}
	slow.stop = context.AfterFunc(b.ctx, func() { conn.Close() })
	if purpose == unsigned {
		return slow, tls.Client(slow, b.id.Client(0))
	}
	return slow, tls.Client(slow, Client(b.id, 0, purpose))
}

// say sends some bytes, and then neither reads nor hangs up.
func (b *besieger) say(purpose string, bytes []byte, ready func()) {
	conn, secure := b.call(purpose, nil)
	defer conn.Close()
	if b.again = secure.Handshake() != nil; !b.again {
		var to io.Writer = secure
		if purpose == VisitProtocol {
			to = visitorWriter{secure}
		}
		to.Write(bytes)
		ready()
		<-b.ctx.Done()
	}
}

// holdHandshake says hello, and no more until the host hangs up.
func (b *besieger) holdHandshake(purpose string, ready func()) {
	conn, secure := b.call(purpose, func(writes int, conn net.Conn) {
		if writes == 1 {
			ready()
			io.Copy(io.Discard, conn)
		}
	})
	defer conn.Close()
	secure.Handshake()
	b.again = true
}

// ask sends a frame, and reports whether so many bytes came back.
func ask(secure *tls.Conn, frame []byte, answer int) bool {
	_, err := secure.Write(frame)
	if err == nil {
		_, err = io.CopyN(io.Discard, secure, int64(answer))
	}
	return err == nil
}

func besiege(t *testing.T, dir string, attacks []attack) {
	host := exec.Command(os.Args[0], "-test.run=^TestSiege$", "-siege.fleet="+dir,
		fmt.Sprint("-siege.piece=", *siegePiece), fmt.Sprint("-siege.poll=", *siegePoll))
	host.Stderr = os.Stderr
	stdin, err := host.StdinPipe()
	must(t, err)
	stdout, err := host.StdoutPipe()
	must(t, err)
	must(t, host.Start())
	defer func() {
		stdin.Close()
		must(t, host.Wait())
	}()
	var addr string
	_, err = fmt.Fscanln(stdout, &addr)
	must(t, err)

	var members sync.WaitGroup
	defer members.Wait()
	ctx, stop := context.WithTimeout(t.Context(), *siegeFor+2*time.Minute)
	defer stop()
	roster, err := fleet.Load(fleet.RosterPath(dir))
	must(t, err)
	member := func(i int) *besieger {
		return &besieger{ctx: ctx, id: identityOf(t, dir, roster, i), addr: addr, attacks: len(attacks)}
	}
	conn, neighbour := member(1).call(SwarmProtocol, nil)
	defer conn.Close()
	must(t, neighbour.Handshake())

	var calls atomic.Int64
	var unready sync.WaitGroup
	for i := 3; i < *siegeMembers; i++ {
		b, run := member(i), func(b *besieger, ready func()) { // an honest visitor that waits for its turn
			b.say(VisitProtocol, wire.AppendFrame(nil, &wire.Piece{Data: make([]byte, *siegePoll-32)}), ready)
		}
		if i >= *siegeMembers-*siegeLiars {
			run = attacks[i%len(attacks)].run
		}
		unready.Add(1)
		ready := sync.OnceFunc(unready.Done)
		members.Go(func() {
			defer ready()
			for b.again = true; b.again && ctx.Err() == nil; calls.Add(1) {
				run(b, ready)
			}
		})
	}
	unready.Wait()

	const roundTrip, enough = 100 * time.Millisecond, 3
	visitor, piece := member(2), wire.AppendFrame(nil, &wire.Piece{Data: make([]byte, *siegePiece)})
	var tries, visits int
	for end := time.Now().Add(*siegeFor); (time.Now().Before(end) || visits < enough && tries < 4*enough) && ctx.Err() == nil; tries++ {
		conn, secure := visitor.call(VisitProtocol, func(writes int, _ net.Conn) { time.Sleep(time.Duration(min(writes, 1)) * roundTrip) })
		if ask(secure, wantFrame, *siegePiece) {
			visits++
		}
		conn.Close()
		if !ask(neighbour, piece, 2) {
			t.Error("the neighbour's piece was not taken")
			break
		}
	}
	peak, kernel := peakMemory(t, host.Process.Pid), queuedInKernel(t, addr)
	t.Logf("peak %d MiB; %d MiB in its sockets; %d visits of %d served; %d calls ended", peak>>20, kernel>>20, visits, tries, calls.Load())
	if visits < enough {
		t.Errorf("only %d visits of %d were served", visits, tries)
	}
	if kernel > 8<<20+*siegeLiars*300<<10 {
		t.Errorf("the host's sockets held %d MiB", kernel>>20)
	}
	if peak > 256<<20 && !underRaceDetector() {
		t.Errorf("the host took %d MiB", peak>>20)
	}
}

func identityOf(t *testing.T, dir string, roster *fleet.Roster, peer int) *fleet.Identity {
	key, err := fleet.LoadKey(fleet.KeyPath(dir, roster.Peers[peer].Name))
	must(t, err)
	id, err := fleet.NewIdentity(roster, key)
	must(t, err)
	return id
}

func underRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func peakMemory(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	must(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	must(t, err)
	return kib << 10
}

// queuedInKernel adds up what waits to be sent or read, on the connections that were accepted at addr.
func queuedInKernel(t *testing.T, addr string) (bytes int) {
	table, err := os.Open("/proc/net/tcp")
	must(t, err)
	defer table.Close()
	_, port, _ := net.SplitHostPort(addr)
	for lines := bufio.NewScanner(table); lines.Scan(); {
		var row, ip, local, remoteIP, remote, state, out, in int
		fmt.Sscanf(lines.Text(), "%d: %x:%x %x:%x %x %x:%x", &row, &ip, &local, &remoteIP, &remote, &state, &out, &in)
		if strconv.Itoa(local) == port {
			bytes += out + in
		}
	}
	return bytes
}

// playHost serves until its input ends.
func playHost(t *testing.T) {
	roster, err := fleet.Load(fleet.RosterPath(*siegeFleet))
	must(t, err)
	m, err := Listen(Config{Network: Network{Listen: "127.0.0.1:0"}, Roster: roster, Identity: identityOf(t, *siegeFleet, roster, 0),
		PieceSize: *siegePiece, MaxPoll: *siegePoll, Handler: &visitHandler{visitors: map[int]*Link{}, swarm: map[*Link]bool{}}})
	must(t, err)
	m.Start()
	defer m.Close()
	fmt.Println(m.addr())
	io.Copy(io.Discard, os.Stdin)
}

// An visitHandler is the least that a core may do. It keeps one visit for each member and 64 links of
// the swarm, and answers everything at once. A Widen stands for a poll that has the longest answer.
type visitHandler struct {
	mu       sync.Mutex
	visitors map[int]*Link
	swarm    map[*Link]bool
}

func (k *visitHandler) Up(l *Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case l.Visit:
		if old := k.visitors[l.Peer]; old != nil {
			old.Close()
		}
		k.visitors[l.Peer] = l
	case len(k.swarm) < 64:
		k.swarm[l] = true
	default:
		l.Close()
	}
}

func (k *visitHandler) Down(l *Link) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.swarm, l)
	if k.visitors[l.Peer] == l {
		delete(k.visitors, l.Peer)
	}
}

var longestAnswer = &wire.Piece{Data: make([]byte, 39<<10)}

func (k *visitHandler) Message(l *Link, m wire.Message) {
	switch m.(type) {
	case *wire.Want:
		l.Serve(1, *siegePiece, wire.Check{})
	case *wire.Widen:
		l.Send(longestAnswer)
	default:
		l.Send(&wire.Widen{})
	}
	l.Flush()
}

func (*visitHandler) ReadPiece(_, _ int, buf []byte) bool {
	clear(buf)
	return true
}

func (*visitHandler) Trickle(*Link, float64)      {}
func (*visitHandler) DialFailed(int, bool, error) {}
