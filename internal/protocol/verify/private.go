package verify

import "mete/internal/protocol/step"

// A private piece is missing like any other, and is taken from any peer that has it. But the node has bytes for it that
// it may yet prove by a sum, so it is not read until that has been tried, or the backstop has waited long enough.

// Private reports whether a piece is.
func (v *View) Private(i int) bool { return v.reuse.Private != nil && v.reuse.Private.Has(i) }

// Released counts the pieces that were private, and then had to be read after all.
func (v *View) Released() int { return v.released }

// Proved takes a piece that the sum has borne out, unless anything is known against it.
func (s *State) Proved(e step.Proved) {
	if i := e.Piece; !s.present(i) && (!s.sure.Has(i) || s.truth[i] == e.Root) {
		s.learn(i, e.Root, step.Told)
		s.store(i, e.Root, e.Data)
	}
}

// Release lets the private pieces from from to to-1 be read.
func (s *State) Release(from, to int) {
	if s.reuse.Private == nil {
		return
	}
	for i := from; i < to; i++ {
		if s.Private(i) && s.Missing(i) {
			s.released++
		}
		s.reuse.Private.Remove(i)
	}
}
