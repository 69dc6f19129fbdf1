package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAnAgentThatCannotLoadItsFilesOutlivesACheckOfItsSeal(t *testing.T) {
	s := newWebServer(t, 1)
	s.release("monday", 1)
	agent := s.startAgent("--every=1ms")
	first := s.reach(s.names)
	key := filepath.Join(s.dir, "keys", "p0.key")
	check(t, os.Rename(key, key+".away"))
	agent.await(t, `"event":"postponed"`, 1)
	time.Sleep(300 * time.Millisecond) // five times the longest gap between checks; a slow machine only hides the bug
	check(t, os.Rename(key+".away", key))
	s.release("tuesday", 2)
	s.reach(s.names, first)
}
