package nightly

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/event"
	. "mete/internal/fleettest"
	"mete/internal/readback"
	"mete/internal/state"
	"mete/internal/testsize"
)

var (
	gateSeeds = flag.Int("gate-seeds", 1, "how many series of versions to play under each rule, with and without --fresh")
	gateFirst = flag.Int("gate-first", 0, "the seed of the first such series")
)

// bulkFiles are just enough for a twin to have links, and here for a read-ahead too.
const bulkFiles = 1000

func init() { readback.LeastAhead = bulkFiles }

// gateChunk makes pieces that are large enough to travel as their changed blocks.
const gateChunk = 128 * ChunkSize

// collidingChunks begin the large file, and get no change but those that keep their XXH3.
const collidingChunks = 4

// A series is a fleet of agents that follows a tree from version to version.
type series struct {
	*Fleet
	rng     *rand.Rand
	flags   []string
	sealed  bool
	repairs int // that an agent may need
	bulk    int // tiny files that never change
	files   map[string][]byte
	put     map[string]digest.Sum // of each file, as the vault has it
}

// collidable returns random bytes that collide can change at the start of each chunk.
func (s *series) collidable(size int) []byte {
	data := Chunks(size/ChunkSize+1, fmt.Sprint(s.rng.Uint64()))[:size]
	for at := 0; at+ChunkSize <= size; at += gateChunk {
		copy(data[at:], "\xb8\xfe\x6c\x39\x80") // these words equal XXH3's key, so their neighbours are only added up
		copy(data[at+64:], "\x7c\x01\x81\x2c\x80")
	}
	return data
}

// collide changes a piece that begins at an offset, and keeps its XXH3.
func (s *series) collide(name string, at int) {
	s.files[name][at+4]++
	s.files[name][at+68]--
}

// scatter changes a byte in some chunks of the large file, as a database does.
func (s *series) scatter() {
	for at := collidingChunks * gateChunk; at+gateChunk <= len(s.files["large"]); at += gateChunk {
		if s.rng.IntN(3) > 0 {
			s.files["large"][at+ChunkSize+s.rng.IntN(gateChunk-ChunkSize)]++
		}
	}
}

// edits returns the kinds of change, each of which brings bytes into a copy by other ways.
func (s *series) edits() []func() {
	small := func() string { return fmt.Sprint("small/", s.rng.IntN(2)) }
	resize := func(name string, size int) { s.files[name] = append(s.files[name], s.collidable(size)...)[:size] }
	return []func(){
		s.scatter,
		func() { s.collide("large", s.rng.IntN(collidingChunks)*gateChunk) },
		func() { s.collide("medium", 0) },
		func() { s.collide(small(), 0) },
		func() { s.files[small()][500]++ },
		func() { resize("large", len(s.files["large"])+s.rng.IntN(2*gateChunk)-gateChunk/8) },
		func() { resize("medium", (1+s.rng.IntN(3))*gateChunk) },
		func() { s.files["large"] = slices.Insert(s.files["large"], len(s.files["large"])-gateChunk*2, 1, 2, 3) },
		func() { s.files["small/3"], s.files["small/4"] = s.files["small/4"], s.files["small/3"] },
	}
}

