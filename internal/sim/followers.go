package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// The followers are the hosts after the members.

const (
	port          = ":7946"
	lookUpEvery   = 30 * time.Second
	followersHold = time.Hour // as docs/design/protocol.md promises
)

// Stranded is the Excuse of a follower that has not finished.
const Stranded Excuse = "data that left with the members"

func (c *Config) nodes() int { return c.Peers + c.Followers }

func (w *World) follows(h *host) bool { return h.id >= w.cfg.Peers || w.cfg.Seats }

// number is what cores call a host.
func (w *World) number(h *host) int {
	if w.follows(h) {
		return step.Follower
	}
	return h.id
}

func (h *host) name() string    { return "n" + strconv.Itoa(h.id) }
func (h *host) node() wire.Node { return wire.Node{Address: h.name() + port, Place: h.place} }

// callee returns the host that a Dial or a Visit leads to.
func (w *World) callee(d step.Dial) *host {
	if d.Peer != step.Follower {
		return w.hosts[d.Peer]
	}
	id, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(d.Address, "n"), port))
	must(err)
	return w.hosts[id]
}

func (w *World) nodesOf(ids []int) (nodes []wire.Node) {
	for _, id := range ids {
		nodes = append(nodes, w.hosts[id].node())
	}
	return nodes
}

// lookUp gives a follower what a name in DNS would: a few of the nodes that are running.
func (p *process) lookUp() {
	w, join := p.w, step.Join{}
	for range 500 {
		if h := w.hosts[w.rand.IntN(len(w.hosts))]; h.process != nil && len(join.Addresses) < 24 && !slices.Contains(join.Addresses, h.node().Address) {
			join.Addresses = append(join.Addresses, h.node().Address)
		}
	}
	p.step(join)
	p.after(lookUpEvery, p.lookUp)
}

// newRogue returns a hostile follower, whose allies are those of its own zone.
func (w *World) newRogue(h *host) *adversary.Rogue {
	allies := slices.DeleteFunc(slices.Clone(w.cfg.Rogues), func(id int) bool { return w.hosts[id].place.WholeZone() != h.place.WholeZone() })
	return &adversary.Rogue{Tactic: w.cfg.Tactics[slices.Index(w.cfg.Rogues, h.id)%len(w.cfg.Tactics)], Job: w.Job, Piece: w.Piece, Node: h.node(),
		Members: w.nodesOf(first(w.cfg.Peers)), Allies: w.nodesOf(allies), Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0))}
}

// checkFollowers judges an honest core's effect, and the event that led to it, by the promises about followers.
func (p *process) checkFollowers(event step.Event, effect step.Effect) {
	w, h := p.w, p.host
	switch e := effect.(type) {
	case step.Read, step.ReadChunk:
		if w.follows(h) && !w.cfg.Seats && w.Job.Rule != job.Direct && w.cfg.Overdraft == 0 {
			w.broke(ErrOverspent, h.id, "is a follower, and reads the vault")
		}
	case step.Dial:
		if !w.follows(h) && e.Peer == step.Follower {
			w.broke(ErrBroken, h.id, "is a member, and dials an address")
		}
	case step.Store:
		got, ok := event.(step.Received)
		if !ok || len(w.cfg.Rogues) == 0 || len(e.Data) < 2 { // a lying member may happen to sign the same forgery of one byte
			return
		}
		if from := p.peerOn(got.Link); from >= w.cfg.Peers && w.hosts[from].Liar && !bytes.Equal(e.Data, w.Piece(e.Index)) {
			w.broke(ErrWrongBytes, h.id, "stores follower %d's forgery of piece %d", from, e.Index)
		}
	}
}

