package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAVaultCannotSteerATerminalThroughTheLastError(t *testing.T) {
	const name = "a\x1b[2J\u009b\a"
	s := newWebServer(t, 1)
	s.publish(name, []byte("a"))
	check(t, os.WriteFile(filepath.Join(s.dir, "sums"), []byte(strings.Repeat("ab", 32)+"  "+name+"\n"), 0o644))
	p := s.getAlone(1, s.url, "--checksums", "sums")
	if p.await(t, "(?m)^mete: .*does not match", 1); bytes.ContainsAny(p.output(), "\x1b\u009b\a") {
		t.Errorf("it printed control characters: %q", p.output())
	}
}
