package sections

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/backoff"
	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/mesh/memnet"
	"mete/internal/source"
	"mete/internal/state"
	"mete/internal/throttle"
)

const (
	chunkSize, chunks = 100, 100
	chunkTime         = 2 * time.Millisecond
	// purchase is how long a node expects that many chunks to take.
	purchase = leastPurchase + chunks*time.Second/slowChunks
)

// A site has a vault with one section, and a fleet on a network in memory.
type site struct {
	*testing.T
	net     *memnet.Net
	seal    []byte
	section Section
	billed  atomic.Int64
	nodes   []*node
	// datasets has the names that nodes are to give theirs.
	datasets map[string]string
	limits   map[string]*throttle.Throttle // on the downloads of some nodes
}

type node struct {
	*Exchange
	name, out string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSite(t *testing.T) *site {
	s := &site{T: t, net: memnet.New(), seal: make([]byte, (chunks+2)*chunkSize)}
	rand.NewChaCha8([32]byte{}).Read(s.seal)
	s.section = Section{Offset: chunkSize + 7, Size: chunks*chunkSize - 10, ChunkSize: chunkSize}
	s.section.ID = sha256.Sum256(s.content())
	s.section.Sound = func(b *Body) bool { return sha256.Sum256(b.Bytes()) == s.section.ID }
	return s
}

func (s *site) content() []byte { return s.seal[s.section.Offset:][:s.section.Size] }

func (s *site) output() string {
	out := filepath.Join(s.TempDir(), "out")
	if err := os.Mkdir(state.Dir(out), 0o700); err != nil {
		s.Fatal(err)
	}
	return out
}

func (s *site) read(ctx context.Context, off int64, buf []byte, progress func(int)) error {
	for n := 0; n < len(buf); {
		if err := backoff.Sleep(ctx, chunkTime); err != nil {
			return err
		}
		s.billed.Add(1)
		n += copy(buf[n:min(n+chunkSize, len(buf))], s.seal[off+int64(n):])
		progress(n)
	}
	return nil
}

func (s *site) add(name string, p Place) {
	p.Network.Transport, p.Network.Listen = s.net.Machine(name), ":7000"
	p.Network.Download = s.limits[name]
	host := must(mesh.NewHost(p.Network))
	s.Cleanup(host.Close)
	if dataset := s.datasets[name]; dataset != "" {
		host = host.Dataset(dataset)
	}
	if err := host.Stay(p.Identity); err != nil {
		s.Fatal(err)
	}
	out := s.output()
	s.nodes = append(s.nodes, &node{NewExchange(host, out).Use(p), name, out})
}

// roster adds members in so many regions.
func (s *site) roster(members, regions int) {
	var peers []fleet.Peer
	keys := map[string]ed25519.PrivateKey{}
	for n := range members {
		name := fmt.Sprint("m", n)
		p := must(fleet.NewPeer(name, name+":7000", fmt.Sprint("r", n%regions)))
		p.Key, keys[name], _ = ed25519.GenerateKey(nil)
		peers = append(peers, p)
	}
	roster := must(fleet.NewRoster("seed", peers))
	for _, p := range roster.Peers {
		s.add(p.Name, Place{Roster: roster, Identity: must(fleet.NewIdentity(roster, keys[p.Name]))})
	}
}

// join adds nodes with no roster, that join these addresses.
func (s *site) join(nodes int, addresses ...string) {
	path := filepath.Join(s.TempDir(), "secret")
	if err := os.WriteFile(path, []byte(fleet.NewSecret()), 0o600); err != nil {
		s.Fatal(err)
	}
	secret := must(fleet.LoadSecret(path))
	roster := secret.Roster(nodes)
	for n := range nodes {
		name := fmt.Sprint("n", n)
		access := must(fleet.NewAccess(fleet.Files{Roster: func() (*fleet.Roster, error) { return roster, nil },
			Credential: func() (*fleet.Credential, error) { return secret.Issue(name) }}))
		s.add(name, Place{Roster: roster, Identity: must(access.Identity(roster, nil)), Region: fmt.Sprint(n % 3), Network: mesh.Network{Join: addresses}})
	}
}

// acquaint has each node with no roster know all the others.
func (s *site) acquaint() {
	for _, n := range s.nodes {
		for _, other := range s.nodes {
			if other != n {
				n.host.HearOf([]string{must(s.net.Machine(n.name).LookupHost(s.Context(), other.name))[0] + ":7000"})
			}
		}
	}
}

// get has nodes begin at even gaps, and returns how long the slowest took.
func (s *site) get(gap time.Duration, nodes ...*node) (longest time.Duration) {
	var mu sync.Mutex
	var running sync.WaitGroup
	for _, n := range nodes {
		running.Go(func() {
			began := time.Now()
			b, err := n.Get(s.Context(), n.shelf, s.section, s.read, nil)
			if err != nil {
				s.Errorf("%s: %v", n.name, err)
				return
			}
			defer b.Close()
			if names, _ := os.ReadDir(state.Dir(n.out)); !bytes.Equal(b.Bytes(), s.content()) || len(names) != 1 || names[0].Name() != string(Name(s.section.ID)) {
				s.Errorf("%s has other bytes, or has kept %v", n.name, names)
			}
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(gap)
	}
	running.Wait()
	return longest
}

func (s *site) expect(took, limit time.Duration, copies int64) {
	s.Helper()
	if billed := s.billed.Swap(0); billed > copies*chunks || took > limit {
		s.Errorf("it took %v and %d chunks, and should take at most %v and %d", took, billed, limit, copies*chunks)
	}
}

func TestOneNodeBuysAndNobodyWaits(t *testing.T) {
	for name, c := range map[string]struct {
		fleet func(*site)
		gap   time.Duration
	}{
		"groups, all at once": {func(s *site) { s.roster(2*groupSize, 1) }, 0},
		"regions, in turn":    {func(s *site) { s.roster(12, 3) }, 30 * time.Millisecond},
		"a region each":       {func(s *site) { s.roster(4, 4) }, 0},
		"no roster":           {func(s *site) { s.join(16, "n0:7000", "n1:7000") }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				c.fleet(s)
				late := len(s.nodes) - 1
				s.expect(s.get(c.gap, s.nodes[:late]...), chunks*chunkTime+time.Second/5, 1)
				time.Sleep(time.Hour)
				s.expect(s.get(0, s.nodes[late]), time.Second/10, 0)
			})
		})
	}
}

