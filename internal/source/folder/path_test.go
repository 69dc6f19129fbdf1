package folder_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestConformance(t *testing.T) {
	t.Parallel()
	Suite(t, func(t *testing.T) Store {
		dir := t.TempDir()
		st := FolderStore(t, dir, dir+"/")
		st.Dated = true // by the file system
		return st
	})
}

func TestSpellingsOfAPath(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	FolderStore(t, dir, "").Put("100% ref/a", []byte("a"))
	here, _ := os.Getwd()
	here, _ = filepath.EvalSymlinks(here)
	relative, _ := filepath.Rel(here, dir)
	want := MustList(t, MustNew(t, dir+"/100% ref/"))[0]
	for _, url := range []string{"file://" + dir + "/100%25%20ref/", "file://localhost" + dir + "/100%25%20ref/", dir + "//./100% ref/", "./" + relative + "/100% ref/"} {
		if got := MustList(t, MustNew(t, url))[0]; got != want {
			t.Errorf("%s lists %+v, want %+v", url, got, want)
		}
	}
	for _, url := range []string{"file://host" + dir + "/", "file://" + dir + "/#a", "ada:" + Secret + "@host/a", "host/a"} {
		if _, err := source.New(t.Context(), url, source.Options{}); !errors.Is(err, source.ErrUnsupported) || strings.Contains(err.Error(), Secret) {
			t.Errorf("%s: %v", url, err)
		}
	}
	if _, err := MustNew(t, dir).List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), `with "/"`) {
		t.Errorf("a folder as a file: %v", err)
	}
}

func TestAWriteThatKeepsSizeAndMtimeIsAChange(t *testing.T) {
	t.Parallel()
	path, old := filepath.Join(t.TempDir(), "file"), time.Unix(1e9, 0)
	write := func(text string) {
		Must(t, os.WriteFile(path, []byte(text), 0o644))
		Must(t, os.Chtimes(path, old, old))
	}
	write("monday")
	src := MustNew(t, path)
	f := MustList(t, src)[0]
	open, err := src.Open(t.Context(), f, 0, 6)
	Must(t, err)
	defer open.Close()
	write("friday")
	_, errOpen := src.Open(t.Context(), f, 0, 6)
	got, errRead := io.ReadAll(open)
	for _, err := range []error{errOpen, errRead, open.Confirm(t.Context())} {
		if !errors.Is(err, source.ErrChanged) || len(got) > 0 {
			t.Errorf("read %q: %v", got, err)
		}
	}
}

func TestLinksStayLinksAndNothingIsOpenedUp(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	st := FolderStore(t, dir, "")
	st.Put("private/key", []byte("key"))
	st.Put("tree/closed", []byte("a"))
	Must(t, os.Chmod(dir+"/tree/closed", 0))
	Must(t, os.Chmod(dir+"/tree", 0o700))
	links := map[string]string{"up": "../private", "absolute": dir + "/private/key", "loop": dir + "/tree", "near": "closed"}
	for name, target := range links {
		Must(t, os.Symlink(target, dir+"/tree/"+name))
	}
	Must(t, syscall.Mkfifo(dir+"/tree/pipe", 0o644))
	src := MustNew(t, dir+"/tree/")
	l, err := src.List(t.Context())
	if Must(t, err); l.TopMode != 0o700 || len(l.Files) != 5 || len(l.Gaps) != 1 || !strings.Contains(l.Gaps[0], `"pipe"`) {
		t.Fatalf("listed %+v", l)
	}
	for _, f := range l.Files {
		if f.Link.String() != links[f.Name] || f.Mode != fs.ModeSymlink && f.Mode != 0o400 {
			t.Errorf("listed %+v", f)
		}
	}
	for _, name := range []string{"up/key", "absolute", "../private/key", "pipe"} {
		_, errStat := src.Stat(t.Context(), name)
		if _, err := src.Open(t.Context(), dataset.File{Name: name, Size: 3}, 0, 3); !source.Absent(errStat) || !source.Fatal(err) {
			t.Errorf("%s: %v, and %v", name, errStat, err)
		}
	}
}

func TestABareMountPointIsNoRelease(t *testing.T) {
	t.Parallel()
	if _, err := MustNew(t, t.TempDir()+"/").List(t.Context()); !errors.Is(err, source.ErrNotFound) {
		t.Error(err)
	}
}
