package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/vault"
)

func mustHaveMode(t *testing.T, path string, want fs.FileMode) {
	t.Helper()
	info, err := os.Stat(path)
	check(t, err)
	if got := info.Mode().Perm(); got != want {
		t.Fatalf("%s has the mode %o, not %o", path, got, want)
	}
}

func TestAPrivateTopFolderStaysPrivate(t *testing.T) {
	t.Parallel()
	// Each readies the site's data, and returns the URL and the flags with which to get it.
	for name, publish := range map[string]func(s *webServer, own string) (string, []string){
		"mete vault": func(_ *webServer, own string) (string, []string) { return own, nil },
		"a seal of mete vault": func(s *webServer, own string) (string, []string) {
			s.run("seal", own, "--out", "release.seal", "--chunk-size", fmt.Sprint(chunkSize))
			return own, bySeal
		},
		"--seal":                 func(s *webServer, _ string) (string, []string) { s.sealOffline("data"); return s.url, bySeal },
		"a seal beside the data": func(s *webServer, _ string) (string, []string) { s.seal("--from", "data"); return s.url, nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("genome", nil)
			own, out := s.vault(vault.Config{}).url("p0"), filepath.Join(s.dir, "out/p0")
			night := func(top fs.FileMode) {
				check(t, os.Chmod(s.data, top))
				url, flags := publish(s, own)
				s.getAlone(0, url, flags...)
			}
			night(0o700)
			mustHaveMode(t, out, 0o700)

			check(t, os.Chmod(out, 0o775)) // who may write is the operator's affair
			for i, modes := range [][2]fs.FileMode{{0o755, 0o775}, {0o750, 0o770}, {0o755, 0o775}} {
				s.publish("genome", randomBytes("genome", 1+i))
				night(modes[0])
				mustHaveMode(t, out, modes[1])
			}
			night(0o700) // with the same data
			mustHaveMode(t, out, 0o700)
		})
	}
}

func TestAnAgentClosesItsCopyWhenThePublisherClosesTheTopFolder(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.put("genome", 100, "")
	check(t, os.Chmod(s.data, 0o755))
	s.start("p0", "agent", "--settle=0s", "--every=1s", s.vault(vault.Config{}).url("p0"))
	s.peers["p0"].await(t, `"event":"switched"`, 1)
	check(t, os.Chmod(s.data, 0o700))
	s.peers["p0"].await(t, `"event":"done"`, 2)
	mustHaveMode(t, filepath.Join(s.dir, "out/p0/current"), 0o700)
}

func TestWhatNobodyMayReadIsNotOpenedToAll(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can serve such a file")
	}
	s := newWebServer(t, 1)
	s.publish("locked/shadow", []byte("secret"))
	check(t, os.Chmod(filepath.Join(s.data, "locked/shadow"), 0))
	check(t, os.Chmod(filepath.Join(s.data, "locked"), 0))
	s.getAlone(0, s.vault(vault.Config{}).url("p0"))
	mustHaveMode(t, filepath.Join(s.dir, "out/p0/locked/shadow"), 0o400)
	mustHaveMode(t, filepath.Join(s.dir, "out/p0/locked"), 0o500)
}