// A meeting point that has not seen the release does as well as any other.
func TestNobodyWaitsForANodeThatDoesNotWantTheSection(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.join(6, "n0:7000", "n1:7000")
		s.expect(s.get(0, s.nodes[2:]...), chunks*chunkTime+time.Second/10, 1)
	})
}

func TestTheOneNodeToJoinIsNoObstacle(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*site)
		limit  time.Duration
		copies int64
	}{
		"if it is the first itself": {func(s *site) { s.nodes[0].host.HearOf([]string{"n1:7000"}) }, time.Second / 2, 1},
		"if it is slow to answer": {func(s *site) {
			s.nodes = s.nodes[1:]
			s.net.Pause("n0")
			time.AfterFunc(farSilence+time.Second/2, s.net.Heal)
		}, purchase, 1},
		"if it has gone, as have all that were known": {func(s *site) {
			s.nodes = s.nodes[2:3]
			s.nodes[0].host.HearOf([]string{"n1:7000"})
			s.net.Refuse("n0", "n1")
		}, startsWithin + 2*time.Second, 1},
		"if it has died, and the others know each other": {func(s *site) {
			s.acquaint()
			s.nodes = s.nodes[1:]
			s.net.Refuse("n0")
		}, time.Second / 2, 1},
		"if it is frozen, and the others know each other": {func(s *site) {
			s.acquaint()
			s.nodes = s.nodes[1:]
			s.net.Pause("n0")
		}, 2 * time.Second, 2},
		"if it has the section, and is busy at first": {func(s *site) {
			point := s.nodes[0]
			s.nodes = s.nodes[1:2]
			point.shelf.Put(s.section.ID, s.content())
			point.host.Handle(Protocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
				readRequest(bufio.NewReader(conn))
				lies["always busy"](s, conn)
			})
			time.AfterFunc(time.Second/2, func() { point.host.Handle(Protocol, point.answer) })
		}, 2 * time.Second, 0},
		"if it starts last": {func(s *site) {
			s.nodes = s.nodes[1:]
			s.net.Refuse("n0")
			time.AfterFunc(time.Second, s.net.Heal)
		}, purchase, 1},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				s.join(6, "n0:7000")
				c.fault(s)
				s.expect(s.get(10*time.Millisecond, s.nodes...), c.limit, c.copies)
			})
		})
	}
}

func TestTheNodeToJoinNeedNotHaveTheDataset(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.datasets = map[string]string{"n0": "other", "n1": "ours", "n2": "ours", "n3": "ours"}
		s.join(4, "n0:7000")
		s.nodes[0].shelf.Put(s.section.ID, s.content()) // which is not for them
		took := s.get(0, s.nodes[1:]...)
		if s.billed.Load() == 0 {
			t.Error("another dataset's shelf was offered")
		}
		s.expect(took, chunks*chunkTime+time.Second/10, 1)
	})
}