// publish puts the files in the vault, and has some agents take them.
func (s *series) publish(awake Peers) {
	s.files["history"] = append(s.files["history"], '.')
	for name, data := range s.files {
		if sum := digest.SumOf(data); sum != s.put[name] {
			s.Vault.Put(name, data)
			s.put[name] = sum
		}
	}
	if s.sealed {
		s.Mete("seal", s.Vault.URL("publisher"), "--out", filepath.Join(s.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(gateChunk), "--peers", "3")
	}
	s.sync(awake)
}

// sync waits until some agents show what the vault has, and hashes their copies afresh.
func (s *series) sync(awake Peers) {
	was := map[*Peer]string{}
	for _, p := range awake {
		if was[p], _ = os.Readlink(filepath.Join(p.Out, "current")); p.Process == nil || p.Exited() {
			p.Agent(s.flags...)
		} else {
			p.Signal(syscall.SIGUSR1)
		}
	}
	var files []dataset.File
	for name := range maps.Keys(s.put) {
		files = append(files, dataset.File{Name: name})
	}
	want := digest.Of(files, func(file int) digest.Sum { return s.put[files[file].Name] }).String()
	for _, p := range awake {
		if !Until(func() bool { now, _ := os.Readlink(filepath.Join(p.Out, "current")); return now != was[p] }) {
			s.Fatalf("%s does not switch:\n%s", p.Name, p.Output())
		}
		p.AwaitCurrent()
		version, err := filepath.EvalSymlinks(filepath.Join(p.Out, "current"))
		s.Must(err)
		Until(func() bool { _, err := os.Stat(state.Twin.In(state.Dir(version))); return err == nil }) // a full disk may get none
		if done := p.Events(event.Done); done[len(done)-1].Digest != want {
			s.Fatalf("%s reports the digest %s, not %s", p.Name, done[len(done)-1].Digest, want)
		} else if p.Count("other bytes than were written") > s.repairs {
			s.Fatalf("%s has had to be repaired, though its disk is sound:\n%s", p.Name, p.Output())
		}
	}
}

// play publishes pairs of versions. One agent sleeps through the first of each pair, or is restarted between them.
func (s *series) play() {
	s.files = map[string][]byte{"large": s.collidable(4<<20 + gateChunk), "medium": s.collidable(gateChunk)}
	for n := range 8 {
		s.files[fmt.Sprint("small/", n)] = s.collidable(2 * ChunkSize)
	}
	for n := range s.bulk {
		s.files[fmt.Sprint("tiny/", n)] = []byte(fmt.Sprint(n))
	}
	s.publish(s.Peers)
	for _, sleeps := range []bool{true, false} {
		awake, other := s.Peers[:2], s.Peers[2]
		if sleeps {
			s.Net.Partition(awake.Names(), []string{other.Name})
		} else {
			awake = s.Peers
		}
		for _, edit := range s.edits() {
			if sleeps || s.rng.IntN(2) == 0 {
				edit()
			}
		}
		s.publish(awake)
		if s.Net.Heal(); !sleeps {
			s.Peers[s.rng.IntN(3)].Stop()
		}
		for n, edit := range s.edits() {
			if n == 0 || s.rng.IntN(3) == 0 {
				edit()
			}
		}
		s.files["small/0"][600]++
		s.files["small/1"][600]++
		if sleeps { // the sleeper then takes every piece from the others
			s.Net.Partition(awake.Names(), []string{other.Name})
			s.publish(awake)
			s.Net.Heal()
			s.sync(Peers{other})
		} else {
			s.publish(s.Peers)
		}
	}
}

// Bytes enter a copy from the vault, from peers whole or as deltas, from the twin and from the last version, and some of them pass unread.
func TestEveryWayIntoACopyGivesTheVaultsBytes(t *testing.T) {
	t.Parallel()
	liars := []string{"--faults", "byzantine", "--liars", "0.34"}
	for rule, c := range map[string]struct {
		hashed, sealed bool
		bulk           int
		flags          []string
	}{
		"crash":             {},
		"crash_with_hashes": {hashed: true},
		"checksum":          {hashed: true, flags: liars},
		"crash_read_ahead":  {bulk: bulkFiles},
		"seal_read_ahead":   {bulk: bulkFiles, sealed: true, flags: liars},
		"quorum":            {flags: liars},
		"seal":              {sealed: true, flags: liars},
	} {
		for _, fresh := range []string{"0", "24h"} {
			for seed := *gateFirst; seed < *gateFirst+*gateSeeds && (c.bulk == 0 || fresh == "0"); seed++ {
				t.Run(fmt.Sprintf("%s,fresh=%s,%d", rule, fresh, seed), func(t *testing.T) {
					testsize.Sample(t, 3)
					Run(t, 3, func(f *Fleet) {
						f.Vault.Config.Digest = c.hashed
						s := &series{Fleet: f, rng: rand.New(rand.NewPCG(uint64(seed), 1)), sealed: c.sealed, bulk: c.bulk, put: map[string]digest.Sum{}}
						s.flags = append([]string{"--every", "1h", "--settle", "0s", "--beta", "0.34", "--chunk-size", fmt.Sprint(gateChunk),
							"--fresh", fresh, fmt.Sprint("--hard-links=", seed%2 == 1 || c.bulk > 0)}, c.flags...)
						s.play()
					})
				})
			}
		}
	}
}

// The new version has the file by a hard link, and its bytes were right when they were read ahead.
func TestAWriteAfterTheReadAheadIsRepairedBeforeTheSwitch(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := &series{Fleet: f, sealed: true, files: map[string][]byte{}, put: map[string]digest.Sum{}}, f.Peers[0]
		s.flags = []string{"--every", "1h", "--settle", "0s", "--hard-links", "--chunk-size", fmt.Sprint(gateChunk)}
		for n := range bulkFiles {
			s.files[fmt.Sprint("tiny/", n)] = []byte(fmt.Sprint(n))
		}
		s.publish(f.Peers)
		victim := filepath.Join(p.Out, "current", "tiny", "1")
		spoil := sync.OnceFunc(func() {
			time.Sleep(time.Millisecond) // in which all else comes to rest
			info, err := os.Stat(victim)
			f.Must(err)
			f.Must(errors.Join(os.Chmod(victim, 0o644), os.WriteFile(victim, []byte("x"), 0), os.Chmod(victim, info.Mode()), os.Chtimes(victim, info.ModTime(), info.ModTime())))
		})
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == p.Name && r.Header.Get("Range") != "" && path.Base(r.URL.Path) == "history" {
				spoil()
			}
			vault.ServeHTTP(w, r)
		})
		s.repairs = 1
		if s.publish(f.Peers); p.Count("other bytes than were written") == 0 {
			f.Fatalf("no pass has met the write, so the test shows nothing:\n%s", p.Output())
		}
	})
}

