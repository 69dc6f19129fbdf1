package selection

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
)

func TestGlobs(t *testing.T) {
	t.Parallel()
	files := strings.Fields("a.vcf b.bam c+[1].txt dir/a.vcf dir/sub/é.vcf x/dir/d.log")
	for glob, want := range map[string]string{
		"*.vcf":            "a.vcf dir/a.vcf dir/sub/é.vcf",
		"/*.vcf":           "a.vcf",
		"./a.vcf":          "a.vcf",
		"?.{bam,log}":      "b.bam x/dir/d.log",
		"ir/**":            "",
		"dir/*":            "dir/a.vcf x/dir/d.log",
		"dir/":             "dir/a.vcf dir/sub/é.vcf x/dir/d.log",
		"/dir/**":          "dir/a.vcf dir/sub/é.vcf",
		"/dir/sub/?.vcf":   "dir/sub/é.vcf",
		"/**/a.vcf":        "dir/a.vcf",
		"/[a-b].*":         "a.vcf b.bam",
		"/[!a].*":          "b.bam",
		"*[[:digit:]]*":    "c+[1].txt",
		`c+\[1\].txt`:      "c+[1].txt",
		`/{{[ab]\.\w{3}}}`: "a.vcf b.bam",
		"*.VCF":            "",
	} {
		in, err := New([]string{glob}, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		out, _ := New(nil, []string{glob}, nil)
		both, _ := New([]string{glob}, []string{glob}, files)
		for _, name := range files {
			matches := slices.Contains(strings.Fields(want), name)
			if in.Has(name) != matches || out.Has(name) == matches || both.Has(name) == matches {
				t.Errorf("%s should match %s: %t", glob, name, matches)
			}
			for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
				if matches && !in.Wants(dir+"/") || !matches && !out.Wants(dir+"/") {
					t.Errorf("%s passes over %s, which has %s", glob, dir, name)
				}
			}
		}
	}
}

func TestAnExcludeLeavesOutTheFoldersThatItMatches(t *testing.T) {
	t.Parallel()
	files := strings.Fields("raw/a raw/sub/b x/raw x/y/raw/c rawer/d .git/e a,b.zarr/f empty/")
	for glob, want := range map[string]string{
		"raw":     "raw/a raw/sub/b x/raw x/y/raw/c",
		"/raw":    "raw/a raw/sub/b",
		"raw/sub": "raw/sub/b",
		".*":      ".git/e",
		"*.zarr":  "a,b.zarr/f",
		`a\,b*`:   "a,b.zarr/f",
		"empty":   "empty/",
		"/raw/*":  "raw/a",
	} {
		s, err := New(nil, []string{glob}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range files {
			if left := slices.Contains(strings.Fields(want), name); s.Has(name) == left || !left && !s.Wants(path.Dir(name)+"/") && path.Dir(name) != "." {
				t.Errorf("%s should leave out %s: %t", glob, name, left)
			}
		}
	}
	if s, _ := New(nil, []string{"raw"}, nil); s.Wants("x/raw/") {
		t.Error("an excluded folder would be listed")
	}
	if s, _ := New([]string{"raw"}, nil, nil); s.Has("raw/a") {
		t.Error("an include with no slash takes a folder")
	}
}

func TestBadGlobsAreRefused(t *testing.T) {
	t.Parallel()
	for _, glob := range []string{"", "[a", "a]", "{a", "a}", "***", `a\`, "{{(}}", "[]", "[z-a]", "*.txt,*.fa"} {
		if _, err := New(nil, []string{glob}, nil); err == nil {
			t.Errorf("%q was taken", glob)
		}
	}
}

func TestParseNames(t *testing.T) {
	t.Parallel()
	got, err := ParseNames("# wanted\r\n a b \r\n\r\n/d//e\n; no\n./#f")
	if want := []string{"a b", "d/e", "#f"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, text := range []string{"", "# none\n", "a\n../b\n", "a\x00b", "."} {
		if _, err := ParseNames(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestApply(t *testing.T) {
	t.Parallel()
	tree := []dataset.File{{Name: "empty", Mode: fs.ModeDir}, {Name: "last", Mode: fs.ModeSymlink, Link: dataset.LinkTo("logs")},
		{Name: "logs", Mode: fs.ModeDir | 0o755}, {Name: "logs/1.log"}, {Name: "private", Mode: fs.ModeDir | 0o700}, {Name: "private.log"}, {Name: "private/a"}}
	s, _ := New(nil, []string{"*.log"}, nil)
	part, warnings, err := s.Apply(dataset.ListOf(tree))
	if want := []dataset.File{tree[0], tree[1], tree[4], tree[6]}; err != nil || !slices.Equal(part.Slice(), want) || len(warnings) != 1 {
		t.Errorf("got %v, %q, %v", part, warnings, err)
	}
	for name, why := range map[string]string{"absent": "lacks", "logs": "is a folder", "last/1.log": `name "logs/1.log"`, "last": "no file"} {
		s, _ := New(nil, nil, []string{name})
		if _, _, err := s.Apply(dataset.ListOf(tree)); !errors.Is(err, ErrUnmet) || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