// The nodes to join are far too busy for a call from each node, and the regions are 60 to 140 ms apart.
func TestAFleetWithNoRosterSparesItsNodesToJoinAndItsLongLinks(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.section.ChunkSize = len(s.seal) / 8 // so a copy for each region costs less than a chunk for each node
		s.join(3*groupSize+3, "n0:7000", "n1:7000", "n2:7000")
		s.acquaint()
		var calls atomic.Int64
		for i, n := range s.nodes {
			s.net.Locate(n.name, fmt.Sprint(i%3), []time.Duration{10, 20, 50}[i%3]*time.Millisecond)
			if i < 3 {
				n.host.Handle(Protocol, func(ctx context.Context, from mesh.Remote, conn net.Conn) {
					calls.Add(1)
					n.answer(ctx, from, conn)
				})
			}
		}
		s.expect(s.get(0, s.nodes[3:]...), 2*time.Second, 6)
		if calls.Load() > int64(len(s.nodes))/2 {
			t.Errorf("the nodes to join were called %d times", calls.Load())
		}
	})
}

// lies are what a node can answer in place of the truth.
var lies = map[string]func(s *site, conn net.Conn){
	"forged bytes": func(s *site, conn net.Conn) {
		conn.Write(append(appendFixed([]byte{byte(sending)}, span{Size: s.section.Size}), make([]byte, s.section.Size)...))
	},
	"a forged beginning": func(s *site, conn net.Conn) {
		conn.Write(append(appendFixed([]byte{byte(sending)}, span{Size: s.section.Size}), 1, 2, 3))
	},
	"a trickle": func(s *site, conn net.Conn) {
		_, err := conn.Write(appendFixed([]byte{byte(sending)}, span{Size: s.section.Size}))
		for n := 0; err == nil; n++ {
			time.Sleep(time.Second)
			_, err = conn.Write(s.content()[n : n+1])
		}
	},
	"a section without end": func(s *site, conn net.Conn) { conn.Write(appendFixed([]byte{byte(sending)}, span{Size: 1 << 60})) },
	"a promise":             func(s *site, conn net.Conn) { conn.Write([]byte{byte(coming)}); io.Copy(io.Discard, conn) },
	"silence":               func(s *site, conn net.Conn) { io.Copy(io.Discard, conn) },
	"always busy":           func(s *site, conn net.Conn) { conn.Write(refusal{place: 255}.encode(busy)) },
	"false referrals": func(s *site, conn net.Conn) {
		conn.Write(refusal{3, []referral{{referralHead{Member: 1 << 20}, ""}, {referralHead{Member: callee}, ""}, {referralHead{Member: fleet.NoMember}, "nowhere:1"}}}.encode(lacking))
	},
}

// All the other nodes lie, so this one must finish by itself.
func TestLiarsOnlyCostBoundedTime(t *testing.T) {
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				s.roster(3, 1)
				for _, liar := range s.nodes[1:] {
					liar.host.Handle(Protocol, func(ctx context.Context, from mesh.Remote, conn net.Conn) {
						conn.Read(make([]byte, 1024))
						lie(s, liar.host.Stream(ctx, from, conn))
					})
				}
				s.expect(s.get(0, s.nodes[0]), 3*purchase+time.Second, 1)
				time.Sleep(3 * time.Second) // for a trickle to end
			})
		})
	}
}

// The node that the others wait for is stopped in mid-purchase.
func TestAKilledBuyerIsReplacedByOne(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.roster(10, 1)
		first := s.nodes[0]
		ctx, stop := context.WithTimeout(t.Context(), chunks*chunkTime/2)
		defer stop()
		go first.Get(ctx, first.shelf, s.section, s.read, nil)
		time.Sleep(chunks * chunkTime / 8)
		s.expect(s.get(0, s.nodes[1:]...), 2*chunks*chunkTime, 2)
	})
}

func TestAStalledBuyerCostsTheOthersASecondOrTwo(t *testing.T) {
	for name, c := range map[string]struct {
		fleet  func(*site)
		frozen bool
	}{
		"slow, in a roster":   {func(s *site) { s.roster(6, 1) }, false},
		"frozen, in a roster": {func(s *site) { s.roster(6, 1) }, true},
		"slow, with none":     {func(s *site) { s.join(6, "n5:7000") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				c.fleet(s)
				first := s.nodes[0]
				go first.Get(t.Context(), first.shelf, s.section, func(ctx context.Context, _ int64, _ []byte, _ func(int)) error {
					<-ctx.Done()
					return ctx.Err()
				}, nil)
				if time.Sleep(time.Second / 10); c.frozen {
					defer time.AfterFunc(time.Second/10, func() { s.net.Pause(first.name) }).Stop()
				}
				s.expect(s.get(0, s.nodes[1:]...), purchase-time.Second/10, 1)
			})
		})
	}
}

