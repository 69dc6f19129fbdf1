package store

import (
	"slices"
	"sync"
)

// maxEdges bounds the blocks that are remembered. Pieces that come in order leave few, and a miss costs only a read.
const maxEdges = 1024

// edgeLocks keeps two writes from rewriting the same block at once. It also remembers a block that one piece
// has written until its neighbour comes, which then need not wait for the disk to give that back.
type edgeLocks struct {
	mu       sync.Mutex
	unlocked sync.Cond
	locked   []blockRange
	written  map[blockRange]writtenEdge
}

type blockRange struct {
	file        int
	first, last int64
}

type writtenEdge struct {
	to    *directFile // the bytes count for no other, as the file may have been replaced
	bytes []byte
}

func (r blockRange) overlaps(other blockRange) bool {
	return r.file == other.file && r.first <= other.last && other.first <= r.last
}

func (r blockRange) head() blockRange { return blockRange{r.file, r.first, r.first} }
func (r blockRange) tail() blockRange { return blockRange{r.file, r.last, r.last} }

// lock waits until no other write has any of these blocks. It holds none of them meanwhile, and no caller holds two ranges.
func (e *edgeLocks) lock(r blockRange) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.await(r)
}

func (e *edgeLocks) await(r blockRange) {
	if e.written == nil {
		e.written, e.unlocked.L = map[blockRange]writtenEdge{}, &e.mu
	}
	for slices.ContainsFunc(e.locked, r.overlaps) {
		e.unlocked.Wait()
	}
	e.locked = append(e.locked, r)
}

// lockFresh is lock, but leaves out a first or last block that is shared, if a neighbour has it or has had it.
// It returns what it has locked, which may be empty.
func (e *edgeLocks) lockFresh(r blockRange, shared, used ends) blockRange {
	e.mu.Lock()
	defer e.mu.Unlock()
	taken := func(block blockRange) bool {
		_, written := e.written[block]
		return written || slices.ContainsFunc(e.locked, block.overlaps)
	}
	if shared.first && (used.first || taken(r.head())) {
		r.first++
	}
	if r.first <= r.last && shared.last && (used.last || taken(r.tail())) {
		r.last--
	}
	if r.first <= r.last {
		e.await(r)
	}
	return r
}

func (e *edgeLocks) unlock(r blockRange) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.locked = slices.DeleteFunc(e.locked, func(other blockRange) bool { return other == r })
	e.unlocked.Broadcast()
}

// take forgets a block, which the caller has locked. It returns its bytes, if they were last written to this file.
func (e *edgeLocks) take(block blockRange, of *directFile) []byte {
	e.mu.Lock()
	defer e.mu.Unlock()
	edge := e.written[block]
	if delete(e.written, block); edge.to != of {
		return nil
	}
	return edge.bytes
}

// forget comes before a write that may change blocks without taking them.
func (e *edgeLocks) forget() {
	e.mu.Lock()
	defer e.mu.Unlock()
	clear(e.written)
}

// remember keeps a copy of a block that the caller has locked and written.
func (e *edgeLocks) remember(block blockRange, to *directFile, bytes []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.written) == maxEdges {
		clear(e.written)
	}
	e.written[block] = writtenEdge{to, slices.Clone(bytes)}
}
