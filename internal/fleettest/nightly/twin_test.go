package nightly

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	. "mete/internal/fleettest"
	"mete/internal/state"
	"mete/internal/testsize"
)

var twinSeeds = flag.Int("twin-seeds", 4, "how many series of nights to play with twins")

// twinNights is a fleet of agents on a tree that has one large file and many small ones.
type twinNights struct {
	*Fleet
	rng    *rand.Rand
	sealed bool
	flags  []string
	large  []byte
	sums   map[string]string // of each version that has been current
}

func (n *twinNights) random(size int) []byte {
	return Chunks(size/ChunkSize+1, fmt.Sprint(n.rng.Uint64()))[:size]
}

// release publishes what the vault has, and waits until every agent shows it and has a twin again.
func (n *twinNights) release() {
	n.Vault.Put("large", n.large)
	if n.sealed {
		n.Mete("seal", n.Vault.URL("publisher"), "--out", filepath.Join(n.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
	}
	n.Vault.TakeBill()
	for _, p := range n.Peers {
		if p.Process == nil || p.Exited() {
			p.Agent(n.flags...)
		} else {
			p.Signal(syscall.SIGUSR1)
		}
	}
	var earlier []string
	for _, sum := range n.sums {
		earlier = append(earlier, sum)
	}
	for _, p := range n.Peers {
		p.AwaitCurrent(earlier...)
		if !Until(func() bool { _, err := os.Stat(n.twin(p)); return err == nil }) {
			n.Fatalf("%s has built no twin:\n%s", p.Name, p.Output())
		}
		n.sums[n.current(p)] = n.Vault.Sum()
	}
	for version, want := range n.sums {
		if got, err := TreeSum(version); err == nil && got != want {
			n.Fatalf("%s has changed since it was in use", version)
		}
	}
}

func (n *twinNights) current(p *Peer) string {
	version, err := filepath.EvalSymlinks(filepath.Join(p.Out, "current"))
	n.Must(err)
	return version
}

func (n *twinNights) twin(p *Peer) string { return state.Twin.In(state.Dir(n.current(p))) }

func (n *twinNights) change() {
	switch at := n.rng.IntN(len(n.large) - 5000); n.rng.IntN(5) {
	case 0:
		n.large = append(n.large, n.random(5000)...)
	case 1:
		n.large = n.large[:len(n.large)-5000]
	case 2:
		n.large = slices.Insert(n.large, len(n.large)-at/50, n.random(77)...)
	default:
		copy(n.large[at:], n.random(5000))
	}
	for range 3 {
		n.Vault.Put(fmt.Sprintf("small/%d/%d", n.rng.IntN(4), n.rng.IntN(30)), n.random(100+n.rng.IntN(2)))
	}
}

// spoil damages a file of a twin, in a way that may or may not show in its stamp.
func (n *twinNights) spoil(p *Peer) {
	name := filepath.Join(n.twin(p), []string{"large", "small/0/0"}[n.rng.IntN(2)])
	info, err := os.Stat(name)
	if err != nil {
		return // it is linked when it is needed
	}
	data, err := os.ReadFile(name)
	n.Must(err)
	switch n.rng.IntN(3) {
	case 0:
		data[n.rng.IntN(len(data))]++
	case 1:
		data = data[:len(data)/2]
	case 2:
		clear(data)
	}
	n.Must(os.WriteFile(name, data, 0))
	n.Must(os.Chtimes(name, info.ModTime(), info.ModTime()))
}

// Each night must patch the twin's own file. One agent's twin is damaged, which must cost nothing but time.
func TestANightPatchesTheTwinAndNoKeptVersion(t *testing.T) {
	t.Parallel()
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testsize.Sample(t, 5)
			Run(t, 3, func(f *Fleet) {
				n := &twinNights{Fleet: f, rng: rand.New(rand.NewPCG(uint64(seed), 0)), sealed: seed%2 == 0, sums: map[string]string{},
					flags: []string{"--every", "1h", "--settle", "0s", "--keep", "3", fmt.Sprint("--hard-links=", seed%4 >= 2)}}
				if seed%3 != 1 {
					n.flags = append(n.flags, "--fresh", "24h")
				}
				n.large = n.random(4<<20 + 100_000)
				for i := range 120 {
					f.Vault.Put(fmt.Sprintf("small/%d/%d", i%4, i/4), n.random(100))
				}
				for n.release(); len(n.sums) < 3*len(f.Peers); {
					twin, err := os.Stat(filepath.Join(n.twin(f.Peers[0]), "large"))
					f.Must(err)
					n.spoil(f.Peers[1])
					if n.rng.IntN(2) == 0 {
						f.Peers[2].Stop()
					}
					n.change()
					n.release()
					if now, err := os.Stat(filepath.Join(n.current(f.Peers[0]), "large")); err != nil || !os.SameFile(twin, now) {
						f.Errorf("the large file is not the twin's: %v", err)
					}
					if bill := f.Vault.TakeBill().Total; n.sealed && bill > len(n.large)/ChunkSize/5 {
						f.Errorf("a small change cost %d chunks", bill)
					}
				}
			})
		})
	}
}

