package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestAColdFileReadsLikeAnyOther(t *testing.T) {
	data := make([]byte, 3<<20+123)
	rand.NewChaCha8([32]byte{}).Read(data)
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	name := filepath.Join(dir, "base")
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
	plain, _ := open(name, os.O_RDONLY)
	defer plain.Close()
	plain.Sync()
	f, err := OpenCold(name, cacheBytes+1)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for _, c := range [][2]int{{0, 1 << 20}, {1, 2<<20 + 5}, {4095, 70_000}, {5, 10}, {len(data) - 99_999, 99_999}, {len(data) - 100, 1 << 20}} {
		plain.Advise(Evict, 0, 0)
		got, want := make([]byte, c[1]), data[c[0]:min(c[0]+c[1], len(data))]
		n, err := f.ReadAt(got, int64(c[0]))
		if !bytes.Equal(got[:n], want) || (err == io.EOF) != (n < len(got)) || err != nil && err != io.EOF {
			t.Errorf("%d bytes at %d: got %d, %v", c[1], c[0], n, err)
		}
	}
}
