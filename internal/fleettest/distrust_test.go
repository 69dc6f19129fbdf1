package fleettest

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/state"
	"mete/internal/testsize"
)

// These tests try to make a later job believe damaged bytes that an earlier one saved.

var (
	damagedSequences = flag.Int("damaged-sequences", 2, "how many sequences of runs with damaged reads to play")
	firstDamaged     = flag.Int("first-damaged-sequence", 0, "the seed of the first of those")
)

// proofFlags makes a manifest of the vault's data.
func proofFlags(f *Fleet, p proof) []string {
	data, seal := filepath.Join(f.Dir, DataName), filepath.Join(f.Dir, "seal")
	switch p {
	case noProof:
		return nil
	case hashes:
		var list strings.Builder
		f.Must(EachFile(data, func(name string, data []byte) {
			fmt.Fprintf(&list, "%x  %s\n", sha256.Sum256(data), filepath.Base(name))
		}))
		return []string{"--checksums", f.WriteFile("sums", []byte(list.String()))}
	case vaultsSeal:
		f.Mete("seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), f.Vault.URL("sealer"))
	default:
		f.Mete("seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
	}
	return []string{"--seal", seal}
}

func (p *Peer) hasExactCopy(below string) bool {
	sum, _ := TreeSum(filepath.Join(p.Out, below))
	return sum == p.fleet.Vault.Sum()
}

// The first version has a damaged read, and a seal or a hash mends that. The older version is still kept when the proof is left out again.
func TestAMendedCopyDoesNotGoBackToAKeptVersionsDamage(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]proof{"a hash": hashes, "a seal": vaultsSeal} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				var damage Flipper
				p := f.Peers[0]
				sync := func(release string, flags ...string) {
					p.Agent(append(flags, "--settle", "0s")...).Await(switchedEvent)
					if p.Stop(); release != "1" && !p.hasExactCopy("current") {
						f.Fatalf("release %s is not exact", release)
					}
				}
				f.Vault.Put("a", Chunks(100, "a"))
				f.Vault.Put("release", []byte("1"))
				f.Vault.Intercept(damage.Serve)
				damage.Always("/a", 5)
				sync("1")
				damage.Set(nil)
				f.Vault.Put("release", []byte("2"))
				sync("2", proofFlags(f, mend)...)
				f.Vault.Put("release", []byte("3"))
				sync("3")
			})
		})
	}
}

// As above, but the agent is stopped after it has mended the damage: while another file's
// reads are still out, or once it has published the copy and has yet to compact its log of facts. The mended file may then be lost.
func TestAMendOutlastsAStopBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]proof{"a hash": hashes, "a seal": vaultsSeal} {
		for n := range 4 {
			published, lost := n%2 == 1, n >= 2
			t.Run(fmt.Sprintf("%s, published: %t, lost: %t", name, published, lost), func(t *testing.T) {
				Run(t, 1, func(f *Fleet) {
					var damage Flipper
					p := f.Peers[0]
					f.Vault.Put("a", Chunks(100, "a"))
					f.Vault.Intercept(damage.Serve)
					damage.Always("/a", 5)
					p.Agent("--settle", "0s").Await(switchedEvent)
					p.Stop()
					damage.Set(nil)
					f.Vault.Put("z", Chunks(400, "z"))
					flags := append(proofFlags(f, mend), "--settle", "0s")
					p.Agent(append(flags, "--max-reads", "300")...).Await(`"event":"waiting"`)
					p.Stop()
					staged, _ := filepath.Glob(filepath.Join(p.Out, "versions", ".0002*", "*", "a"))
					if !slices.ContainsFunc(staged, func(path string) bool {
						data, _ := os.ReadFile(path)
						return slices.Equal(data, Chunks(100, "a"))
					}) {
						f.Fatalf("the damage is not mended in %q, so the test would show nothing", staged)
					}
					if published {
						logs, err := filepath.Glob(filepath.Join(p.Out, "versions", ".0002*", string(state.Facts)+"*"))
						if f.Must(err); len(logs) != 2 {
							f.Fatalf("the logs are %q", logs)
						}
						uncompacted := map[string][]byte{}
						for _, path := range logs {
							uncompacted[path], err = os.ReadFile(path)
							f.Must(err)
						}
						p.Agent(flags...).Await(switchedEvent)
						p.Stop()
						for path, log := range uncompacted {
							f.Must(os.WriteFile(path, log, 0o600))
						}
						staged = []string{filepath.Join(p.Out, "current", "a")}
					}
					for i := 0; lost && i < len(staged); i++ {
						f.Must(os.Remove(staged[i]))
					}
					f.Vault.Put("release", []byte("3"))
					p.Agent("--settle", "0s").Await(switchedEvent)
					if p.Stop(); !p.hasExactCopy("current") {
						f.Error("the copy has the first version's damage again")
					}
				})
			})
		}
	}
}