func TestAnOrderIsPassedOnBeforeTheReleaseIsListed(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		s, first, second := &series{Fleet: f, sealed: true, files: map[string][]byte{}, put: map[string]digest.Sum{}}, f.Peers[0], f.Peers[1]
		s.flags = []string{"--every", "1000h", "--chunk-size", fmt.Sprint(gateChunk)}
		s.publish(f.Peers)
		var heard atomic.Bool
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			reader, _, _ := r.BasicAuth()
			if reader == first.Name && r.Method == http.MethodGet && path.Base(r.URL.Path) == ".mete.seal" {
				time.Sleep(time.Second)
				if !heard.Load() {
					f.Errorf("%s has not looked while %s reads the seal", second.Name, first.Name)
				}
			} else if reader == second.Name {
				heard.Store(true)
			}
			vault.ServeHTTP(w, r)
		})
		s.publish(Peers{first})
		second.AwaitCount(`"event":"switched"`, 2)
	})
}

func TestAFileThatIsClosedDuringTheDownloadArrivesClosedAfterAReadAhead(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, p := &series{Fleet: f, sealed: true, files: map[string][]byte{}, put: map[string]digest.Sum{}}, f.Peers[0]
		s.flags = []string{"--every", "1h", "--settle", "0s", "--hard-links", "--seal", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(gateChunk)}
		for n := range bulkFiles {
			s.files[fmt.Sprint("tiny/", n)] = []byte(fmt.Sprint(n))
		}
		s.publish(f.Peers)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == p.Name && r.Header.Get("Range") != "" && path.Base(r.URL.Path) == "history" {
				time.Sleep(300 * time.Millisecond) // in which all else comes to rest
				f.Must(os.Chmod(filepath.Join(f.Dir, DataName, "tiny", "1"), 0o600))
			}
			vault.ServeHTTP(w, r)
		})
		s.publish(f.Peers)
		if mode := (keeper{Fleet: f, Peer: p}).modeOf("tiny/1"); mode&0o077 != 0 {
			f.Errorf("it has mode %v", mode)
		}
	})
}

// The crash rule's roots cannot tell the two apart, so only the file's hash shows a repair to be wrong.
func TestARepairIsHeldToItsFilesHash(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"a large file": 16 * gateChunk, "a file in a pack": 2 * ChunkSize} {
		t.Run(name, func(t *testing.T) {
			Run(t, 2, func(f *Fleet) {
				s, liar, honest := &series{Fleet: f, rng: rand.New(rand.NewPCG(1, 1))}, f.Peers[0], f.Peers[1]
				s.files = map[string][]byte{"tool": s.collidable(size)}
				f.Vault.Config.Digest = true
				f.Vault.Put("tool", s.files["tool"])
				f.Vault.Put("other", Chunks(1, "other"))
				flags := []string{"--every", "1h", "--settle", "0s"}
				liar.Agent(flags...)
				honest.Agent(append(flags, "--scrub", "3s")...)
				f.Peers.Await(`"event":"switched"`)
				liar.Stop() // so that it serves from its disk, and not from memory
				liar.Agent(flags...).Await(`"event":"switched"`)

				s.collide("tool", 0)
				forged, err := os.OpenFile(filepath.Join(liar.Out, "current", "tool"), os.O_WRONLY, 0)
				f.Must(err)
				_, err = forged.Write(s.files["tool"][:ChunkSize])
				f.Must(errors.Join(err, forged.Close()))
				f.Must(os.Remove(filepath.Join(honest.Out, "current", "tool")))
				honest.AwaitCount(DoneEvent, 2)
				if sum, err := TreeSum(filepath.Join(honest.Out, "current")); sum != f.Vault.Sum() {
					f.Fatalf("the repaired copy is wrong (%v)", err)
				} else if honest.Count("does not match its checksum") == 0 {
					f.Fatalf("the forgery was never sent, so the test shows nothing:\n%s", honest.Output())
				}
			})
		})
	}
}

