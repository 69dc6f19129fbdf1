package mesh

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"mete/internal/mesh/record"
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

// sealed returns the two ends of one direction of a connection, with made-up secrets.
func sealed(t *testing.T) (*record.Sealer, *record.Reader) {
	end := func(client bool) (*record.Reader, *record.Sealer) {
		var secrets record.Secrets
		for _, side := range []string{"CLIENT", "SERVER"} {
			fmt.Fprintf(secrets.Capture(new(tls.Config)).KeyLogWriter, "%s_TRAFFIC_SECRET_0 00 %064d\n", side, 0)
		}
		r, s, err := secrets.TakeOver(tls.TLS_AES_128_GCM_SHA256, client)
		must(t, err)
		return r, s
	}
	_, s := end(true)
	r, _ := end(false)
	return s, r
}

func TestOnlyFastLinksGetLongWrites(t *testing.T) {
	for bytesPerSecond, want := range map[int64]int{0: 5, 5e6: 5, 12e6: 3, 1e12: 2} {
		conn := &recorder{}
		l := bareLink(t, &Mesh{host: &Host{process: new(process)}, beat: newBeat()})
		sealer, records := sealed(t)
		l.socket.Conn, l.socket.sealer, l.socket.recordBytes = conn, sealer, record.MaxContent
		queue(l, 5*batchSize-16<<10)
		data, size := bytes.Clone(l.messages), burstFor(bytesPerSecond, time.Second)
		for w := (writer{link: l}); len(l.messages) > 0; {
			batch := getBatch(size)
			*batch, _ = w.fill(*batch, size)
			must(t, l.socket.send(batch, size))
		}
		records.From(bytes.NewReader(slices.Concat(conn.writes...)), batchSize)
		got, err := io.ReadAll(records)
		must(t, err)
		if intact := bytes.Equal(got, data); !intact || len(conn.writes) != want {
			t.Errorf("at %d B/s: %d writes, want %d; intact: %t", bytesPerSecond, len(conn.writes), want, intact)
		}
	}
}
