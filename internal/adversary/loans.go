package adversary

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"mete/internal/mesh"
)

// lendFalsely is the mesh.Service with which every liar answers a call for a loan. It agrees to lend whatever is asked for,
// and then forges all of it at once, forges it a byte at a time, or says nothing more.
func lendFalsely(host *mesh.Host) mesh.Service {
	return func(ctx context.Context, from mesh.Remote, call net.Conn) {
		ctx, hangUp := context.WithCancel(ctx)
		defer hangUp()
		conn := host.Stream(ctx, from, call)
		go func() {
			io.Copy(io.Discard, conn)
			hangUp()
		}()
		// Zeros grant the loan, name no other borrower, grant each request, and are its bytes.
		zeros, gap := make([]byte, 64<<10), time.Duration(0)
		if way := rand.IntN(3); way > 0 {
			zeros, gap = zeros[:2], []time.Duration{time.Second, time.Hour}[way-1]
		}
		for _, err := conn.Write(zeros); err == nil; _, err = conn.Write(zeros) {
			select {
			case <-time.After(gap):
			case <-ctx.Done():
			}
		}
	}
}
