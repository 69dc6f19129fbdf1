package sections

import (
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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/backoff"
	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/mesh/memnet"
	"mete/internal/state"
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
	host := must(mesh.NewHost(p.Network))
	s.Cleanup(host.Close)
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
	"always busy":           func(s *site, conn net.Conn) { conn.Write(encodeRefusal(busy, nil)) },
	"false referrals": func(s *site, conn net.Conn) {
		conn.Write(encodeRefusal(lacking, []referral{{referralHead{Member: 1 << 20}, ""}, {referralHead{Member: callee}, ""}, {referralHead{Member: fleet.NoMember}, "nowhere:1"}}))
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
		for _, n := range s.nodes { // the first buys, and can pass nothing on
			os.Remove(state.Dir(n.out))
			b := must(n.Get(t.Context(), n.shelf, s.section, s.read, nil))
			if !bytes.Equal(b.Bytes(), s.content()) {
				t.Error("the bytes are wrong")
			}
		}
	})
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
