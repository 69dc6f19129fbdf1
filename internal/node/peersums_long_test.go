package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mete/internal/state"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/pipeline"
	"mete/internal/protocol/step"
	"mete/internal/resolve"

	"mete/internal/wire"
)

// A teller is the part of a node that asks for sums and tells them. It sends a piece right behind its answer.
type teller struct {
	*Node
	fail func(error)
}

func (e teller) Up(l *mesh.Link) {
	e.askForSums(l)
	l.Flush()
}

func (e teller) Message(l *mesh.Link, m wire.Message) {
	if sums, ok := m.(*wire.Sums); !ok {
		e.fail(errors.New("a piece came ahead of the sums"))
	} else if e.takeSums(l, sums); len(sums.List) == 0 {
		l.Serve(0, 1, wire.Check{})
		l.Flush()
	}
}

func (e teller) Down(*mesh.Link)                            { e.fail(errors.New("the link was closed")) }
func (e teller) DialFailed(_ int, _ bool, err error)        { e.fail(err) }
func (teller) Trickle(*mesh.Link, float64)                  {}
func (teller) ReadPiece(int, int, []byte) bool              { return true }
func (teller) Step(time.Duration, step.Event) []step.Effect { return nil }

// Sums with many parts stand in for a tree of 300,000 files. They come to more than a link's queue, or all queues, may hold.
func TestAListOfSumsOfAnyLengthArrivesAheadOfThePieces(t *testing.T) {
	for name, visit := range map[string]bool{"on a link of the swarm": false, "on a visit": true} {
		t.Run(name, func(t *testing.T) {
			l, dir := newLoner(t), t.TempDir()
			port, err := net.Listen("tcp", "127.0.0.1:0") // held, so that the same port at the next address is free
			l.must(err)
			defer port.Close()
			addr := fmt.Sprint("127.0.0.2:", port.Addr().(*net.TCPAddr).Port)
			roster, err := fleet.Init(strings.NewReader("asks 127.0.0.1:1 r\ntells "+addr+" r\n"), dir)
			l.must(err)
			spec := job.Spec{Peers: 2, ChunkSize: 1, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}}
			for n := range 3000 {
				spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: fmt.Sprintf("f%04d", n), Size: 1, Version: "1"}))
			}
			ctx, stop := context.WithCancelCause(t.Context())
			start := func(name, listen string) teller {
				j, err := job.New(spec)
				l.must(err)
				key, err := fleet.LoadKey(fleet.KeyPath(dir, name))
				l.must(err)
				identity, err := fleet.NewIdentity(roster, key)
				l.must(err)
				cfg := Config{Resolved: resolve.Resolved{Job: j, Home: filepath.Join(dir, name)}, Log: slog.New(slog.DiscardHandler)}
				lock, err := state.Lock(nil, cfg.Home)
				l.must(err)
				t.Cleanup(func() { lock.Close() })
				e := teller{&Node{cfg: cfg, job: j, peerSums: newPeerSums(cfg), sums: pipeline.NewSumNotes(cfg.Resolved, cfg.Log), stop: stop}, stop}
				e.machine = e
				e.mesh, err = mesh.Listen(mesh.Config{Network: mesh.Network{Listen: listen}, Roster: roster, Identity: identity,
					PieceSize: 1, MaxPoll: wire.MaxPoll(spec.Files.Len()), Handler: e})
				l.must(err)
				e.mesh.Start()
				t.Cleanup(e.mesh.Close)
				return e
			}
			asks := start("asks", "127.0.0.1:0")
			spec.Files = dataset.ListOf(spec.Files.Clone())
			for n := range spec.Files.Len() {
				spec.Files.Slice()[n].Checksum = dataset.NewChecksum(dataset.CRC32, fmt.Sprintf("%08x", n)).WithParts(strings.Repeat("5242880,", 750) + "1")
			}
			tells := start("tells", addr)
			if visit {
				asks.mesh.Visit(1, time.Hour)
			} else {
				asks.mesh.Dial(1)
			}
			if <-ctx.Done(); context.Cause(ctx) != ErrNewSums {
				t.Fatal(context.Cause(ctx))
			}
			j, err := depot.WithHeardSums(asks.job, asks.cfg.Home)
			if l.must(err); !maps.Equal(depot.WeakSums(j).Sums, depot.WeakSums(tells.job).Sums) {
				t.Errorf("it has noted %d sums of %d, or wrong ones", len(depot.WeakSums(j).Sums), spec.Files.Len())
			}
		})
	}
}
