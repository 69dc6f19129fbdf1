package verify

// Nothing else happens in a peer while it takes a step. Yet how deep an order must be walked, and how many votes
// a piece has, is up to liars. So whatever goes over many pieces does a slice at a time, and goes on at the next tick.

// Work is how many readers and votes this peer has looked at. Each takes some ten nanoseconds.
func (v *View) Work() int64 { return v.Order.Work() }

// SliceOf is the work in one slice. It covers a job of so many pieces at once, if each has only a few readers and votes.
func SliceOf(pieces int) int64 { return 1<<17 + 8*int64(pieces) }

// SetSlice changes that. It is for tests, whose jobs are small.
func (s *State) SetSlice(work int64) { s.slice = work }

// A Slice is one walk's part of a step.
type Slice struct {
	view *View
	end  int64
}

// Slice begins one.
func (v *View) Slice() Slice { return Slice{v, v.Work() + v.slice} }

// Spent reports whether the walk must stop. It is asked between pieces, and is false at first, so every walk ends.
func (s Slice) Spent() bool { return s.view.Work() >= s.end }

// Exceeds reports whether so much work is a slice or more.
func (v *View) Exceeds(work int64) bool { return work >= v.slice }
