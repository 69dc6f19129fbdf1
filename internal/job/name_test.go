package job

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"mete/internal/dataset"
)

// Peers and stores know their jobs by these bytes, so they may change only with the protocol.
func TestAFileIsNamedAsTheProtocolHasIt(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"plain/name.txt", `"etag"`, `a\b`, "é\x7f\xff\n"} {
		f := dataset.File{Name: text, Size: 7, Version: text, Object: text, Link: dataset.LinkTo(text), Mode: 0o640, Checksum: dataset.NewChecksum(dataset.MD5, "ab")}
		want := fmt.Sprintf("%x 7 %[1]x \"md5\" \"ab\" false\n%[1]q\n", text)
		h := dataset.NewLineHash()
		if new(Spec).hashFile(h, &f); h.Sum() != sha256.Sum256([]byte(want)) {
			t.Errorf("it is not named by %q", want)
		}
	}
}

func BenchmarkNewWithAMillionFiles(b *testing.B) {
	files := make([]dataset.File, 1e6)
	for n := range files {
		name := fmt.Sprintf("lib/python3/site-packages/package%05d/module%d.py", n/10, n)
		files[n] = dataset.File{Name: name, Object: "/env/" + name, Size: 4000, Version: `"65a1b2c3-fa0"`}
	}
	for b.Loop() {
		New(Spec{Peers: 3, Files: dataset.ListOf(files), ChunkSize: dataset.DefaultChunkSize, Rule: Crash, Packed: true})
	}
}