// A flag that gives the file another name must not hide from later runs that the file has failed its hash.
func TestAFailedHashCountsUnderEveryNameOfTheFile(t *testing.T) {
	t.Parallel()
	canonical := []string{"--canonical", "/usual/"}
	for name, c := range map[string]struct{ failing, last []string }{
		"no flag":                 {},
		"--canonical from then":   {canonical, canonical},
		"--canonical only then":   {canonical, nil},
		"--canonical only after":  {nil, canonical},
		"--ignore-etags for then": {[]string{"--ignore-etags"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				var damage Flipper
				p := f.Peers[0]
				f.Vault.Put("a", Chunks(flagChunks, "a"))
				f.Vault.Intercept(damage.Serve)
				damage.Always("/a", 5)
				stopAtCeiling(f, flagChunks-1, proofFlags(f, hashes)...)
				p.Get(slices.Concat(proofFlags(f, hashes), c.failing)...).AwaitExit(1)
				damage.Set(nil)
				p.Get(c.last...)
				if Until(p.Exited); p.Count(DoneEvent) > 0 && !p.hasExactCopy("") {
					f.Error("it says done with the bytes that failed")
				}
			})
		})
	}
}

// A damagedSequence is some runs of five members, of which only the first ever gets damaged answers from the vault.
type damagedSequence struct {
	*Fleet
	*rand.Rand
	command, below string
	tainted        bool // some disk may have damaged bytes that nothing has shown up since
	cloned         bool // the second member has had a copy of the first one's disk
}

func (s *damagedSequence) disturb() {
	first, twin, p := s.Peers[0], s.Peers[1], s.Peers[s.IntN(len(s.Peers))]
	switch s.IntN(7) {
	case 0:
		s.Log("changing b")
		s.Vault.Put("b", Chunks(2, fmt.Sprint(s.Int())))
	case 1:
		if s.command == "get" {
			s.Log("copying the first disk")
			for _, path := range []func(string) string{state.Dir, filepath.Clean} {
				s.Must(os.RemoveAll(path(twin.Out)))
				if _, err := os.Stat(path(first.Out)); err == nil {
					s.Must(os.CopyFS(path(twin.Out), os.DirFS(path(first.Out))))
				}
			}
			s.cloned = true
		}
	case 2, 3:
		name, cut := []string{string(state.Facts), string(state.FactsCopy)}[s.IntN(2)], s.Float64()
		s.Log("cutting", p.Name, name, cut)
		logs, _ := filepath.Glob(filepath.Join(p.Out, "versions", ".*", name))
		for _, log := range append(logs, filepath.Join(state.Dir(p.Out), name)) {
			if info, err := os.Stat(log); err == nil && s.intact(log) {
				s.Must(os.Truncate(log, int64(cut*float64(info.Size()))))
			}
		}
	}
}

// intact reports whether both files of a log have the same size. To lose the end of both is more than mete allows for.
func (s *damagedSequence) intact(log string) bool {
	one, err1 := os.Stat(state.Facts.In(filepath.Dir(log)))
	other, err2 := os.Stat(state.FactsCopy.In(filepath.Dir(log)))
	return err1 == nil && err2 == nil && one.Size() == other.Size()
}

