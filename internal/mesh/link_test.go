package mesh

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"testing"
	"time"
	"weak"

	"mete/internal/throttle"
	"mete/internal/wire"
)

// bareLink returns a link with no reader or writer, so that nothing happens to it but what the test does.
func bareLink(t *testing.T, m *Mesh) *Link {
	conn, _ := net.Pipe()
	t.Cleanup(func() { conn.Close() })
	l := &Link{mesh: m, socket: &socket{Conn: conn, mesh: m}}
	l.socket.ctx, l.socket.cancel = context.WithCancel(t.Context())
	m.beat.add(l)
	return l
}

func wasCutOff(l *Link) bool { return l.socket.ctx.Err() != nil }

// queue sends l about so many bytes.
func queue(l *Link, size int) {
	const each = 16 << 10
	for i := range size / each {
		l.Send(&wire.Heartbeat{Ages: bytes.Repeat([]byte{byte(i)}, each)})
	}
}

func TestTheTailOfALongQueueDoesNotKeepTheRestAlive(t *testing.T) {
	l := bareLink(t, &Mesh{host: new(Host), beat: newBeat()})
	queue(l, maxQueuedBytes*3/4)
	want, array := bytes.Clone(l.messages), weak.Make(&l.messages[0])
	var got []byte
	for len(l.messages) > len(want)/3 {
		got, _, _, _ = l.next(got, len(got)+batchSize)
	}
	runtime.GC()
	if array.Value() != nil {
		t.Errorf("%d bytes count as queued, but all %d are still held", l.mesh.queued.Load(), len(want))
	}
	for len(l.messages) > 0 {
		got, _, _, _ = l.next(got, len(got)+batchSize)
	}
	if !bytes.Equal(got, want) {
		t.Error("the writer got other bytes than were queued")
	}
}

func TestOnlyTheLatestClosedLinksLinger(t *testing.T) {
	const extra = 3
	m := &Mesh{host: new(Host), beat: newBeat()}
	var links []*Link
	for range maxLingering + extra {
		l := bareLink(t, m)
		l.Send(&wire.Widen{})
		l.Close()
		l.Close() // takes no second place
		links = append(links, l)
	}
	for i, l := range links {
		if wasCutOff(l) != (i < extra) {
			t.Errorf("link %d of %d: cut off is %t", i, len(links), wasCutOff(l))
		}
	}
}

func TestALinkThatIsCutOffDoesNotWaitForTheUploadLimit(t *testing.T) {
	ends := newEnds(t, 2)
	a := ends[0]
	a.host.network.Upload = throttle.New(throttle.Constant(1))
	out, _ := connect(t, a, ends[1])
	queue(out, batchSize/2) // most of a day's worth
	out.Close()
	for a.queued.Load() > 0 { // until the writer has it
		time.Sleep(time.Millisecond)
	}
	out.cutOff()
	next(t, a.down)
}

func TestTheQueueThatStandsStillIsCutOffFirst(t *testing.T) {
	const modest, window = 512 << 10, 1100 << 10 // what each liar asks for, and an honest peer
	m := &Mesh{host: new(Host), beat: newBeat()}
	short, slow, newcomer := bareLink(t, m), bareLink(t, m), bareLink(t, m)
	queue(short, batchSize/2)
	queue(slow, window)
	var liars []*Link
	for m.queued.Load() < maxQueuedInAll-2*modest {
		l := bareLink(t, m)
		queue(l, modest)
		liars = append(liars, l)
	}
	slow.next(nil, batchSize)
	liars[0].Send(&wire.Widen{}) // asking for more is no progress
	queue(newcomer, 2*window)

	for name, l := range map[string]*Link{"short": short, "slow": slow, "new": newcomer, "latest liar's": liars[len(liars)-1]} {
		if wasCutOff(l) {
			t.Errorf("the %s queue was cut off", name)
		}
	}
	if !wasCutOff(liars[0]) || m.queued.Load() > maxQueuedInAll {
		t.Errorf("%d bytes are queued, %d of them for the first liar", m.queued.Load(), len(liars[0].messages))
	}
}
