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

func TestOnlyFastLinksGetLongWrites(t *testing.T) {
	const record = 16 << 10
	var data []byte
	for i := range 5 * batchSize / record {
		data = append(data, bytes.Repeat([]byte{byte(i)}, record)...)
	}
	for bytesPerSecond, want := range map[int64]int{0: 5, 5e6: 5, 12e6: 3, 1e12: 2} {
		conn := &recorder{}
		s := new(Mesh).newSocket(conn)
		s.setBurst(burstFor(bytesPerSecond, time.Second))
		must(t, s.gather(func() error {
			for part := range slices.Chunk(data, record) {
				_, err := s.Write(part)
				must(t, err)
			}
			return nil
		}))
		if intact := bytes.Equal(slices.Concat(conn.writes...), data); !intact || len(conn.writes) != want {
			t.Errorf("at %d B/s: %d writes, want %d; intact: %t", bytesPerSecond, len(conn.writes), want, intact)
		}
	}
}