// stranded reports whether the members have left a follower with too few of them to tell it how the job ends.
// It must say so, and no finished node that it can find may be able to.
func (w *World) stranded(h *host) bool {
	if !w.follows(h) || h.process == nil || h.Waiting == "" || w.cfg.Overdraft > 0 || w.count(func(m *host) bool { return !w.follows(m) && m.Left > 0 }) == 0 {
		return false
	}
	j, needed := w.Job, 1
	if j.Rule.Signed() || w.cfg.WrongHash {
		needed += j.Liars
	}
	convinces := func(other *host) bool {
		swarms := w.cfg.FastPath == "" || w.cfg.FastPath == Shipped
		return swarms && other.serving() && other.process.done && (!j.Rule.Signed() || other.process.view.Convincing())
	}
	findable := w.hosts[:j.Peers]
	if w.cfg.Join {
		findable = w.hosts
	}
	return w.count(func(m *host) bool { return !w.follows(m) && m.serving() && m.finished() }) < needed &&
		!slices.ContainsFunc(findable, convinces) &&
		!slices.ContainsFunc(h.process.ends, func(e *end) bool { return !e.other.closed && convinces(e.other.owner.host) })
}

// DrawFollowers adds up to so many followers to a night of Draw or DrawPlaces. They come late, die, restart and
// share the members' troubles. Where nodes may lie, any number of them do.
func DrawFollowers(c Config, most int) Config {
	d := dice{rand.New(stream(c.Seed, "followers"))}
	if d.oneIn(3) && c.Declaration.Byzantine && c.Flip == nil { // trusted members
		if c.Declaration.Liars, c.Liars, c.Attacks = 0, nil, nil; d.oneIn(4) {
			d.flip(&c)
		}
	}
	c.Followers, c.Join = 1+d.IntN(oneOf(d, min(3, most), most, most)), d.oneIn(2)
	d.placeFollowers(&c)
	followers := func(most int) []int {
		some := d.some(c.Followers, most)
		for n := range some {
			some[n] += c.Peers
		}
		return some
	}
	if c.Declaration.Byzantine && !d.oneIn(3) {
		c.Rogues, c.Tactics = followers(c.Followers), oneOf(d, adversary.Tactics, []adversary.Tactic{oneOf(d, adversary.Tactics...)})
	}
	for n := range c.Faults {
		if f := &c.Faults[n]; f.Peers != nil && d.oneIn(2) {
			f.Peers = slices.Concat(f.Peers, followers(c.Followers/2))
		}
	}
	for range d.IntN(4) {
		f := Fault{Kind: oneOf(d, Kill, Kill, PowerLoss, Pause, Stop), At: oneOf(d, 0, d.upTo(10*time.Second)),
			For: oneOf(d, Forever, d.upTo(5*time.Second), d.upTo(time.Minute)), Peers: followers(c.Followers / 2)}
		if f.Kind == Kill && f.At == 0 {
			c.OldSeed = append(c.OldSeed, f.Peers...)
		} else if f.Kind == Kill {
			f.Disk = oneOf(d, Intact, Intact, Old, Empty, Rotten)
		}
		c.Faults = append(c.Faults, f)
	}
	if d.oneIn(4) {
		c.Stays = slices.Concat(c.Stays, followers(c.Followers))
	}
	return c
}

// placeFollowers puts most followers in a member's zone, some in racks of their own, and some where no member is.
func (d dice) placeFollowers(c *Config) {
	places := c.Places
	for peer := len(places); peer < c.Peers; peer++ {
		places = append(places, c.place(peer))
	}
	racks, strays := oneOf(d, 0, 1, 3), oneOf(d, 1, 3, 1000)
	for range c.Followers {
		p := places[d.IntN(c.Peers)]
		if d.oneIn(strays) {
			p = placeAt(oneOf(d, 0, 9), 9)
		}
		if racks > 0 {
			p.Rack = fmt.Sprint("f", d.IntN(racks))
		}
		places = append(places, p)
	}
	c.Places = places
}

func (c Config) describeFollowers() string {
	if c.Followers == 0 {
		return ""
	}
	return fmt.Sprintf("  %d followers, join %t; old seeds %v; rogues %v: %v\n", c.Followers, c.Join, c.OldSeed, c.Rogues, c.Tactics)
}
