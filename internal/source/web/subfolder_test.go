package web_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

func TestALinkOutOfAFolderOfOurVaultArrivesAsWhatItServes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Must(t, errors.Join(os.MkdirAll(dir+"/v1/d", 0o755), os.MkdirAll(dir+"/v2/sub", 0o755), os.WriteFile(dir+"/v1/d/f", []byte("old"), 0o644)))
	for name, target := range map[string]string{"file": "../v1/d/f", "folder": "../v1/d", "broken": "../v1/gone", "loop": "../v2/loop", "sub/in": "../file", "sub/out": "../../v1/d/f"} {
		Must(t, os.Symlink(target, filepath.Join(dir, "v2", name)))
	}
	data, err := vault.OnDisk(dir)
	Must(t, err)
	v, err := vault.New(vault.Config{Data: data})
	Must(t, err)
	top := Serve(t, v)
	for folder, want := range map[string][]string{
		"v2/": {"broken 0 ../v1/gone", "file 3 ", "folder/f 3 ", "loop 0 ../v2/loop", "sub/in 0 ../file", "sub/out 3 "},
		"":    {"v1/d/f 3 ", "v2/broken 0 ../v1/gone", "v2/file 0 ../v1/d/f", "v2/folder 0 ../v1/d", "v2/loop 0 ../v2/loop", "v2/sub/in 0 ../file", "v2/sub/out 0 ../../v1/d/f"},
	} {
		s, err := source.New(t.Context(), top+folder, source.Options{})
		Must(t, err)
		l, err := s.List(t.Context())
		Must(t, err)
		var got []string
		for _, f := range dataset.WithoutFolderModes(l.Files) {
			got = append(got, fmt.Sprint(f.Name, " ", f.Size, " ", f.Link.String()))
		}
		if !slices.Equal(got, want) {
			t.Errorf("/%s is listed as %q, want %q", folder, got, want)
		}
		for _, page := range l.Pages {
			if sum, err := s.Peek(t.Context(), page); err != nil || sum != page.Sum {
				t.Errorf("%s%s seems to have changed (%v)", folder, page.Name, err)
			}
		}
	}
}

func TestALinkBelowALinkedFolderOfOurVaultStaysALink(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	Must(t, errors.Join(os.MkdirAll(dir+"/v1/d", 0o755), os.Mkdir(dir+"/v0", 0o755), os.WriteFile(dir+"/v1/f", []byte("f"), 0o644), os.WriteFile(dir+"/v0/f", []byte("old"), 0o644)))
	for name, target := range map[string]string{"latest": "v1", "v1/link": "f", "v1/d/up": "../f", "v1/old": "../v0", "v0/link": "f"} {
		Must(t, os.Symlink(target, filepath.Join(dir, name)))
	}
	data, err := vault.OnDisk(dir)
	Must(t, err)
	v, err := vault.New(vault.Config{Data: data})
	Must(t, err)
	top := Serve(t, v)
	for _, folder := range []string{"v1/", "latest/"} {
		s, err := source.New(t.Context(), top+folder, source.Options{})
		Must(t, err)
		var got []string
		l, err := s.List(t.Context())
		for _, f := range dataset.WithoutFolderModes(l.Files) {
			got = append(got, fmt.Sprint(f.Name, " ", f.Size, " ", f.Link.String()))
		}
		if want := []string{"d/up 0 ../f", "f 1 ", "link 0 f", "old/f 3 ", "old/link 3 "}; err != nil || !slices.Equal(got, want) {
			t.Errorf("/%s is listed as %q, want %q (%v)", folder, got, want, err)
		}
	}
}

func TestALoopOfLinksOutOfAFolderOfOurVaultIsRefused(t *testing.T) {
	t.Parallel()
	for name, links := range map[string]map[string]string{
		"to the parent": {"v2/up": ".."},
		"to its folder": {"v2/self": "../v2"},
		"by a sibling":  {"v2/old": "../v1", "v1/new": "../v2"},
		"branching":     {"v2/up": "..", "latest": "v2", "v1/up": ".."},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			Must(t, errors.Join(os.Mkdir(dir+"/v1", 0o755), os.Mkdir(dir+"/v2", 0o755), os.WriteFile(dir+"/v2/f", []byte("f"), 0o644)))
			for link, target := range links {
				Must(t, os.Symlink(target, filepath.Join(dir, link)))
			}
			data, err := vault.OnDisk(dir)
			Must(t, err)
			v, err := vault.New(vault.Config{Data: data})
			Must(t, err)
			s, err := source.New(t.Context(), Serve(t, v)+"v2/", source.Options{})
			Must(t, err)
			if _, err := s.List(t.Context()); !source.Fatal(err) {
				t.Errorf("the listing ended with %v, which is not final", err)
			}
		})
	}
}
