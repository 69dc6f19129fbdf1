package readback

import "mete/internal/digest"

// A piece's part of the digest holds about a kilobyte of its edges, and BLAKE3 is fast only on 16 KiB at a time.
// So pieces below smallPiece are not hashed as they arrive. The pass hashes a span of them at once, and they share that part.
const smallPiece = 32 << 10

// hashedBySpan reports whether a piece is small, and one of several in its file.
func (c *Checker) hashedBySpan(index int) bool {
	if c.Layout.PieceSize() >= smallPiece {
		return false
	}
	at := c.Layout.Piece(index)
	return !at.Pack && int64(at.Size) < c.Layout.Files.Size(at.File)
}

// A finding is a piece that inspect has found right.
type finding struct {
	index  int
	window window
	part   digest.Part
}

// acceptTogether accepts some pieces of a span, which lie in one window. If they are the whole span, they share one part.
func (c *Checker) acceptTogether(s span, sound []finding) {
	var shared place
	if len(sound) == len(s.was) && len(sound) > 1 && c.lacksParts(s) {
		first, last := c.Layout.Piece(s.first), c.Layout.Piece(s.end()-1)
		data := sound[0].window.slice(first.Offset, last.Offset+int64(last.Size))
		shared = c.share(s, c.parts.put(digest.PartOf(c.Layout.Files.Size(first.File), first.Offset, data)))
	}
	for _, f := range sound {
		was := s.was[f.index-s.first]
		if shared != 0 {
			was.part = shared
		}
		c.accept(f.index, was, f.window, f.part)
	}
}

// lacksParts reports whether the digest needs a part for every piece of a span.
func (c *Checker) lacksParts(s span) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, was := range s.was {
		if was.part != 0 || !c.needsParts(was.unit) {
			return false
		}
	}
	return true
}

// share gives one part to all pieces of a span, and returns it. If any has changed since it was claimed, it returns 0.
func (c *Checker) share(s span, part place) place {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, was := range s.was {
		if c.pieces[s.first+i].turn != was.turn {
			return 0
		}
	}
	for index := s.first; index < s.end(); index++ {
		c.pieces[index].part, c.pieces[index].sharesPart = part, true
	}
	return part
}

// unshare comes before a piece loses its part. Any that share the part lose it too, and are read again. The caller holds mu.
func (c *Checker) unshare(index int) {
	part := c.pieces[index].part
	shares := func(other int) bool { return part != 0 && c.sharesFile(index, other) && c.pieces[other].part == part }
	first, end := index, index+1
	for shares(first - 1) {
		first--
	}
	for shares(end) {
		end++
	}
	for other := first; other < end && end-first > 1; other++ {
		p := &c.pieces[other]
		if p.part = 0; p.state != spoilt {
			c.set(other, unchecked)
		}
	}
}
