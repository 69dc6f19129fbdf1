package digest

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lukechampine.com/blake3"

	"mete/internal/dataset"
)

// In the tests below each file holds its own name.
func ofNames(files []dataset.File) string {
	return Of(files, func(file int) Sum { return blake3.Sum256([]byte(files[file].Name)) }).String()
}

func TestWhatTheDigestCovers(t *testing.T) {
	const empty = "blake3:af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262"
	if got := ofNames([]dataset.File{{}, {Name: "table", Seal: true}}); got != empty {
		t.Errorf("a single file has %s, want its own hash", got)
	}
	plain := ofNames([]dataset.File{{Name: "a"}, {Name: "b"}})
	if ofNames([]dataset.File{{Name: "b", Mode: 0o755}, {Name: "dir", Mode: fs.ModeDir | 0o700}, {Name: "a"},
		{Name: "link", Mode: fs.ModeSymlink, Link: dataset.LinkTo("a")}, {Seal: true}}) != plain {
		t.Error("the order, a mode, a folder, a link or the seal changes the digest")
	}
}

func TestTreesAgainstB3sum(t *testing.T) {
	version, err := exec.Command("b3sum", "--version").Output()
	if err != nil {
		t.Skip("needs b3sum")
	}
	odd := []string{"a/b", "a.b", "a b", "a-b/c", "B", ".hidden", "-n", "back\\slash", "new\nline", "both\\n\n", "tab\t", "é", "日本/語",
		"\ufeffmark", "\ufffd", "bad\xff\xfe", "cut\xe6\x97", "surrogate\xed\xa0\x80", "long\xf0\x9f\x98x", "over\xc0\xaf"}
	if strings.Contains(string(version), " 1.2.") {
		odd = append(odd, "return\r")
	}
	for _, names := range [][]string{nil, {"one"}, odd} {
		dir := t.TempDir()
		var files []dataset.File
		for _, name := range names {
			path := filepath.Join(dir, name)
			os.MkdirAll(filepath.Dir(path), 0o755)
			if err := os.WriteFile(path, []byte(name), 0o644); err != nil {
				t.Logf("this disk cannot have %q: %v", name, err)
				continue
			}
			files = append(files, dataset.File{Name: name})
		}
		cmd := exec.Command("sh", "-c", "find . -type f -print0 | LC_ALL=C sort -z | xargs -0r b3sum | b3sum")
		cmd.Dir = dir
		out, err := cmd.Output()
		if got := ofNames(files); err != nil || got != "blake3:"+string(out[:64]) {
			t.Errorf("%q: %s, but b3sum says %s, %v", names, got, out, err)
		}
	}
}
