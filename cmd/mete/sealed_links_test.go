package main

import (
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
