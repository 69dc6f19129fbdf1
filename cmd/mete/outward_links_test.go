package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSealAsksWhatIsMeantByALinkThatTheVaultFollowsOutOfTheTree(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ link, to, holds string }{
		"folder":        {"far", "disk", "far/genome"},
		"file":          {"far", "disk/genome", "far"},
		"hidden link":   {".far", "disk", ".far/genome"},
		"hidden behind": {"far", "disk/sub", "far/.genome"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("near", []byte("near"))
			replaceFile(t, filepath.Join(s.dir, "disk"), "genome", []byte("acgt"))
			replaceFile(t, filepath.Join(s.dir, "disk/sub"), ".genome", []byte("acgt"))
			target := filepath.Join(s.dir, c.to)
			check(t, os.Symlink(target, filepath.Join(s.data, c.link)))
			p := spawn(s, s.dir, "unsaid", "seal", s.url, "--from", "data", "--out", "unsaid.seal")
			p.exits(t, 1)
			p.await(t, "--copy-unsafe-links.*--keep-unsafe-links", 1)
			if _, err := os.Stat(filepath.Join(s.dir, "unsaid.seal")); err == nil {
				t.Error("a seal was written")
			}
			s.seal("--from", "data", "--copy-unsafe-links")
			s.getAlone(0, s.url)
			s.mustHold(c.holds, []byte("acgt"))
			s.seal("--from", "data", "--keep-unsafe-links")
			s.getAlone(0, s.url)
			if got, err := os.Readlink(filepath.Join(s.dir, "out/p0", c.link)); got != target {
				t.Errorf("the link leads to %q: %v", got, err)
			}
		})
	}
}

func TestAnOutwardLinkThatTheVaultDoesNotFollowStaysALinkUnasked(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish(".venv/pyvenv.cfg", []byte("home"))
	target := filepath.Join(s.dir, "python3")
	replaceFile(t, s.dir, "python3", []byte("private"))
	check(t, os.Symlink(target, filepath.Join(s.data, ".venv/python")))
	s.refuse(http.StatusNotFound, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/python") })
	s.run("seal", s.data+"/", "--from", "data", "--out", "path.seal") // this vault lists the link as a link
	s.seal("--from", "data")
	s.getAlone(0, s.url)
	if got, err := os.Readlink(filepath.Join(s.dir, "out/p0/.venv/python")); got != target {
		t.Errorf("the link leads to %q: %v", got, err)
	}
}