func TestAnAgentKeepsOneTwinAndThatOfTheVersionInUse(t *testing.T) {
	runKeeper(t, []string{"--keep", "3", "--hard-links=false"}, func(k keeper) {
		awaitTwin := func(want string) {
			k.Helper()
			var have []string
			if !Until(func() bool {
				names, _ := filepath.Glob(filepath.Join(k.Out, "versions", ".*", string(state.Twin)+"*", "db"))
				have = nil
				for _, name := range names {
					text, _ := os.ReadFile(name)
					have = append(have, string(text))
				}
				return slices.Equal(have, []string{want})
			}) {
				k.Fatalf("the twins hold %q, and there should be one of %s", have, want)
			}
		}
		awaitTwin("A")
		k.release("BC")
		awaitTwin("C")
		k.turnTo("A")
		awaitTwin("A")
		k.release("D")
		if awaitTwin("D"); k.shown() != "D" {
			k.Fatalf("it shows %s", k.shown())
		} else if _, releases := k.kept(); releases != "ACD" {
			k.Fatalf("it keeps %s", releases)
		}
	})
}

// The crash rule's hash is not cryptographic, so a publisher's two versions of a piece can have one root.
func TestAChangeThatKeepsItsPiecesRootReachesEveryPeer(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		n := &twinNights{Fleet: f, rng: rand.New(rand.NewPCG(1, 1)), sums: map[string]string{}, flags: []string{"--every", "1h", "--settle", "0s", "--hard-links=false"}}
		n.large = n.random(500_000)
		copy(n.large, "\xb8\xfe\x6c\x39\x10") // these words equal XXH3's key, so their neighbours are only added up
		copy(n.large[64:], "\x7c\x01\x81\x2c\x10")
		n.release()
		before := xxh3.Hash128(n.large[:ChunkSize])
		if n.large[4], n.large[68] = 0x11, 0x0f; xxh3.Hash128(n.large[:ChunkSize]) != before {
			f.Fatal("the two versions do not collide")
		}
		n.release()
	})
}

func TestASmallFileThatHasRottedInTheTwinIsTakenFromTheVersionInUse(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		n := &twinNights{Fleet: f, rng: rand.New(rand.NewPCG(1, 0)), sums: map[string]string{}, flags: []string{"--every", "1h", "--settle", "0s", "--hard-links=false"}}
		n.large = n.random(4<<20 + 100_000)
		for i := range 120 {
			f.Vault.Put(fmt.Sprintf("small/%03d", i), n.random(100))
		}
		n.release()
		for _, name := range []string{"small/049", "small/051"} { // at least one shares a pack with the file that changes
			path := filepath.Join(n.twin(f.Peers[0]), name)
			info, err := os.Stat(path)
			f.Must(err)
			f.Must(os.WriteFile(path, make([]byte, 100), 0))
			f.Must(os.Chtimes(path, info.ModTime(), info.ModTime()))
		}
		f.Vault.Put("small/050", n.random(100))
		n.release()
		if read := f.Vault.TakeBill().ByFile; read["small/049"]+read["small/051"] > 0 {
			f.Errorf("the vault has served %v", read)
		}
	})
}
