package status

import "time"

// A Cost is what a peer has taken from the vault and from other peers.
type Cost struct {
	Bytes    int64 `json:"read_bytes"` // from the vault
	Chunks   int64 `json:"chunks"`
	Requests int64 `json:"requests"`
	Moved    int64 `json:"moved_bytes"` // from peers
}

func (c Cost) minus(d Cost) Cost {
	return Cost{c.Bytes - d.Bytes, c.Chunks - d.Chunks, c.Requests - d.Requests, c.Moved - d.Moved}
}

// plus stops at maxNumber, so that liars cannot make a sum overflow.
func (c Cost) plus(d Cost) Cost {
	return Cost{min(c.Bytes+d.Bytes, maxNumber), min(c.Chunks+d.Chunks, maxNumber), min(c.Requests+d.Requests, maxNumber), min(c.Moved+d.Moved, maxNumber)}
}

// bills divides all that a process has cost among its syncs. Each begins where the last one ended, so they add up to the whole.
type bills struct {
	movedEarlier int64 // by the jobs before the one that is followed
	closed       Cost  // the sum of the closed bills
	last         *Cost // the bill of the job that is followed, once that is closed
}

// spent returns what the process has cost since it began. The lock is held.
func (r *Reporter) spent() Cost {
	c := Cost{Moved: r.bills.movedEarlier}
	if r.poll != nil {
		c.Moved += r.poll().MovedBytes
	}
	if t := r.Traffic; t != nil {
		c.Bytes, c.Chunks, c.Requests = t.Bytes.Load(), t.Chunks.Load(), t.Requests.Load()
	}
	return c
}

// cost returns that of the job that is followed. The lock is held.
func (r *Reporter) cost() Cost {
	if r.bills.last != nil {
		return *r.bills.last
	}
	return r.spent().minus(r.bills.closed)
}

// CloseBill returns what the peer has cost since the last call.
func (r *Reporter) CloseBill() Cost {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.spent()
	bill := all.minus(r.bills.closed)
	if r.bills.closed = all; r.bills.last == nil {
		r.bills.last, r.made = &bill, time.Time{}
	}
	return bill
}

// Succeeded records that a sync has just put its copy in place.
func (r *Reporter) Succeeded() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.succeeded = time.Now().Unix()
}
