package stage

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/job"
)

// beginUpload starts three of four hosts under a manifest at a URL. One may lie.
func beginUpload(t *testing.T) *script {
	s := newScript(t, "n[0-3]")
	s.c.MayLie, s.c.Tolerated, s.c.Piecemeal, s.c.SeedLife = true, 1, true, 48*time.Hour
	s.play(update{lost: errors.New("gone")}, 3)
	s.ready(0, 1, 2)
	return s
}

func (s *script) meetsChange(host int) {
	s.play(update{report: report{Round: s.c.round, End: &End{Changed, "a: 404 Not Found"}}}, host)
}

// handedOut returns the latest round, and its seed and roster as text.
func (s *script) handedOut() (r Round, draw string) {
	if len(s.c.hosts[1].rounds) == 0 {
		s.Fatal("no round has begun")
	}
	if err := json.Unmarshal(<-s.c.hosts[1].rounds, &r); err != nil {
		s.Fatal(err)
	}
	return r, r.Seed + string(jsonLine(r.Roster))
}

func TestALiarGetsNoNewSeedsOutOfAnUploadThatOnlyItSees(t *testing.T) {
	for name, c := range map[string]struct {
		piecemeal, uploading, slow bool
		tries, draws               int
	}{
		"with no manifest":              {false, false, false, maxSplits + 1, 1},
		"under a manifest":              {true, false, false, maxPiecemealSplits + 1, 1},
		"however old the seed":          {true, false, true, maxPiecemealSplits + 1, 1},
		"a true one needs none":         {true, true, false, maxPiecemealSplits + 1, 1},
		"unless the seed has grown old": {true, true, true, maxPiecemealSplits + 1, maxPiecemealSplits + 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginUpload(t)
			s.c.Piecemeal = c.piecemeal
			tries, draws := 0, map[string]bool{}
			for ; s.c.hosts[0].phase != failed && tries <= maxPiecemealSplits; tries++ {
				found := "steady"
				if c.uploading {
					found = fmt.Sprint(tries)
				}
				s.job(fmt.Sprint("claimed", tries), 0)
				s.job(found, 0, 1, 2)
				_, draw := s.handedOut()
				if draws[draw] = true; c.slow {
					s.c.drawnAt = s.c.drawnAt.Add(-s.c.SeedLife)
				}
				s.meetsChange(0)
			}
			rounds, seats := tries+c.draws-1, 2
			if c.uploading { // each true version restores the tries, so the liar is not failed
				rounds, seats = rounds+1, 3
			}
			if s.isAt(rounds, seats); tries != c.tries || len(draws) != c.draws {
				t.Errorf("%d tries and %d draws, want %d and %d", tries, len(draws), c.tries, c.draws)
			}
		})
	}
}

func TestHostsThatKeepListingDifferentVersionsGiveTheUploadTime(t *testing.T) {
	s := beginUpload(t)
	var paused time.Duration
	for range maxPiecemealSplits {
		s.job("one", 0)
		s.job("another", 1)
		r, _ := s.handedOut()
		paused += r.Pause
	}
	if paused < 15*time.Minute {
		t.Errorf("they have used all their tries in %v", paused)
	}
}

func TestARunThatKeepsBeginningAgainSaysWhyAtItsEnd(t *testing.T) {
	s := beginUpload(t)
	s.meetsChange(0)
	s.blames("n0,n1,n2: it was still at work; all had begun again, since n0 stopped: a: 404 Not Found")
}

func TestAnHonestHostOutlastsAnyNumberOfInterruptions(t *testing.T) {
	for name, interrupt := range map[string]func(s *script, try int){
		"by a liar":                     func(s *script, _ int) { s.meetsChange(0) },
		"by a liar with other versions": func(s *script, try int) { s.job("steady", 1, 2); s.job(fmt.Sprint(try), 0) },
		"by an upload":                  func(s *script, try int) { s.job(fmt.Sprint(try), 0, 1, 2); s.meetsChange(1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := beginUpload(t)
			for try := 0; try < 3*maxPiecemealSplits && s.c.hosts[0].phase != failed; try++ {
				interrupt(s, try)
			}
			if s.meetsChange(1); s.c.hosts[1].phase == failed {
				t.Error(s.c.result())
			}
		})
	}
}

