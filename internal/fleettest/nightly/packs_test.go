package nightly

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	. "mete/internal/fleettest"
)

const packedFiles = 600

// A smallTree is many files of one or two chunks, so that nearly every piece is a pack.
type smallTree struct {
	*Fleet
	rule  string
	files map[string][]byte
	late  bool // the last peer starts when the others are done
}

func smallName(n int) string { return fmt.Sprintf("d%d/f%03d", n/100, n) }

func (s *smallTree) put(name string, data []byte) {
	s.files[name] = data
	s.Vault.Put(name, data)
}

func (s *smallTree) remove(name string) {
	delete(s.files, name)
	s.Must(os.Remove(filepath.Join(s.Dir, DataName, name)))
}

// sync runs some peers to their end, and returns the chunks that they read of each file of the tree.
func (s *smallTree) sync(peers Peers, flags ...string) map[string]int {
	flags = append(flags, "--rule", s.rule, "--beta", "0.34")
	if s.rule != "crash" {
		flags = append(flags, "--faults", "byzantine")
	}
	if s.rule == "checksum" {
		var sums []byte
		for name, data := range s.files {
			sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
		}
		flags = append(flags, "--checksums", s.WriteFile("sums", sums))
	}
	if len(peers) < len(s.Peers) {
		flags = append(flags, "--linger", "0s", "--overdraft", "1000")
	}
	early := peers
	if s.late {
		early = peers[:len(peers)-1]
	}
	early.Get(flags...)
	early.AwaitDone()
	peers[len(early):].Get(flags...)
	peers.AwaitDone()
	peers.AwaitExit(0)
	read := s.Vault.TakeBill().ByFile
	for name := range read {
		if strings.HasSuffix(name, ".seal") {
			delete(read, name)
		}
	}
	return read
}

func withSmallTree(t *testing.T, rule string, test func(*smallTree)) {
	t.Run(rule, func(t *testing.T) {
		Run(t, 3, func(f *Fleet) {
			s := &smallTree{Fleet: f, rule: rule, files: map[string][]byte{}}
			if rule == "seal" || rule == "direct" {
				f.Vault.Config.SealPieceChunks = 16
			}
			for n := range packedFiles {
				s.put(smallName(n), Chunks(2, smallName(n))[:300+n*7%1200])
			}
			s.sync(f.Peers)
			test(s)
		})
	})
}

var movedBytes = regexp.MustCompile(`"event":"done".*"moved_bytes":(\d+)`)

func TestAChangedPackCostsOnlyItsChangedFiles(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"crash", "quorum", "checksum", "seal", "direct"} {
		withSmallTree(t, rule, func(s *smallTree) {
			changed := map[string]bool{}
			for n := 20; n < packedFiles; n += 40 {
				name := smallName(n) + strings.Repeat("-new", n/40%2)
				s.put(name, Chunks(1, name+"changed")[:500])
				changed[name] = true
			}
			s.remove(smallName(5))
			if rule == "checksum" || rule == "seal" { // only a hash can show that a file is the same under another name
				s.put("d5/renamed", s.files[smallName(77)])
				s.remove(smallName(77))
			}
			kept := filepath.Join(s.Dir, "kept")
			s.Must(os.Link(filepath.Join(s.Peers[0].Out, smallName(20)), kept))
			was, err := os.ReadFile(kept)
			s.Must(err)
			s.late = true
			for name, chunks := range s.sync(s.Peers) {
				if !changed[name] {
					s.Errorf("%d chunks of the unchanged %s were read", chunks, name)
				}
			}
			if is, _ := os.ReadFile(kept); string(is) != string(was) {
				s.Error("last night's copy was written to")
			}
			if rule != "seal" && rule != "direct" { // the one sends its whole table, and the other nothing
				if moved, _ := strconv.Atoi(movedBytes.FindStringSubmatch(s.Peers[2].Output())[1]); moved > 2*500*len(changed) {
					s.Errorf("the late peer was sent %d bytes for %d that changed", moved, 500*len(changed))
				}
			}
		})
	}
}

func TestADamagedFileIsRepairedWithoutReadingTheRestOfItsPack(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"crash", "checksum", "seal"} {
		withSmallTree(t, rule, func(s *smallTree) {
			p, gone, edited := s.Peers[0], smallName(150), smallName(450)
			s.Must(os.Remove(filepath.Join(p.Out, gone)))
			s.Must(os.Remove(filepath.Join(p.Out, edited)))
			s.Must(os.WriteFile(filepath.Join(p.Out, edited), make([]byte, len(s.files[edited])), 0o644))
			if read := s.sync(s.Peers[:1]); len(read) != 2 || read[gone] == 0 || read[edited] == 0 {
				s.Errorf("the repair read %v", read)
			}
			s.Mete("verify", p.Out)
		})
	}
}

func TestAFileThatHasRottedIsNotReusedInAChangedPack(t *testing.T) {
	t.Parallel()
	withSmallTree(t, "crash", func(s *smallTree) {
		for _, p := range s.Peers {
			for _, n := range []int{249, 251} { // at least one shares the pack
				s.Must(os.WriteFile(filepath.Join(p.Out, smallName(n)), make([]byte, len(s.files[smallName(n)])), 0o644))
			}
		}
		s.put(smallName(250), []byte("changed"))
		if read := s.sync(s.Peers); len(read) != 3 {
			s.Errorf("the fleet read %v", read)
		}
	})
}

// The damage moves no time, so under a seal it is found only by the last pass. One pack has changed too, and the other has not.
func TestDamageThatTheLastPassFindsCostsOnlyTheDamagedFiles(t *testing.T) {
	t.Parallel()
	withSmallTree(t, "seal", func(s *smallTree) {
		for _, p := range s.Peers {
			for _, n := range []int{10, 249, 251} {
				path := filepath.Join(p.Out, smallName(n))
				was, err := os.Stat(path)
				s.Must(err)
				s.Must(os.WriteFile(path, make([]byte, was.Size()), 0o644))
				s.Must(os.Chtimes(path, was.ModTime(), was.ModTime()))
			}
		}
		s.put(smallName(250), []byte("changed"))
		if read := s.sync(s.Peers); len(read) != 4 {
			s.Errorf("the fleet read %v", read)
		}
	})
}

func TestUnchangedFilesOfAPackDoNotUseUpMaxReads(t *testing.T) {
	t.Parallel()
	withSmallTree(t, "crash", func(s *smallTree) {
		for n := 0; n < packedFiles; n += 10 {
			s.put(smallName(n), []byte("changed"))
		}
		if read := s.sync(s.Peers, "--max-reads", "50"); len(read) != packedFiles/10 {
			s.Errorf("the fleet read %v", read)
		}
	})
}