// A purchase takes 20 s, so the nodes at the places 1, 2 and 3 buy too.
func TestASlowVaultMakesFewNodesBuy(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.roster(12, 1)
		s.section.ChunkSize = 1 // which makes each node's patience long
		var buyers atomic.Int64
		var running sync.WaitGroup
		for _, n := range s.nodes {
			running.Go(func() {
				must(n.Get(t.Context(), n.shelf, s.section, func(_ context.Context, off int64, buf []byte, _ func(int)) error {
					copy(buf, s.seal[off:])
					return nil
				}, func() error {
					buyers.Add(1)
					time.Sleep(20 * time.Second)
					return nil
				})).Close()
			})
		}
		if running.Wait(); buyers.Load() > 4 {
			t.Errorf("%d nodes have bought", buyers.Load())
		}
	})
}

func TestANodeThatMayNotBuyWaitsForOneThatDoes(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.roster(2, 1)
		first, capped := s.nodes[0], s.nodes[1]
		go first.Get(t.Context(), first.shelf, s.section, s.read, func() error { time.Sleep(2 * deputyWait); return nil })
		time.Sleep(time.Second / 10)
		must(capped.Get(t.Context(), capped.shelf, s.section, func(context.Context, int64, []byte, func(int)) error { return source.ErrCeiling }, nil)).Close()
	})
}

func TestATransferResumes(t *testing.T) {
	for name, c := range map[string]struct{ kill, spoil bool }{"after a stop": {}, "after a kill": {kill: true}, "unless the disk has spoilt it": {spoil: true}} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				s.roster(2, 1)
				sender, n := s.nodes[0], s.nodes[1]
				sender.host.Handle(Protocol, func(_ context.Context, _ mesh.Remote, conn net.Conn) {
					readRequest(bufio.NewReader(conn))
					conn.Write(append(appendFixed([]byte{byte(sending)}, span{Size: s.section.Size}), s.content()[:1000]...))
					io.Copy(io.Discard, conn)
				})
				ctx, stop := context.WithTimeout(t.Context(), firstPoll/2)
				defer stop()
				killed := s.output() // has what a kill in mid-transfer leaves
				time.AfterFunc(firstPoll/4, func() { must(0, os.CopyFS(filepath.Join(killed, "state"), os.DirFS(state.Dir(n.out)))) })
				if _, err := n.Get(ctx, n.shelf, s.section, s.read, nil); err == nil {
					t.Fatal("it has finished")
				} else if c.kill {
					must(0, errors.Join(os.RemoveAll(state.Dir(n.out)), os.Rename(filepath.Join(killed, "state"), state.Dir(n.out))))
				}
				// The sender's beginning is now wrong, so only a node that goes on from its own can do without the vault.
				content := slices.Concat(make([]byte, 1000), s.content()[1000:])
				if c.spoil {
					path := n.shelf.received(s.section.ID)[0]
					content = s.content()
					os.WriteFile(path, slices.Concat([]byte("rot"), must(os.ReadFile(path))[3:]), 0o600)
				}
				sender.shelf.Put(s.section.ID, content)
				sender.host.Handle(Protocol, sender.answer)
				s.expect(s.get(0, n), time.Second, map[bool]int64{true: 1}[c.spoil])
			})
		})
	}
}

func TestANodeWithNoPeerFinishes(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*memnet.Net, ...string)
		limit time.Duration
	}{"refused": {(*memnet.Net).Refuse, time.Second / 4}, "paused": {(*memnet.Net).Pause, 9 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				s.roster(8, 1)
				for _, other := range s.nodes[1:] {
					c.fault(s.net, other.name)
				}
				s.expect(s.get(0, s.nodes[0]), c.limit, 1)
			})
		})
	}
}

