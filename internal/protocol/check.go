package protocol

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/merkle"
)

// A check is a chunk whose truth will convict someone.
//
// Every check but a sample has two parties who signed different things about
// the chunk. Running checks share no party, and a convict is party to no more,
// so each liar costs at most one read.
type check struct {
	chunk   int64
	parties func() (a, b int, ok bool) // ok is false once there is nothing left to find out
	decide  func(truth dataset.Hash)
	finally func() // if not nil, called however it ends
	holds   []int  // its parties, while it runs
}

// runChecks starts the checks whose parties are free.
func (p *Peer) runChecks() {
	d := &p.disputes
	queue := d.checks
	d.checks = nil // deciding one may queue others
	for _, c := range queue {
		a, b, ok := c.parties()
		_, known := d.truth[c.chunk]
		switch {
		case !ok:
			c.end(d)
		case known:
			c.decide(d.truth[c.chunk])
			c.end(d)
		case d.parties[a] || d.parties[b] || len(d.running) >= maxChecks || !p.lookUp(c):
			d.checks = append(d.checks, c)
		default:
			c.holds = []int{a, b}
			d.parties[a], d.parties[b] = true, true
		}
	}
}

func (c *check) release(d *disputes) {
	for _, party := range c.holds {
		delete(d.parties, party)
	}
	c.holds = nil
}

func (c *check) end(d *disputes) {
	c.release(d)
	if c.finally != nil {
		c.finally()
	}
}

// lookUp starts finding the truth for a check, from disk if it is saved there.
// It reports false if the check must wait.
func (p *Peer) lookUp(c *check) bool {
	d, s := &p.disputes, &p.pieces
	i, index := p.job.Layout.Locate(c.chunk)
	switch {
	case len(d.running[c.chunk]) > 0: // another check has asked already
	case s.held.Has(i) && s.sure.Has(i):
		p.load(i, func(data []byte) {
			if data != nil {
				d.truth[c.chunk] = p.leaves(i, data)[index]
			}
			p.lookedUp(c.chunk)
		})
	case s.busy.Has(i) || p.reading(i) || p.failed || !p.affordable(1):
		return false
	default:
		p.reader.spent++
		p.reader.spotReads++
		d.asked = append(d.asked, c.chunk)
		p.emit(ReadChunk{c.chunk})
	}
	d.running[c.chunk] = append(d.running[c.chunk], c)
	return true
}

// stopLookUps has the checks on a piece wait for its copy on disk instead.
func (p *Peer) stopLookUps(i int) {
	d := &p.disputes
	d.asked = slices.DeleteFunc(d.asked, func(chunk int64) bool {
		if piece, _ := p.job.Layout.Locate(chunk); piece != i {
			return false
		}
		p.emit(CancelChunk{chunk})
		for _, c := range d.running[chunk] {
			c.release(d)
			d.checks = append(d.checks, c)
		}
		delete(d.running, chunk)
		return true
	})
}

func (p *Peer) chunkRead(e ChunkRead) {
	p.disputes.asked = slices.DeleteFunc(p.disputes.asked, func(chunk int64) bool { return chunk == e.Chunk })
	p.disputes.truth[e.Chunk] = merkle.Leaf(e.Chunk, e.Data)
	p.lookedUp(e.Chunk)
}

// lookedUp decides the checks that were waiting for a chunk.
func (p *Peer) lookedUp(chunk int64) {
	d := &p.disputes
	waiting := d.running[chunk]
	delete(d.running, chunk)
	for _, c := range waiting {
		if truth, ok := d.truth[chunk]; ok {
			c.decide(truth)
			c.end(d)
		} else {
			c.release(d)
			d.checks = append(d.checks, c) // the disk lost it, so the vault will be asked
		}
	}
	p.runChecks()
}
