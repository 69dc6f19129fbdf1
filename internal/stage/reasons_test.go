package stage

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"

	"mete/internal/event"
)

func (s *script) blames(words string) {
	s.Helper()
	if err := s.c.result(); !strings.Contains(fmt.Sprint(err), words) {
		s.Errorf("the result is %v, want %q", err, words)
	}
}

func TestARunWaitsForAHostThatRepairsItsCopy(t *testing.T) {
	s := newScript(t, "n[0-1]")
	s.ready(0, 1)
	s.event(event.Done, "d", 0)
	s.stands(Stand{Repairing: true}, 0)
	s.event(event.Done, "d", 1)
	s.isAt(1, 2)
	s.blames("n0: it was still at work")
	if s.stands(Stand{}, 0); !s.over || s.c.result() != nil {
		t.Error("the run has not succeeded")
	}
}

func TestLiarsAloneCannotInterruptARound(t *testing.T) {
	s := newScript(t, "n[0-6]")
	s.c.MayLie, s.c.Tolerated = true, 2
	s.ready(0, 1, 2, 3, 4, 5, 6)
	s.stands(Stand{Waiting: "so it says"}, 0)
	s.play(update{lost: io.EOF}, 1)
	s.ready(1)
	s.isAt(1, 7)
	s.event(event.Done, "d", 2, 3, 4, 5, 6)
	s.isAt(2, 7)
}

func TestAHostThatNeverBeganIsNotSaidToBeAtWork(t *testing.T) {
	s := newScript(t, "n[0-2]")
	s.ready(0)
	s.blames("n0: it was ready, and waited for other hosts")
}

func TestTheLastWordsOfACrashAreItsCause(t *testing.T) {
	for _, cause := range []string{"panic: no such piece", "fatal error: out of memory"} {
		var words tail
		for _, c := range []byte(strings.Repeat("Welcome\n", 100) + cause + strings.Repeat("\ngoroutine 1", 1000)) {
			words.Write([]byte{c})
		}
		if said := words.String(); !strings.HasPrefix(said, cause) || len(said) > 600 {
			t.Errorf("they are %q", said)
		}
	}
}

func TestAHostCannotTakeTheAddressOfOneThatComesLater(t *testing.T) {
	s := newScript(t, "n[0-2]")
	s.play(update{report: report{Ready: &seat{make([]byte, 32), "N1:1"}}, rounds: make(chan []byte, 1)}, 0)
	s.ready(1, 2)
	s.event(event.Done, "d", 1, 2)
	s.blames("1 of 3 hosts; the same command resumes\n  n0: it gave the address of n1")
}

func TestAHostMustHoldTheKeyThatItGives(t *testing.T) {
	t.Parallel()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	ready := jsonLine(report{Ready: &seat{key.Public().(ed25519.PublicKey), "n0:1"}, Proof: ed25519.Sign(key, keyClaim("n1"))})
	err := Run(t.Context(), Config{Hosts: []Host{{Name: "n0", Place: defaultPlace}}, Version: "v1", Log: slog.New(slog.DiscardHandler),
		Launcher: fmt.Sprintf(`echo '%[1]s{"Build":"v1"}'; echo '%[1]s%[2]s'`, marker, ready), Event: func(string, event.Event) {}, Progress: func(Progress) {}})
	if !strings.Contains(fmt.Sprint(err), errBorrowedKey.Error()) {
		t.Error(err)
	}
}
