package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// These tests are of a path that both 'get' and an agent are given, and of what else can befall an agent's folder.

// beside runs a second command as p0, on another port.
func (s *webServer) beside(command string, flags ...string) *process {
	p := spawn(s, s.dir, "beside", slices.Concat([]string{command, s.url}, peerArgs("p0"), []string{"--trust-mtime", "--listen", freeAddress()}, flags)...)
	s.Cleanup(p.kill)
	return p
}

func TestGetLeavesARunningAgentsFolderAlone(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	version, err := os.Readlink(filepath.Join(s.dir, "out/p0/current"))
	check(t, err)
	for _, out := range []string{"out/p0", "out/p0/current", "out/p0/versions", "out/p0/" + version} {
		get := s.beside("get", "--delete-foreign", "--force", "--out", out)
		get.exits(t, 1)
		get.await(t, "in use by another mete process", 1)
		s.mustHold("current/a", []byte("a"))
	}
	agent.signal(syscall.SIGTERM)
	agent.exits(t, 0)
	s.getAlone(0, s.url, "--trust-mtime", "--force")
}

func TestAnAgentLeavesARunningGetsOutputAlone(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	s.beside("get", "--linger", "1h").await(t, `"done"`, 1)
	agent := s.startAgent("--trust-mtime")
	agent.await(t, "in use by another mete process", 1)
	agent.exits(t, 1)
	if entries, err := os.ReadDir(filepath.Join(s.dir, "out/p0")); err != nil || len(entries) != 1 {
		t.Errorf("the copy holds %v (%v)", entries, err)
	}
}

func TestAnAgentBuysNothingThatGetLeftInItsFolder(t *testing.T) {
	s := newWebServer(t, 1)
	data := randomBytes("a", 5*chunkSize)
	s.publish("a", data)
	s.getAlone(0, s.url, "--trust-mtime")
	s.refuse(http.StatusForbidden, func(r *http.Request) bool { return r.Header.Get("Range") != "" })
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"|"failed"`, 1)
	s.mustHold("current/a", data)
	s.mustHold("a", data)
	agent.await(t, "will not be kept up to date", 1)
}

func TestVerifyFindsAnAgentsCopyThoughAGetHasBeenThere(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime")
	agent.await(t, `"switched"`, 1)
	agent.kill()
	for _, out := range []string{"out/p0", "out/p0/current"} {
		s.beside("get", "--out", out).exits(t, 1)
		s.run("verify", out)
	}
}

func TestAnAgentWhoseVersionIsDeletedSaysSoAndFetchesItAgain(t *testing.T) {
	for _, gone := range []string{"its version", "all versions"} {
		t.Run(gone, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("a", []byte("a"))
			agent := s.startAgent("--trust-mtime")
			agent.await(t, `"switched"`, 1)
			path, err := filepath.EvalSymlinks(filepath.Join(s.dir, "out/p0/current"))
			if check(t, err); gone == "all versions" {
				path = filepath.Dir(path)
			}
			check(t, os.Rename(path, filepath.Join(s.dir, "gone")))
			agent.await(t, `"failed".*has been removed`, 1)
			agent.await(t, `"switched"`, 2)
			s.mustHold("current/a", []byte("a"))
		})
	}
}
