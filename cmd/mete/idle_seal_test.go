package main

import (
	"testing"
	"time"
)

// No ceiling covers these reads, so their pace must bound them.
func TestAnIdleAgentPaysForItsSealOnlyOnceInManyChecks(t *testing.T) {
	const every, checks = 10 * time.Millisecond, 6
	s := newWebServer(t, 1)
	s.release("monday", 1)
	billed := s.meter()
	agent := s.startAgent("--every", every.String())
	agent.await(t, `"switched"`, 1)
	began, before := time.Now(), billed.Load()
	if !until(func() bool { return billed.Load() >= before+checks }) {
		t.Fatalf("it has stopped checking the seal:\n%s", agent.output())
	}
	if took, least := time.Since(began), (checks-1)*30*every; took < least { // the gap is 60 times --every, less its jitter
		t.Errorf("%d chunks were billed in %v, and should take %v", checks, took, least)
	}
}
