package main

import (
	"bytes"
	"testing"
)

func TestAnAgentWaitsForADiskThatLayOnAnotherMount(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	s.shell("mkdir -p disk out")
	s.startWith(t, "mount --bind out out && mount --bind disk out").kill()
	if agent := s.startWith(t, "mount --bind out out"); !bytes.Contains(agent.output(), []byte("is away")) {
		t.Errorf("it does not wait:\n%s", agent.output())
	}
}