// The copy that an unfinished get replaces has other bytes with the same root in the damaged piece's place.
func TestARestartedGetDoesNotMendFromTheCopyThatItReplaces(t *testing.T) {
	t.Parallel()
	for _, moved := range []bool{false, true} {
		for _, hashed := range []bool{false, true} {
			t.Run(fmt.Sprint("moved: ", moved, ", hashed: ", hashed), func(t *testing.T) {
				Run(t, 1, func(f *Fleet) { restartBesideACollision(f, moved, hashed) })
			})
		}
	}
}

// restartBesideACollision changes the file "large" and keeps its XXH3. With moved, the old copy has its new bytes under another name.
func restartBesideACollision(f *Fleet, moved, hashed bool) {
	s, p := &series{Fleet: f, rng: rand.New(rand.NewPCG(1, 1))}, f.Peers[0]
	s.files = map[string][]byte{"large": s.collidable(3 * gateChunk)}
	flags := []string{"--chunk-size", fmt.Sprint(gateChunk)}
	f.Vault.Config.Digest = hashed
	f.Vault.Put("large", s.files["large"])
	if s.collide("large", 0); moved {
		f.Vault.Put("next", s.files["large"])
	}
	p.Get(flags...).AwaitExit(0)

	if moved {
		f.Must(os.Rename(filepath.Join(f.Dir, DataName, "next"), filepath.Join(f.Dir, DataName, "large")))
	} else {
		f.Vault.Put("large", s.files["large"])
	}
	f.Vault.Put("later", Chunks(3*gateChunk/ChunkSize, "later"))
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if r.Header.Get("Range") != "" && path.Base(r.URL.Path) == "later" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			vault.ServeHTTP(w, r)
		}
	})
	p.Get(flags...).Await(`"event":"saved".*\[\[0,`)
	p.Stop()
	damaged := 0
	f.Must(filepath.WalkDir(state.Dir(p.Out), func(name string, _ fs.DirEntry, err error) error {
		if data, _ := os.ReadFile(name); err == nil && bytes.HasPrefix(data, s.files["large"][:gateChunk]) {
			data[ChunkSize]++
			damaged++
			err = os.WriteFile(name, data, 0)
		}
		return err
	}))
	f.Vault.Intercept(nil)
	p.Get(flags...).AwaitExit(0)
	if sum, err := TreeSum(p.Out); damaged != 1 || sum != f.Vault.Sum() {
		f.Fatalf("after damage to %d files the copy is wrong (%v)", damaged, err)
	} else if p.Count("mended from another copy") > 0 {
		f.Fatalf("the piece was mended from the old version")
	}
}

// The kept version has other bytes with the same root in the damaged piece's place.
func TestDamageIsNotMendedFromAnotherVersionsBytes(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted: ", restarted), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s := &series{Fleet: f, rng: rand.New(rand.NewPCG(1, 1)), put: map[string]digest.Sum{},
					flags: []string{"--every", "1h", "--settle", "0s", "--keep", "3", "--scrub", "3s", "--chunk-size", fmt.Sprint(gateChunk)}}
				p := f.Peers[0]
				s.files = map[string][]byte{"large": s.collidable(3 * gateChunk)}
				s.publish(f.Peers)
				s.collide("large", 0)
				if s.publish(f.Peers); restarted {
					p.Stop()
				}
				damaged, done := slices.Clone(s.files["large"]), p.Count(DoneEvent)
				damaged[ChunkSize]++
				if f.Must(os.WriteFile(filepath.Join(p.Out, "current", "large"), damaged, 0)); restarted {
					p.Agent(s.flags...)
					done = 0
				}
				p.AwaitCount(DoneEvent, done+1)
				p.Await(`"event":"switched"`)
				p.AwaitCurrent()
			})
		})
	}
}
