package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/node"
	"mete/internal/vault"
)

func randomBases(seed string, size int) []byte {
	data := randomBytes(seed, size)
	for i := range data {
		data[i] = "ACGT"[data[i]&3]
	}
	return data
}

// lastDone returns the last of a peer's done events, once it has said so many.
func (s *site) lastDone(name string, times int) (done node.Event) {
	s.peers[name].await(s, `"event":"done".*\n`, times)
	for line := range bytes.Lines(s.peers[name].output()) {
		if bytes.Contains(line, []byte(`"event":"done"`)) {
			done = node.Event{}
			check(s, json.Unmarshal(line, &done))
		}
	}
	return done
}

// getAll has some peers fetch the vault's data, checks their copies, and stops them.
func (s *site) getAll(v *testVault, names []string, flags ...string) map[string]node.Event {
	for _, name := range names {
		s.start(name, append([]string{"get", v.url(name), "--linger", "1h"}, flags...)...)
	}
	done := map[string]node.Event{}
	for _, name := range names {
		done[name] = s.lastDone(name, 1)
		if got, err := treeSum(filepath.Join(s.dir, "out", name)); err != nil || got != s.truth() {
			s.Fatalf("%s has a wrong copy (%v):\n%s", name, err, s.peers[name].output())
		}
	}
	for _, name := range names {
		s.peers[name].kill()
	}
	return done
}

func edited(old []byte) []byte {
	return slices.Concat(old[:1234], randomBytes("inserted", 9999), old[1234:len(old)/2], old[len(old)/2+30_000:])
}

func TestAChangedFileMovesOnlyItsChanges(t *testing.T) {
	for rule, flags := range map[string][]string{"crash": {"--faults", "crash"}, "checksum": {"--faults", "byzantine"}} {
		t.Run(rule, func(t *testing.T) {
			s := newSite(t, 12)
			old := randomBytes("old", 3_000_000)
			replaceFile(s, s.data, "genome", old)
			v := s.vault(vault.Config{Digest: true})
			s.getAll(v, s.names, flags...)
			fresh, rotten, sound := s.names[0], s.names[1], s.names[2:]
			check(t, os.RemoveAll(filepath.Join(s.dir, "out", fresh)))
			rot(t, filepath.Join(s.dir, "out", rotten, "genome"))
			inUse, err := os.Open(filepath.Join(s.dir, "out", sound[0], "genome"))
			check(t, err)
			defer inUse.Close()

			replaceFile(s, s.data, "genome", edited(old))
			done := s.getAll(v, s.names, flags...)
			var moved, copied int64
			for _, name := range sound {
				moved, copied = moved+done[name].MovedBytes, copied+done[name].CopiedBytes
			}
			// All that the fresh peer reads may come raw, and a busy machine makes it read more.
			if moved > copied/2 || done[rotten].CopiedBytes == 0 || done[fresh].CopiedBytes > 0 {
				t.Errorf("%d bytes moved and %d copied: %+v", moved, copied, done)
			}
			if was, _ := io.ReadAll(inUse); !bytes.Equal(was, old) {
				t.Error("last night's copy was written to")
			}
		})
	}
}

// rot flips a bit in the middle of a file, and leaves its time as it was.
func rot(t *testing.T, path string) {
	info, err := os.Stat(path)
	check(t, err)
	data, err := os.ReadFile(path)
	check(t, err)
	data[len(data)/3] ^= 1
	check(t, os.WriteFile(path, data, 0o644))
	check(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func TestAgentsCompressOneNightAndCopyTheNext(t *testing.T) {
	s := newSite(t, 6)
	old := randomBases("old", 2_000_000)
	replaceFile(s, s.data, "genome.fa", old)
	v := s.vault(vault.Config{})
	for _, name := range s.names {
		s.start(name, "agent", v.url(name), "--faults", "crash", "--every", "1s", "--settle", "500ms")
	}
	first := s.reach(s.names)
	if done := s.lastDone("p0", 1); done.DecompressedBytes <= done.MovedBytes {
		t.Errorf("the first night: %+v", done)
	}
	replaceFile(s, s.data, "genome.fa", edited(old))
	s.reach(s.names, first)
	if done := s.lastDone("p0", 2); done.CopiedBytes <= 10*done.MovedBytes {
		t.Errorf("the second night: %+v", done)
	}
}
