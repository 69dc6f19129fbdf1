package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// earlyHash has a vault with Monday's file, and the hash of Tuesday's, which differs in one byte.
func earlyHash(t *testing.T, peers int) (s *webServer, tuesday []byte, flags []string) {
	s, tuesday = newWebServer(t, peers), randomBytes("data", 40*chunkSize)
	monday := slices.Clone(tuesday)
	monday[17*chunkSize]++
	s.publish("genome", monday)
	replaceFile(t, s.dir, "sums", fmt.Appendf(nil, "%x  genome\n", sha256.Sum256(tuesday)))
	return s, tuesday, []string{s.url, "--checksums", "sums", "--faults", "byzantine", "--beta", "0.34", "--patience", "1s"}
}

func TestAFleetThatBlamedAHashBeginsAgainOnlyOnceTheDataHasChanged(t *testing.T) {
	s, tuesday, flags := earlyHash(t, 4)
	night := func(event string) {
		for _, name := range s.names {
			s.start(name, slices.Concat([]string{"get", "--linger", "1h"}, flags)...)
		}
		for _, name := range s.names {
			s.peers[name].await(t, `"event":"`+event+`"`, 1)
		}
		for _, name := range s.names {
			s.peers[name].signal(syscall.SIGTERM)
			<-s.peers[name].ended
		}
	}
	night("failed")
	night("failed")
	for _, name := range s.names {
		if said := s.peers[name].output(); bytes.Count(said, []byte(`"event":"start"`)) > 1 {
			t.Errorf("%s began again, though nothing had changed:\n%s", name, said)
		}
	}

	s.publish("genome", tuesday) // which only one peer will see
	night("done")
	s.exact(s.names)

	check(t, os.RemoveAll(filepath.Join(s.dir, "out", "p0"))) // a machine that is installed afresh finds the others
	check(t, os.RemoveAll(filepath.Join(s.dir, "out", ".p0.mete")))
	night("done")
	if s.exact(s.names); strings.Count(string(s.peers["p0"].output()), `"event":"start"`) != 2 {
		t.Errorf("it did not follow them from the first try:\n%s", s.peers["p0"].output())
	}
}

func TestAgentsFinishOnceTheDataOfTheirHashHasCome(t *testing.T) {
	s, tuesday, flags := earlyHash(t, 3)
	s.publish("genome", randomBytes("monday", len(tuesday)))
	for _, name := range s.names {
		s.start(name, slices.Concat([]string{"agent"}, flags, quickly)...)
	}
	for _, name := range s.names {
		s.peers[name].await(t, `"event":"failed"`, 1)
	}
	s.publish("genome", tuesday)
	for _, name := range s.names {
		if s.peers[name].await(t, `"event":"switched"`, 1); !s.holds(name+"/current/genome", tuesday) {
			t.Errorf("%s has a wrong copy", name)
		}
	}
}
