// Package coretest puts one real peer on a bench, for the tests of verify, budget and poll. The peer
// has no fast path. Its disk and its vault are a few words of memory, and the test plays the rest.
package coretest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/protocol/budget"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/sim"
	"mete/internal/wire"
)

// A Version names some bytes for a piece.
type Version int

// True is what the vault has. Two forgeries are enough for liars to disagree.
const (
	None Version = iota
	True
	Forged
	Other
)

func (v Version) String() string { return [...]string{"none", "true", "forged", "other"}[v] }

// A Stage is a job, its members, and each version of each piece.
type Stage struct {
	Job     *job.Job
	members []protocol.Member
	keys    []ed25519.PrivateKey
	copies  [][Other + 1]step.Copy // by piece
}

// Config describes a job of one file whose pieces are one chunk each, and of whose peers so many may be faulty.
func Config(rule job.Rule, peers, faulty, pieces int) sim.Config {
	c := sim.Quiet(1, rule, peers, pieces)
	c.PieceChunks, c.Declaration.Beta = 1, float64(faulty)/float64(peers)
	if c.Declaration.Byzantine {
		c.Declaration.Liars = c.Declaration.Beta
	}
	return c
}

// NewStage makes the job. It panics if there is no such job.
func NewStage(c sim.Config) *Stage {
	data, err := c.Stage()
	if err != nil {
		panic(err)
	}
	s := &Stage{Job: data.Job, copies: make([][Other + 1]step.Copy, data.Job.Layout.Pieces())}
	for peer := range c.Peers {
		s.keys = append(s.keys, c.Key(peer))
		s.members = append(s.members, protocol.Member{Key: s.keys[peer].Public().(ed25519.PublicKey)})
	}
	for i := range s.copies {
		for v := True; v <= Other; v++ {
			bytes := slices.Clone(data.Piece(i))
			bytes[0] ^= byte(v-True) << 4
			s.copies[i][v] = step.Receive(s.Job, 0, &wire.Piece{Index: i, Check: wire.CheckOf(s.Job.Root(i, bytes)), Data: bytes}).Copy
		}
	}
	return s
}

// Renamed returns the same job under another name, and so with other reader orders.
func (s Stage) Renamed(id dataset.Hash) *Stage {
	j := *s.Job
	j.ID, s.Job = id, &j
	return &s
}

// Copy is a version of a piece, as it would come from a peer.
func (s *Stage) Copy(i int, v Version) step.Copy { return s.copies[i][v] }

// Root is the hash of a version of a piece.
func (s *Stage) Root(i int, v Version) dataset.Hash { return s.copies[i][v].Root() }

// VersionOf is the inverse of Root.
func (s *Stage) VersionOf(i int, root dataset.Hash) Version {
	return Version(slices.IndexFunc(s.copies[i][:], func(c step.Copy) bool { return c.Root() == root }))
}

// Notary signs as a member.
func (s *Stage) Notary(peer int) *ledger.Notary {
	return &ledger.Notary{Job: s.Job, Self: peer, Key: s.keys[peer]}
}

// A Slot is what the disk has of one piece.
type Slot struct {
	Version Version
	Saved   bool
}

// A Task is a Read, ReadChunk, Store or Hash that has not been answered. Loads are answered at once.
type Task struct {
	Kind TaskKind
	N    int  // the piece, chunk or file
	Slot Slot // what a Store writes
	To   int  // where a Hash ends
}

// A TaskKind is the effect that asked for a task.
type TaskKind int

// The kinds.
const (
	Read TaskKind = iota
	ReadChunk
	Store
	Hash
)

// A Peer is a protocol.Peer and the machine that it runs on.
type Peer struct {
	*Stage
	Machine
	Config protocol.Config // for the next Start
	Slow   bool            // tasks wait for Finish
	Watch  func(step.Effect)

	Core   *protocol.Peer
	State  *verify.State  // to be changed only inside Do
	Budget *budget.Budget // likewise
	Now    time.Duration
	Net    []step.Effect // for the network, oldest first

	hook *hook
}

// A Machine is the state of a peer's disk and vault.
type Machine struct {
	Disk        []Slot
	Tasks       []Task    // sorted
	Fed         []Version // by piece: what its file's checksum was last fed
	Flips       int       // so many of the next reads are spoilt on their way from the vault
	Err         string    // of the Fail in this run, if any
	Retractions []step.Retract
}

