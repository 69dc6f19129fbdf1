package lab

import (
	"fmt"
	"io"
	"time"

	"mete/internal/fleet"
	"mete/internal/status"
)

// A Status is a glimpse of a run, for people to watch. Unlike a Report it takes the peers' word.
type Status struct {
	Elapsed time.Duration
	Peers   []PeerStatus
	Steps   []TakenStep
	Reads   int64 // of honest peers, by the vault's meter
}

// A PeerStatus is one peer's part of a Status.
type PeerStatus struct {
	Name      string
	Region    int
	Liar      bool
	State     State
	Held      float64 // a fraction of the dataset
	Convicted []Conviction
}

// A State is what a peer's process is doing.
type State string

const (
	Down    State = "down"
	Paused  State = "paused"
	Working State = "working"
	Done    State = "done"
)

func (r *run) watch() {
	if r.Watch == nil {
		return
	}
	now := Status{Elapsed: time.Since(r.began), Steps: r.taken}
	bill := r.vault.Bill()
	for _, p := range r.peers {
		said := p.witness.testify()
		s := PeerStatus{Name: p.name, Region: p.region, Liar: p.group.lies(), State: Working, Held: said.held, Convicted: said.convicted}
		switch {
		case !p.running():
			s.State = Down
		case p.paused:
			s.State = Paused
		case !said.doneAt.IsZero():
			s.State = Done
		}
		now.Peers = append(now.Peers, s)
		if !s.Liar {
			now.Reads += bill.Readers[p.name].Chunks
		}
	}
	r.Watch(now)
}

// servePage shows what `mete status --web` would. It dials the peers past the relay, so it sees through partitions.
func (r *run) servePage() (stop func(), err error) {
	roster, err := fleet.Load(fleet.RosterPath(r.fleetDir()))
	if err != nil {
		return nil, err
	}
	key, err := fleet.LoadKey(fleet.KeyPath(r.fleetDir(), r.peers[0].name))
	if err != nil {
		return nil, err
	}
	watcher, err := status.NewWatcher(roster, key, status.Options{Every: time.Second, Timeout: 2 * time.Second})
	if err != nil {
		return nil, err
	}
	server, err := status.Serve(r.Web, watcher.Handler())
	if err != nil {
		watcher.Close()
		return nil, fmt.Errorf("--web: %w", err)
	}
	r.Serving(server.URL)
	return func() { server.Close(); watcher.Close() }, nil
}

// Honest counts the honest peers that are up, and those of them that are done, and says how much they hold on average.
func (s Status) Honest() (up, done int, held float64) {
	for _, p := range s.Peers {
		if !p.Liar && p.State != Down {
			up, held = up+1, held+p.Held
			if p.State == Done {
				done++
			}
		}
	}
	return up, done, held / float64(max(up, 1))
}

// Narrate returns a Watch that writes a line for each step, and one on progress every so often.
func Narrate(w io.Writer, every time.Duration) func(Status) {
	told, next := 0, every
	return func(s Status) {
		for _, step := range s.Steps[told:] {
			fmt.Fprintf(w, "%5.1f s  %v\n", step.Seconds, step)
		}
		told = len(s.Steps)
		if s.Elapsed >= next {
			next += every
			up, done, held := s.Honest()
			fmt.Fprintf(w, "%5.1f s  %d honest peers hold %.0f%%, %d are done, %d chunks read\n", s.Elapsed.Seconds(), up, 100*held, done, s.Reads)
		}
	}
}