// Each try pays for reads, so a fault that lasts must use them up.
func TestHostsThatKeepStoppingAtOneVersionFail(t *testing.T) {
	for name, c := range map[string]struct {
		mayLie bool
		most   int
	}{"where none lies": {false, maxPiecemealSplits}, "where one may lie": {true, maxPiecemealSplits + maxSplits}} {
		t.Run(name, func(t *testing.T) {
			s := beginUpload(t)
			s.c.MayLie = c.mayLie
			for host := range 3 {
				for try := 0; s.c.hosts[host].phase != failed && try < 100; try++ {
					s.job("steady", 0, 1, 2)
					s.meetsChange(host)
				}
			}
			if s.c.splits > c.most {
				t.Errorf("they began again %d times, want at most %d", s.c.splits, c.most)
			}
		})
	}
}

func TestAllTheSeedsThatAReturningLiarGetsShareOneRisk(t *testing.T) {
	s := beginUpload(t)
	const declared = 1e-9
	risks := map[string]float64{}
	for range 200 {
		r, draw := s.handedOut()
		j, err := job.New(job.Spec{Peers: 4, ChunkSize: 1, Rule: job.Quorum, Declaration: job.Declaration{Byzantine: true, Risk: declared, Draw: r.Draw}})
		if err != nil {
			t.Fatal(err)
		}
		risks[draw] = j.Risk()
		s.stands(Stand{Waiting: "the vault does not answer"}, 1, 2)
		s.play(update{lost: errors.New("it hung up")}, 0)
		s.ready(0)
	}
	var total float64
	for _, risk := range risks {
		total += risk
	}
	if len(risks) < 200 || total > declared {
		t.Errorf("%d seeds run a risk of %g together", len(risks), total)
	}
}

func TestAHostThatListsLateFailsOnlyIfTheOthersStillFindTheRelease(t *testing.T) {
	for name, uploading := range map[string]bool{"an upload has begun": true, "it alone lacks the data": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, "n[0-2]")
			findsNone := func(host int) {
				s.play(update{report: report{Round: s.c.round, End: &End{Absent, "no marker"}}}, host)
			}
			s.ready(0, 1, 2)
			s.job("monday", 0, 1)
			findsNone(2)
			findsNone(2)
			if s.isAt(2, 3); !uploading {
				s.job("monday", 0, 1)
				s.isAt(2, 2)
				return
			}
			findsNone(0)
			s.isAt(3, 3)
			if r, _ := s.handedOut(); !r.Moved {
				t.Error("the hosts are not told to wait for the upload")
			}
		})
	}
}

func TestAHostThatAloneLacksTheMarkerAfterAReleaseFails(t *testing.T) {
	for name, c := range map[string]struct {
		began     []int
		uploading bool // again, since the others found the release
	}{
		"it never had the marker": {[]int{0, 1}, false},
		"it has lost the marker":  {[]int{0, 1, 2}, false},
		"unless all now lack it":  {[]int{0, 1}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, "n[0-2]")
			s.ready(0, 1, 2)
			s.job("monday", c.began...)
			s.meetsChange(0)
			for round := 0; round != s.c.round && !s.over; {
				r, _ := s.handedOut()
				findNone := func(hosts ...int) {
					if r.Moved {
						s.event(event.Waiting, "", hosts...)
					} else {
						s.play(update{report: report{Round: r.Number, End: &End{Absent, "no marker"}}}, hosts...)
					}
				}
				if findNone(2); c.uploading && round > 0 {
					findNone(0, 1)
				} else if s.c.round == r.Number {
					s.job("tuesday", 0, 1)
					s.event(event.Done, "d", 0, 1)
				}
				round, s.over = r.Number, s.over || s.c.advance(time.Now().Add(24*time.Hour))
			}
			if failures := s.c.census().in[failed]; s.over == c.uploading || (failures == 1) == c.uploading || failures > 1 {
				t.Errorf("over: %t, with %d failed hosts", s.over, failures)
			}
		})
	}
}