// NewPeer returns a peer with an empty disk, which has yet to Start.
func (s *Stage) NewPeer(self int) *Peer {
	return &Peer{Stage: s, Machine: Machine{Disk: make([]Slot, len(s.copies)), Fed: make([]Version, len(s.copies))},
		Config: protocol.Config{Job: s.Job, Members: s.members, Self: self, Key: s.keys[self]}}
}

// Start begins a run from what is on the disk. A run before it is killed, and its tasks are lost.
func (p *Peer) Start() *Peer {
	if p.Budget != nil {
		p.Config.Reads = p.Budget.Spent()
	}
	p.Config.Pieces, p.Tasks, p.Net, p.Err, p.Now, p.hook = nil, nil, nil, "", 0, &hook{}
	clear(p.Fed)
	for i, slot := range p.Disk {
		if slot.Version != None {
			p.Config.Pieces = append(p.Config.Pieces, step.Held{Index: i, Root: p.Root(i, slot.Version), Settled: slot.Saved})
		}
	}
	p.Config.FastPath = func(c protocol.Core) protocol.FastPath {
		p.State, p.Budget = c.Door.(*verify.State), c.Account.(*budget.Budget)
		return p.hook
	}
	p.Core = protocol.New(p.Config)
	p.Do(nil)
	return p
}

// A hook stands where the fast path would, to run a test's function inside a Step.
type hook struct{ do func() }

func (h *hook) SetTime(time.Duration) {
	if do := h.do; do != nil {
		h.do = nil
		do()
	}
}

func (*hook) Step(step.Event)           {}
func (*hook) Changed(verify.Changes)    {}
func (*hook) Unneeded() bool            { return true }
func (*hook) Describe(*protocol.Status) {}

// Do runs a function that calls State or Budget, and carries out what follows.
func (p *Peer) Do(f func()) {
	p.hook.do = f
	p.Step(step.Trickle{}) // on no link, so it means nothing
}

// Offer hands in a version of a piece, and reports whether it was taken.
func (p *Peer) Offer(i int, v Version) (taken bool) {
	p.Do(func() { taken = p.State.Offer(p.Copy(i, v)) })
	return taken
}

// Vouch hands in a member's word for a version of a piece, and reports whether it counted.
func (p *Peer) Vouch(peer, i int, v Version) (counted bool) {
	h := wire.Holding{Piece: i, Root: p.Root(i, v), Sure: true}
	p.Do(func() { counted = p.State.Vouch(peer, h) })
	return counted
}

// Read proposes a read, and reports whether it was allowed.
func (p *Peer) Read(i int) (allowed bool) {
	p.Do(func() { allowed = p.Budget.Read(i) })
	return allowed
}

// Expose proposes a read for a dispute or a report, and reports whether it was allowed.
func (p *Peer) Expose(i int) (allowed bool) {
	p.Do(func() { allowed = p.Budget.Expose(i) })
	return allowed
}

// Note hands in a signed statement, and reports whether it was sound.
func (p *Peer) Note(from int, m wire.Message) (sound bool) {
	p.Do(func() { sound = p.State.Note(from, m) })
	return sound
}

// Rot has the disk lose a piece, and say so.
func (p *Peer) Rot(i int) {
	p.Disk[i] = Slot{}
	p.Step(step.Unreadable{Piece: i})
}

// Tick lets time pass, in one step.
func (p *Peer) Tick(d time.Duration) {
	p.Now += d
	p.Step(step.Tick{})
}

// Step hands the peer an event, and carries out what follows.
func (p *Peer) Step(e step.Event) {
	for events := []step.Event{e}; len(events) > 0; events = events[1:] {
		for _, effect := range p.Core.Step(p.Now, events[0]) {
			if p.Watch != nil {
				p.Watch(effect)
			}
			if load, ok := effect.(step.Load); ok {
				c := p.Copy(load.Piece, p.Disk[load.Piece].Version)
				events = append(events, step.Loaded{Piece: load.Piece, Root: c.Root(), Data: c.Data()})
			} else if call, ok := effect.(step.Visit); ok && call.Partner { // leaving is for the simulator
				events = append(events, step.DialFailed{Peer: call.Peer, Visit: true})
			} else {
				p.begin(effect)
			}
		}
	}
	if !p.Slow && len(p.Tasks) > 0 {
		p.Finish(p.Tasks[0])
	}
}