func (s *damagedSequence) run(n int) {
	level, proof, damaged := []int{0, 0, 1, 1, 2}[s.IntN(5)], []proof{noProof, noProof, noProof, hashes, vaultsSeal}[s.IntN(5)], n == 0 || n == 1 && s.IntN(2) == 0
	flags := slices.Concat(declarations[level], proofFlags(s.Fleet, proof), map[string][]string{"get": stay, "agent": {"--settle", "0s", "--keep", "9"}}[s.command])
	if level == 1 {
		flags = append(flags, "--beta", "0.2")
	}
	if s.IntN(2) == 0 {
		flags = append(flags, "--seed", fmt.Sprint(n))
	}
	s.tainted = s.tainted || damaged
	s.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if reader, _, _ := r.BasicAuth(); damaged && reader == s.Peers[0].Name && r.Header.Get("Range") != "" {
			w = &FlippedAnswer{w, 0}
		}
		vault.ServeHTTP(w, r)
	})
	wait := []time.Duration{time.Duration(s.IntN(6000)) * time.Millisecond, 2 * time.Minute, 2 * time.Minute}[s.IntN(3)]
	s.Logf("run %d: %q, damaged=%v, for up to %v", n, flags, damaged, wait)
	for _, p := range s.Peers {
		p.Start(s.command, p.URL(), flags...)
	}
	ended := map[string]string{"get": DoneEvent, "agent": switchedEvent}[s.command]
	busy := func(p *Peer) bool { return p.Count(ended) == 0 && !p.Exited() }
	for began := time.Now(); time.Since(began) < wait && slices.ContainsFunc(s.Peers, busy); {
		time.Sleep(250 * time.Millisecond)
	}
	allExact := true
	for i, p := range s.Peers {
		p.Stop()
		done := p.Count(ended) > 0
		exact := done && p.hasExactCopy(s.below)
		readsWell := i > 1 || i == 1 && (level == 1 || !s.cloned)
		if allExact = allExact && exact; done && !exact && (!s.tainted || proof != noProof || level > 0 && readsWell) {
			p.fatalf("has a wrong copy after run %d", n)
		}
	}
	s.tainted = s.tainted && !(allExact && (proof != noProof || level == 1))
	time.Sleep(10 * time.Second) // for the vault to see that its readers have gone
}

// A run with a proof is always exact, and so is one that allows for the first member as a liar. Once every member has had such a copy, every later run is.
func TestNoSequenceOfRunsBelievesADamagedRead(t *testing.T) {
	t.Parallel()
	seeds := []int{19, 193, 205, 232} // each of these once gave a wrong copy
	for n := range *damagedSequences {
		seeds = append(seeds, *firstDamaged+n)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			testsize.Sample(t, 4)
			Run(t, 5, func(f *Fleet) {
				s := &damagedSequence{Fleet: f, Rand: rand.New(rand.NewPCG(uint64(seed), 1)), command: "get"}
				if seed%2 == 1 {
					s.command, s.below = "agent", "current"
				}
				f.Vault.Config.Rate = 8
				for name, chunks := range map[string]int{"a": 120, "b": 2, "c": 1, "d": 1} {
					f.Vault.Put(name, Chunks(chunks, name))
				}
				for n := range 5 {
					s.run(n)
					s.disturb()
				}
			})
		})
	}
}

// The vault keeps a file's ETag, and only the seals show that its bytes have changed.
func TestAJobWithNoSealBlendsNoTwoSealedReleasesOfOneETag(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if data, err := os.ReadFile(filepath.Join(f.Dir, DataName)); err == nil && strings.HasSuffix(r.URL.Path, DataName) {
				w.Header().Set("ETag", `"kept"`)
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Vault.Put("", Chunks(400, "first"))
		p.Get(proofFlags(f, vaultsSeal)...)
		f.Peers.AwaitDone()
		f.Vault.Put("", Chunks(400, "other"))
		p.Get(append(proofFlags(f, vaultsSeal), "--max-reads", "250")...).Await(`"event":"waiting"`)
		p.Stop()
		p.Get()
		f.Peers.AwaitDone()
	})
}
