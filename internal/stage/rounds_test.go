package stage

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/faketime"
	"mete/internal/fleet"
	"mete/internal/wire"
)

// A script plays hosts' reports to a coordinator.
type script struct {
	*testing.T
	c    *coordinator
	over bool
}

func newScript(t *testing.T, list string) *script {
	t.Parallel()
	c := &coordinator{Config: Config{Patience: time.Hour, Log: slog.New(slog.DiscardHandler), Event: func(string, event.Event) {}}}
	hosts, _ := ParseHosts(list)
	for _, h := range hosts {
		c.hosts = append(c.hosts, &host{Host: h, stop: func() {}})
	}
	return &script{T: t, c: c}
}

func (s *script) play(u update, hosts ...int) {
	for _, i := range hosts {
		u.host = s.c.hosts[i]
		s.c.apply(u, false)
		s.over = s.c.advance(time.Now())
	}
}

func (s *script) ready(hosts ...int) {
	for _, i := range hosts {
		s.play(update{report: report{Ready: &seat{bytes.Repeat([]byte{byte(i)}, 32), s.c.hosts[i].Name + ":1"}}, rounds: make(chan []byte, 1)}, i)
	}
}

func (s *script) event(kind event.Kind, digest string, hosts ...int) {
	s.play(update{report: report{Round: s.c.round, Event: &event.Event{Event: kind, Digest: digest}}}, hosts...)
}

func (s *script) job(id string, hosts ...int) {
	s.play(update{report: report{Round: s.c.round, Job: &Job{ID: id, Terms: wire.Terms{"versions": id}}}}, hosts...)
}

func (s *script) stands(how Stand, hosts ...int) {
	s.play(update{report: report{Round: s.c.round, Stand: &how}}, hosts...)
}

func (s *script) isAt(round, seats int) {
	s.Helper()
	if s.over || s.c.round != round || len(s.c.seats()) != seats {
		s.Fatalf("round %d with %d seats (over: %t), want %d with %d", s.c.round, len(s.c.seats()), s.over, round, seats)
	}
}

func TestTheFirstRoundWaitsForPatienceAndHalfOfTheHosts(t *testing.T) {
	s := newScript(t, "n[0-3]")
	s.ready(0)
	s.c.advance(time.Now().Add(24 * time.Hour))
	s.isAt(0, 1)
	s.ready(1)
	s.isAt(0, 2)
	s.c.advance(time.Now().Add(time.Hour))
	s.isAt(1, 2)
}

func TestALateHostDisturbsNoRoundAndOldReportsDoNotCount(t *testing.T) {
	s := newScript(t, "n[0-2]")
	s.play(update{lost: errors.New("no route")}, 2)
	s.ready(0, 1, 2)
	s.isAt(1, 3)
	s.event(event.Done, "d", 0, 1)
	s.isAt(2, 3)
	s.play(update{report: report{Round: 1, Event: &event.Event{Event: event.Done, Digest: "d"}}}, 0, 1)
	s.play(update{report: report{Round: 1, End: &End{Cause: Stopped}}}, 0, 1)
	s.event(event.Done, "d", 2)
	s.isAt(2, 3)
	if s.event(event.Done, "d", 0, 1); !s.over || s.c.result() != nil {
		t.Fatal(s.over, s.c.result())
	}
}

func TestOnlyALossMakesStalledHostsBeginAgain(t *testing.T) {
	s := newScript(t, "n[0-3]")
	s.ready(0, 1, 2, 3)
	s.event(event.Waiting, "", 0, 1)
	s.isAt(1, 4)
	s.play(update{lost: errors.New("gone"), final: true}, 3)
	s.isAt(2, 3)
	s.event(event.Waiting, "", 0)
	s.isAt(2, 3)
}

func TestHostsThatNeverAgreeFail(t *testing.T) {
	s := newScript(t, "n[0-1]")
	s.ready(0, 1)
	s.job("monday", 0)
	s.job("tuesday", 1)
	s.isAt(2, 2)
	for range 2 {
		s.job("tuesday", 0, 1)
		s.event(event.Done, "one", 0)
		s.event(event.Done, "another", 1)
	}
	if err := s.c.result(); !s.over || err == nil || !strings.Contains(err.Error(), "n0,n1: the hosts do not find the same version") {
		t.Fatal(s.over, err)
	}
}

func TestOneHostThatAlwaysDiffersStopsNoOther(t *testing.T) {
	s := newScript(t, "n[0-2]")
	s.ready(0, 1, 2)
	for range maxSplits + 1 {
		s.job("forged", 0)
		s.job("monday", 1)
	}
	s.job("monday", 2)
	s.isAt(maxSplits+1, 2)
	s.event(event.Done, "d", 1, 2)
	if err := s.c.result(); !s.over || err == nil || !strings.Contains(err.Error(), "1 of 3 hosts; the same command resumes\n  n0: ") {
		t.Fatal(s.over, err)
	}
}