func TestAPurchaseResumes(t *testing.T) {
	for name, c := range map[string]struct {
		// stop is called in a read that has brought some chunks. It returns the output that the next run finds.
		stop   func(s *site, out string) string
		billed int64
	}{
		"after a stop": {func(_ *site, out string) string { return out }, chunks},
		"after a kill": {func(s *site, out string) string {
			time.Sleep(2 * time.Second)
			left := s.output()
			os.CopyFS(state.Dir(left), os.DirFS(state.Dir(out)))
			return left
		}, chunks},
		"unless the disk has spoilt it": {func(s *site, out string) string {
			os.WriteFile((Name(s.section.ID) + boughtSuffix).In(state.Dir(out)), []byte("rot"), 0o600)
			return out
		}, 2 * chunks},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				out := s.output()
				_, err := ShelfOf(out).Buy(t.Context(), s.section, func(ctx context.Context, off int64, buf []byte, progress func(int)) error {
					s.read(ctx, off, buf[:20*chunkSize], progress)
					out = c.stop(s, out)
					return context.Canceled
				})
				if !errors.Is(err, context.Canceled) {
					t.Fatal(err)
				}
				b := must(ShelfOf(out).Buy(t.Context(), s.section, s.read))
				defer b.Close()
				if !bytes.Equal(b.Bytes(), s.content()) || s.billed.Load() != c.billed {
					t.Errorf("%d chunks were billed, and not %d; or the bytes are wrong", s.billed.Load(), c.billed)
				}
			})
		})
	}
}

func TestADiskThatTakesNothingStopsNothing(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.roster(2, 1)
		for _, n := range slices.Concat(s.nodes, s.nodes) {
			os.Remove(state.Dir(n.out))
			b := must(n.Get(t.Context(), n.shelf, s.section, s.read, nil))
			if !bytes.Equal(b.Bytes(), s.content()) {
				t.Error("the bytes are wrong")
			}
		}
		s.expect(0, 0, 1)
	})
}

func TestAResumedTransferEndsOnADiskThatRefusesWrites(t *testing.T) {
	s := newSite(t)
	out := s.output()
	if err := os.WriteFile((Name(s.section.ID) + state.Name(fmt.Sprint(receivedInfix, s.section.Size))).In(state.Dir(out)), s.content()[:1000], 0o600); err != nil {
		t.Fatal(err)
	}
	var r receiver
	r.init(ShelfOf(out), s.section, nil)
	r.body.file.Close() // so that each write fails
	if r.end() != nil {
		t.Error("a part has passed for the whole")
	}
}

func TestANodeIsSoughtOnlyWhileACallerMayBeOnItsWay(t *testing.T) {
	const slowly = 100 // bytes a second, at which the section takes about a minute
	stalled := func(ctx context.Context, _ int64, _ []byte, _ func(int)) error {
		<-ctx.Done()
		return ctx.Err()
	}
	for name, c := range map[string]struct {
		rate     int64
		pausedAt time.Duration
		sought   time.Duration // for so long after the caller's end or its pause
	}{
		"a caller that is served at once": {sought: mesh.SettlesWithin},
		"a slow reader":                   {rate: slowly, sought: returnsWithin},
		"a slow reader that freezes":      {rate: slowly, pausedAt: 2*beatEvery + time.Second, sought: goneAfter + returnsWithin - time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			faketime.Test(t, func(t *testing.T) {
				s := newSite(t)
				if c.rate > 0 {
					s.limits = map[string]*throttle.Throttle{"n1": throttle.New(throttle.Constant(c.rate))}
				}
				s.join(2, "n0:7000")
				sender, caller := s.nodes[0], s.nodes[1]
				if sender.shelf.Put(s.section.ID, s.content()); sender.Sought() {
					t.Fatal("it is sought before any call")
				}
				ctx, stop := context.WithCancel(t.Context())
				var calling sync.WaitGroup
				defer calling.Wait()
				defer stop()
				began, took := time.Now(), make(chan time.Duration, 1)
				calling.Go(func() {
					defer func() { took <- time.Since(began) }()
					if b, err := caller.Get(ctx, caller.shelf, s.section, stalled, nil); err == nil {
						b.Close()
					} else if c.pausedAt == 0 {
						t.Error(err)
					}
				})
				if c.pausedAt > 0 {
					time.AfterFunc(c.pausedAt, func() { s.net.Partition([]string{"n0"}, []string{"n1"}) })
				}
				for time.Sleep(time.Second); sender.Sought() && time.Since(began) < time.Hour; {
					time.Sleep(time.Second / 4)
				}
				stayed, last := time.Since(began), c.pausedAt
				if last == 0 {
					last = <-took
				}
				if (stayed - last - c.sought).Abs() > time.Second/2 {
					t.Errorf("it is sought for %v, want %v after %v", stayed, c.sought, last)
				}
			})
		})
	}
}

func TestADamagedSectionIsNotKept(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.content()[0]++
		out := s.output()
		_, err := ShelfOf(out).Buy(t.Context(), s.section, s.read)
		if names, _ := os.ReadDir(state.Dir(out)); !errors.Is(err, ErrDamaged) || len(names) > 0 {
			t.Errorf("the error is %v, and the files are %v", err, names)
		}
	})
}
