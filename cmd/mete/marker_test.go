package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

func TestAMarkerLeavesTheSealGoodByAnyName(t *testing.T) {
	for name, c := range map[string]struct{ flag, file string }{
		"with ./":                  {"./READY", "READY"},
		"in a linked empty folder": {"v1/READY", "v1/READY"},
		"in a new folder of that":  {"v1/new/READY", "v1/new/READY"},
		"by the link":              {"links/latest/READY", "v1/READY"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			check(t, os.Mkdir(filepath.Join(s.data, "v1"), 0o755))
			check(t, os.Mkdir(filepath.Join(s.data, "links"), 0o755))
			check(t, os.Symlink("../v1", filepath.Join(s.data, "links/latest")))
			s.seal("--from", "data")
			s.publish(c.file, []byte("ready"))
			agent := s.startAgent("--marker", c.flag)
			agent.await(t, `"switched"|"postponed"`, 1)
			s.mustHold("current/"+c.flag, []byte("ready"))
		})
	}
}

func TestALinkToAFolderMayBeTheMarker(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("v1/a", []byte("a"))
	check(t, os.Symlink("v1", filepath.Join(s.data, "latest")))
	s.seal("--from", "data")
	s.startAgent("--marker", "latest").await(t, `"switched"|lacks its marker`, 1)
	s.mustHold("current/latest/a", []byte("a"))
}

func TestAMarkerThatALinkCopiesLeavesTheSealGood(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("v1/a", []byte("a"))
	check(t, os.Symlink(filepath.Join(s.data, "v1"), filepath.Join(s.data, "latest")))
	s.seal("--from", "data")
	s.publish("v1/READY", []byte("ready"))
	agent := s.startAgent("--marker", "v1/READY")
	agent.await(t, `"switched"|"postponed"`, 1)
	var broken error
	if !s.holds("p0/current/latest/READY", []byte("ready")) {
		broken = errors.New("the fresh seal is called stale")
	}
	knownbug.Expect(t, "fresh-seal-called-stale", broken)
}
