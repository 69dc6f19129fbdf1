package fleettest

import (
	"errors"
	"strconv"
	"syscall"
	"testing"
	"time"

	"mete/internal/event"
)

// alone starts a command with no roster, key or declaration.
func (p *Peer) alone(command string, flags ...string) {
	p.Process = p.fleet.start(p.Name, append([]string{command, p.URL(), "--out", p.Out, "--chunk-size", strconv.Itoa(ChunkSize), "--json", "--nice", "0"}, flags...))
}

func TestAGetWithNoFleetRunsOutOfTimeAndResumes(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("", Chunks(300, "monday"))
		p, resume, began := f.Peers[0], f.Vault.HoldAfter(3), time.Now()
		p.alone("get", "--timeout", "9s")
		p.AwaitExit(3)
		p.Await("not done after --timeout 9s")
		if took := time.Since(began); took < 9*time.Second || took > 10*time.Second {
			f.Errorf("it ended after %v", took)
		}
		var saved int
		for _, e := range p.Events(event.Saved) {
			for _, r := range e.Ranges {
				saved += int(r[1] - r[0])
			}
		}
		resume()
		f.Vault.TakeBill()
		p.alone("get", "--timeout", "1h")
		p.AwaitDone()
		p.AwaitExit(0)
		if read := f.Vault.TakeBill().Total; saved == 0 || read > 300-saved {
			f.Errorf("%d of 300 chunks were saved, and then %d read", saved, read)
		}
	})
}

func TestAnAgentWithNoFleetFollowsTheVaultAndOpensNoPort(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("genome.fa", Chunks(30, "monday"))
		p, monday := f.Peers[0], f.Vault.Sum()
		p.alone("agent", "--every", "5s", "--settle", "1s")
		p.AwaitCurrent()
		if _, err := f.Net.Machine("stranger").DialContext(f.Context(), "tcp", p.Name+":1"); !errors.Is(err, syscall.ECONNREFUSED) {
			f.Errorf("a call to the port of its roster: %v", err)
		}
		f.Vault.Put("genome.fa", Chunks(31, "tuesday"))
		p.AwaitCurrent(monday)
	})
}

func TestATimeoutAfterDoneIsASuccess(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("", Chunks(100, "monday"))
		f.Peers[:3].Get("--patience", "1s", "--timeout", "30s")
		f.Peers[:3].AwaitDone()
		f.Peers[:3].AwaitExit(0)
	})
}

// A script that tries again on status 3 must not do so for a hash that will never match.
func TestATimeoutDoesNotHideAFailure(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Put("", Chunks(100, "monday"))
		f.Peers[:3].Get("--patience", "1s", "--timeout", "90s", "--sha256", "00000000000000000000000000000000000000000000000000000000000000ff")
		f.Peers[:3].AwaitFailure(`"event":"failed"`)
	})
}
