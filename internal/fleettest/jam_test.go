package fleettest

import (
	"context"
	"crypto/tls"
	"io"
	"sync"
	"testing"
	"time"

	"mete/internal/backoff"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/wire"
)

// jam has a member call p1 until ctx ends. It sends junk on each call, and waits to be hung up on.
func jam(ctx context.Context, f *Fleet, liar *Peer) {
	roster, _ := fleet.Load(fleet.RosterPath(f.Dir))
	key, _ := fleet.LoadKey(liar.key)
	id, _ := fleet.NewIdentity(roster, key)
	for backoff.Sleep(ctx, time.Second) == nil {
		if conn, err := f.Net.Machine(liar.Name).DialContext(ctx, "tcp", roster.Peers[1].Addr); err == nil {
			untie := context.AfterFunc(ctx, func() { conn.Close() })
			secure := tls.Client(conn, mesh.Client(id, 1, mesh.SwarmProtocol))
			secure.Write(wire.AppendFrame(nil, &wire.Piece{Data: make([]byte, 16000)}))
			io.Copy(io.Discard, secure)
			untie()
			conn.Close()
		}
	}
}

func TestCallersTakeAtMostHalfOfTheDownloadLimit(t *testing.T) {
	Run(t, 60, func(f *Fleet) {
		f.Vault.Put("a", Chunks(500, "a"))
		f.Peers[0].Get("--overdraft", "all")
		f.Peers[0].AwaitDone()
		ctx, stop := context.WithCancel(f.Context())
		var liars sync.WaitGroup
		defer liars.Wait()
		defer stop()
		for _, liar := range f.Peers[2:] {
			liars.Go(func() { jam(ctx, f, liar) })
		}
		began := time.Now()
		f.Peers[1].Get("--download-limit", "50kB")
		if f.Peers[1].AwaitDone(); time.Since(began) > 80*time.Second { // 20 s at half the limit, and the rest to find p0
			f.Errorf("ten seconds' worth took %v", time.Since(began))
		}
	})
}
