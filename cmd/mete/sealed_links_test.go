package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// These tests are of the links that a seal carries, and that a web server shows as what they lead to.

func TestASealCarriesNoLinkThatWouldDangleInTheCopy(t *testing.T) {
	s := newWebServer(t, 1)
	replaceFile(t, filepath.Join(s.dir, "disk"), "1234", []byte("acgt"))
	check(t, os.MkdirAll(s.data, 0o755))
	for name, target := range map[string]string{".store": filepath.Join(s.dir, "disk"), "genome": ".store/1234", "all": ".store", "again": "genome", "broken": "nothing"} {
		check(t, os.Symlink(target, filepath.Join(s.data, name)))
	}
	s.seal("--from", "data")
	s.getAlone(0, s.url)
	for _, name := range []string{"genome", "all/1234", "again"} {
		s.mustHold(name, []byte("acgt"))
	}
	_, err := os.Readlink(filepath.Join(s.dir, "out/p0/broken"))
	check(t, err)
}

func TestALinkToAFolderMakesNoSealStale(t *testing.T) {
	for _, flags := range [][]string{{"--checksums", "sums"}, {"--marker", "v1/READY"}} {
		t.Run(flags[0], func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("v1/a", []byte("a"))
			s.publish("v1/.meta", []byte("meta"))
			check(t, os.Symlink("v1", filepath.Join(s.data, "latest")))
			s.seal("--from", "data")
			sum := func(name string) {
				replaceFile(t, s.dir, "sums", fmt.Appendf(nil, "%x  %s\n", sha256.Sum256([]byte("meta")), name))
			}
			if sum("latest/.meta"); flags[0] == "--marker" {
				s.publish("v1/READY", []byte("ready"))
			}
			s.getAlone(0, s.url, flags...)
			_, err := os.Readlink(filepath.Join(s.dir, "out/p0/latest"))
			if check(t, err); flags[0] == "--marker" {
				return
			}
			sum("latest/.absent")
			s.getAlone(1, s.url, flags...)

			sum("latest/.meta") // with a stale seal it is a file of its own
			s.publish("b", []byte("b"))
			s.getAlone(0, s.url, append(flags, "--skip-unfit-seal", "--trust-mtime")...)
			s.mustHold("latest/.meta", []byte("meta"))
		})
	}
}

func TestASealLosesNoListedFileBelowALinkToAHiddenFolder(t *testing.T) {
	s := newWebServer(t, 1)
	replaceFile(t, filepath.Join(s.dir, "disk"), "1234", []byte("acgt"))
	s.publish(".v1/notes", []byte("notes"))
	check(t, os.Symlink(filepath.Join(s.dir, "disk/1234"), filepath.Join(s.data, ".v1/genome")))
	check(t, os.Symlink(".v1", filepath.Join(s.data, "latest")))
	s.seal("--from", "data")
	s.getAlone(0, s.url)
	s.mustHold("latest/genome", []byte("acgt"))
	s.mustHold("latest/notes", []byte("notes"))
}
