package fleettest

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"mete/internal/fleet"
)

// DoneEvent is the pattern of the event by which a peer says that its copy is complete.
const DoneEvent = `"event":"done"`

// A Peer is one machine, with its key and its output.
type Peer struct {
	*Process        // the latest that was started; nil at first
	Name     string // of the machine on the Net, and of its account in the vault
	Out      string

	fleet *Fleet
	key   string
	proof []string // the flags that take the place of key, if that is empty
}

// Get starts 'mete get' on the vault's data. An earlier run goes on, if it has not exited.
// The peer declares --faults crash, unless flags say otherwise.
func (p *Peer) Get(flags ...string) *Process { return p.Start("get", p.URL(), flags...) }

// Agent is Get for 'mete agent'.
func (p *Peer) Agent(flags ...string) *Process { return p.Start("agent", p.URL(), flags...) }

// Start is Get or Agent with any URL.
func (p *Peer) Start(command, url string, flags ...string) *Process {
	proof := p.proof
	if p.key != "" {
		proof = []string{"--key", p.key}
	}
	if len(p.fleet.Peers) > 0 {
		proof = append([]string{"--fleet", fleet.RosterPath(p.fleet.Dir)}, proof...)
	}
	p.Process = p.fleet.start(p.Name, slices.Concat([]string{command, url, "--out", p.Out,
		"--chunk-size", strconv.Itoa(ChunkSize), "--json", "--faults", "crash",
		"--nice", "0", // any other would renice the whole test
	}, proof, flags))
	return p.Process
}

// URL is that of the vault's data, with this peer's credentials.
func (p *Peer) URL() string { return p.fleet.Vault.URL(p.Name) }

// Clone returns a machine that has this peer's key, but another address and an empty disk.
func (p *Peer) Clone(name string) *Peer {
	return &Peer{fleet: p.fleet, Name: name, Out: filepath.Join(filepath.Dir(p.Out), name), key: p.key}
}

// AwaitDone waits for a get to say done, and checks its copy against the vault's data.
func (p *Peer) AwaitDone() {
	p.fleet.Helper()
	p.Await(DoneEvent)
	if sum, err := TreeSum(p.Out); sum != p.fleet.Vault.Sum() {
		p.fatalf("says done, and has a wrong copy (%v)", err)
	}
}

// AwaitFailure waits for a get to give up with a message, and checks that it has published nothing.
func (p *Peer) AwaitFailure(pattern string) {
	p.fleet.Helper()
	p.AwaitExit(1)
	if _, err := os.Lstat(p.Out); err == nil || p.Count(DoneEvent) > 0 {
		p.fatalf("has failed, but published a copy")
	}
	p.Await(pattern)
}

// AwaitCurrent waits for an agent to show the vault's present data. On the way it may
// show only the earlier versions given, each by the Vault's Sum of it.
func (p *Peer) AwaitCurrent(earlier ...string) {
	p.fleet.Helper()
	var got string
	Until(func() bool {
		sum, err := TreeSum(filepath.Join(p.Out, "current"))
		got = sum
		return p.Exited() || err == nil && !slices.Contains(earlier, sum)
	})
	if want := p.fleet.Vault.Sum(); got != want {
		p.fatalf("shows %q, not %q", got, want)
	}
}

// Peers is any part of a fleet. Its methods call the Peer's of the same name on each.
type Peers []*Peer

// Names is for the faults of a Fleet's Net.
func (ps Peers) Names() (names []string) {
	for _, p := range ps {
		names = append(names, p.Name)
	}
	return names
}

func (ps Peers) Get(flags ...string) {
	for _, p := range ps {
		p.Get(flags...)
	}
}

func (ps Peers) Agent(flags ...string) {
	for _, p := range ps {
		p.Agent(flags...)
	}
}

func (ps Peers) Await(pattern string) {
	for _, p := range ps {
		p.fleet.Helper()
		p.Await(pattern)
	}
}

func (ps Peers) AwaitExit(status int) {
	for _, p := range ps {
		p.fleet.Helper()
		p.AwaitExit(status)
	}
}

func (ps Peers) AwaitDone() {
	for _, p := range ps {
		p.fleet.Helper()
		p.AwaitDone()
	}
}

func (ps Peers) AwaitFailure(pattern string) {
	for _, p := range ps {
		p.fleet.Helper()
		p.AwaitFailure(pattern)
	}
}

func (ps Peers) AwaitCurrent(earlier ...string) {
	for _, p := range ps {
		p.fleet.Helper()
		p.AwaitCurrent(earlier...)
	}
}