func TestWhereHostsMayLieTheRosterNeverShrinks(t *testing.T) {
	s := newScript(t, "n[0-3]")
	s.c.MayLie, s.c.Tolerated = true, 1
	s.play(update{lost: errors.New("gone"), final: true}, 3)
	s.ready(0, 1, 2)
	var r Round
	if err := json.Unmarshal(<-s.c.hosts[0].rounds, &r); err != nil {
		t.Fatal(err)
	}
	if _, err := fleet.NewRoster(r.Roster.Seed, r.Roster.Peers); err != nil || len(r.Roster.Peers) != 4 {
		t.Fatal(r.Roster.Peers, err)
	}
	s.event(event.Waiting, "", 0, 1, 2)
	s.isAt(1, 3)
	s.play(update{lost: errors.New("gone"), final: true}, 2)
	s.stands(Stand{Waiting: "too few peers", Stranded: true}, 0)
	s.stands(Stand{Waiting: "the vault is slow", Stranded: false}, 1)
	s.isAt(1, 2)
	if s.stands(Stand{Waiting: "too few peers", Stranded: true}, 1); !s.over || s.c.round != 1 {
		t.Fatalf("over: %t, in round %d", s.over, s.c.round)
	}
}

func TestACopyThatIsDamagedAfterDoneIsNotDone(t *testing.T) {
	s := newScript(t, "n0")
	s.ready(0)
	s.event(event.Done, "d", 0)
	s.c.apply(update{host: s.c.hosts[0], report: report{Round: 1, End: &End{Failed, "the disk\nlost part"}}}, true)
	if err := s.c.result(); err == nil || !strings.HasSuffix(err.Error(), "n0: the disk lost part") {
		t.Fatal(err)
	}
}

func TestAHostCannotSpoilTheRoster(t *testing.T) {
	s := newScript(t, "n[0-3]")
	s.ready(0)
	for i, bad := range []seat{{make([]byte, 32), "n1:1"}, {[]byte("short"), "n2:1"}, {bytes.Repeat([]byte{3}, 32), "no port"}} {
		s.play(update{report: report{Ready: &bad}}, i+1)
	}
	s.isAt(1, 1)
}

func TestWhenARoundBegins(t *testing.T) {
	refused := update{lost: errors.New("connection refused")}
	// threeBegin leaves the fourth host down.
	threeBegin := func(s *script) {
		s.play(refused, 3)
		s.ready(0, 1, 2)
		s.job("j", 0, 1)
	}
	for name, play := range map[string]func(*script){
		"not while most hosts have tries left": func(s *script) {
			s.ready(0)
			for range launchTries {
				s.isAt(0, 1)
				s.play(refused, 1, 2, 3)
			}
			s.isAt(1, 1)
		},
		"again when most hosts have come late": func(s *script) {
			for range launchTries {
				s.play(refused, 1, 2, 3)
			}
			s.ready(0, 1)
			s.isAt(1, 2)
			s.ready(2)
			s.isAt(2, 3)
		},
		"not when most connections have just dropped": func(s *script) {
			s.ready(0, 1, 2, 3)
			s.play(refused, 1, 2, 3)
			s.event(event.Waiting, "", 0)
			s.isAt(1, 1)
		},
		"when the only unfinished host is silent": func(s *script) {
			threeBegin(s)
			s.job("j", 2)
			s.ready(3)
			s.event(event.Done, "d", 0, 1)
			s.isAt(1, 4)
			s.c.hosts[2].heard = time.Now().Add(-2 * silence)
			s.c.warnOfSilence()
			s.play(update{}, 0)
			s.isAt(2, 4)
		},
		"when the only unfinished host has found no job": func(s *script) {
			threeBegin(s)
			s.event(event.Done, "d", 0, 1)
			s.ready(3)
			s.isAt(2, 4)
		},
		"when a host waits, whatever it gained before": func(s *script) {
			threeBegin(s)
			s.event(event.Waiting, "", 0)
			s.play(update{report: report{Round: 1, Event: &event.Event{Event: event.Progress, HeldBytes: 9}}}, 0)
			s.ready(3)
			s.isAt(2, 4)
		},
		"not once that wait is over": func(s *script) {
			threeBegin(s)
			s.event(event.Waiting, "", 0)
			s.stands(Stand{}, 0)
			s.ready(3)
			s.isAt(1, 4)
		},
	} {
		t.Run(name, func(t *testing.T) { play(newScript(t, "n[0-3]")) })
	}
}

func TestAHostThatFreezesAfterDoneIsNamed(t *testing.T) {
	s := newScript(t, "n[0-1]")
	var log strings.Builder
	s.c.Log = slog.New(slog.NewTextHandler(&log, nil))
	faketime.Test(t, func(t *testing.T) {
		s.ready(0, 1)
		s.event(event.Done, "d", 0, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*silence)
		defer cancel()
		s.c.runHeld(ctx)
	})
	if !strings.Contains(log.String(), "hosts=n0,n1") {
		t.Errorf("the log names no silent host:\n%s", &log)
	}
}
