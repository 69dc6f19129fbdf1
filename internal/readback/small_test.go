package readback

import "testing"

func (s *spool) bytes() int64 {
	if len(s.pages) == 0 {
		return 0
	}
	last := s.pages[len(s.pages)-1]
	return last.start + int64(len(last.bytes))
}

func TestSmallPiecesShareTheirPartsOfTheDigest(t *testing.T) {
	t.Parallel()
	c := newCopying(t, 5000, true, 12_000, 1_000_003)
	c.fill(c.everyPiece())
	c.repair()
	if kept := c.parts.bytes(); kept > c.layout.Bytes()/50 {
		t.Errorf("%d bytes were kept for the digest of %d", kept, c.layout.Bytes())
	}
}

func TestAReplacedPieceLeavesNoTraceInASharedPart(t *testing.T) {
	t.Parallel()
	for _, forged := range []int{0, 7, 25, 26, 59} {
		c := newCopying(t, 5000, true, 300_000)
		for _, piece := range c.everyPiece() {
			if data := c.true(piece); piece == forged {
				c.put(piece, make([]byte, len(data)))
			} else {
				c.put(piece, data)
			}
		}
		if wrong := c.finish(false); wrong != nil {
			t.Fatalf("the pieces %v were found wrong", wrong)
		}
		c.put(forged, c.true(forged))
		c.rot(0, 100_001) // so that the next pass takes this span a piece at a time
		c.repair()
	}
}

func TestALostSharedPartIsMadeAgainInOnePass(t *testing.T) {
	t.Parallel()
	c := newCopying(t, 5000, true, 300_000)
	c.fill(c.everyPiece())
	c.finish(false)
	c.parts.pages[0].bytes[0] ^= 1
	if _, ok := c.Digests(t.Context()); ok {
		t.Fatal("a damaged part gave a digest")
	}
	c.repair()
}