func (p *Peer) begin(effect step.Effect) {
	switch e := effect.(type) {
	case step.Read:
		p.add(Task{Kind: Read, N: e.Piece})
	case step.CancelRead:
		p.remove(Task{Kind: Read, N: e.Piece})
	case step.ReadChunk:
		p.add(Task{Kind: ReadChunk, N: int(e.Chunk)})
	case step.CancelChunk:
		p.remove(Task{Kind: ReadChunk, N: int(e.Chunk)})
	case step.Store:
		p.add(Task{Kind: Store, N: e.Index, Slot: Slot{p.VersionOf(e.Index, e.Root), e.Settled}})
	case step.Hash:
		for i := e.From; i < e.To; i++ {
			p.Fed[i] = p.Disk[i].Version // at once, which leaves the most time for it to go stale
		}
		p.add(Task{Kind: Hash, N: e.File, To: e.To})
	case step.Settle:
		p.Disk[e.Piece].Saved = true
	case step.Retract:
		p.Retractions = append(p.Retractions, e)
	case step.Drop:
		p.Disk[e.Piece] = Slot{}
	case step.Record:
		p.Config.Records = append(p.Config.Records, e.Data)
	case step.Fail:
		p.Err = e.Err.Error()
	case step.Visit, step.Send, step.Serve, step.Hangup:
		p.Net = append(p.Net, e)
	}
}

func (p *Peer) add(t Task) {
	p.Tasks = append(p.Tasks, t)
	slices.SortFunc(p.Tasks, func(a, b Task) int { return cmp.Or(cmp.Compare(a.Kind, b.Kind), a.N-b.N) })
}

func (p *Peer) remove(t Task) {
	p.Tasks = slices.DeleteFunc(p.Tasks, func(other Task) bool { return other == t })
}

// Finish answers one of the Tasks.
func (p *Peer) Finish(t Task) {
	p.remove(t)
	switch t.Kind {
	case Read:
		c := p.Copy(t.N, True)
		if p.Flips > 0 {
			c, p.Flips = p.Copy(t.N, Forged), p.Flips-1
		}
		p.Step(step.PieceRead{Piece: t.N, Root: c.Root(), Data: c.Data()})
	case ReadChunk:
		p.Step(step.ChunkRead{Chunk: int64(t.N), Data: p.Copy(t.N, True).Data()})
	case Store:
		p.Disk[t.N] = t.Slot
		p.Step(step.Stored{Piece: t.N})
	case Hash:
		p.Step(step.Hashed{File: t.N, Sum: p.sum(t.N, t.To)})
	}
}

// sum is the SHA-256 of what a file's checksum has been fed, if that reaches its end.
func (p *Peer) sum(file, to int) string {
	first, end := p.Job.Layout.FilePieces(file)
	if to < end {
		return ""
	}
	h := sha256.New()
	for i := first; i < end; i++ {
		h.Write(p.Copy(i, p.Fed[i]).Data())
	}
	return hex.EncodeToString(h.Sum(nil))
}

// Receive hands the peer what another has sent or served on a link.
func (p *Peer) Receive(from *Peer, effect step.Effect) {
	switch e := effect.(type) {
	case step.Send:
		p.Step(step.Receive(p.Job, e.Link, e.Message))
	case step.Serve:
		p.Step(step.Receive(p.Job, e.Link, &wire.Piece{Index: e.Piece, Check: e.Check, Data: p.Copy(e.Piece, from.Disk[e.Piece].Version).Data()}))
	case step.Hangup:
		p.Step(step.LinkDown(e))
	}
}

// Drain returns what the peer has asked of the network since the last call.
func (p *Peer) Drain() (net []step.Effect) {
	net, p.Net = p.Net, nil
	return net
}

// Visit carries out the peer's visits, with no delay, until it makes no more. hosts are by
// member; one that is nil cannot be reached. The link to each has that member's number, plus one.
func (p *Peer) Visit(hosts []*Peer) {
	for len(p.Net) > 0 {
		effect := p.Net[0]
		p.Net = p.Net[1:]
		var host *Peer
		switch e := effect.(type) {
		case step.Visit:
			if host = hosts[e.Peer]; host == nil {
				p.Step(step.DialFailed{Peer: e.Peer, Visit: true})
				continue
			}
			link := step.LinkID(e.Peer + 1)
			host.Step(step.LinkUp{Link: link, Peer: p.Config.Self, Visit: true})
			p.Step(step.LinkUp{Link: link, Peer: e.Peer, Dialed: true, Visit: true})
		case step.Send:
			host = hosts[e.Link-1]
		case step.Hangup:
			host = hosts[e.Link-1]
		}
		host.Receive(p, effect)
		for _, reply := range host.Drain() {
			p.Receive(host, reply)
		}
	}
}
