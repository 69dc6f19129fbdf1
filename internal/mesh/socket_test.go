package mesh

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"
)

// A recorder is a connection that keeps each write.
type recorder struct {
	net.Conn
	writes [][]byte
}

func (r *recorder) Write(b []byte) (int, error) {
	r.writes = append(r.writes, bytes.Clone(b))
	return len(b), nil
}

// inRecords writes to a socket as TLS would.
type inRecords struct{ *socket }

func (r inRecords) Write(b []byte) (int, error) {
	for record := range slices.Chunk(b, 16<<10) {
		if _, err := r.socket.Write(record); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func TestOnlyFastLinksGetLongWrites(t *testing.T) {
	for bytesPerSecond, want := range map[int64]int{0: 5, 5e6: 5, 12e6: 3, 1e12: 2} {
		conn := &recorder{}
		l := bareLink(t, &Mesh{host: &Host{process: new(process)}, beat: newBeat()})
		l.socket.Conn = conn
		queue(l, 5*batchSize-16<<10)
		data, size := bytes.Clone(l.messages), burstFor(bytesPerSecond, time.Second)
		for w := (writer{link: l}); len(l.messages) > 0; {
			batch := getBatch(size)
			*batch, _ = w.fill(*batch, size)
			must(t, l.socket.send(inRecords{l.socket}, batch, size))
		}
		if intact := bytes.Equal(slices.Concat(conn.writes...), data); !intact || len(conn.writes) != want {
			t.Errorf("at %d B/s: %d writes, want %d; intact: %t", bytesPerSecond, len(conn.writes), want, intact)
		}
	}
}
