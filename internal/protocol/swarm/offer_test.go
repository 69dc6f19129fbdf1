package swarm

import (
	"fmt"
	"testing"

	"mete/internal/bitset"
	"mete/internal/knownbug"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// This peer holds every other piece, so no two of them share a run.
func TestTheOffersOfMillionsOfPiecesFitALinksQueue(t *testing.T) {
	const pieces, queue = 4_400_000, 4 << 20 // the mesh cuts a link off beyond that
	s := &Swarm{out: new(step.Out), offered: bitset.New(pieces)}
	s.pulls.fresh, s.pulls.imported = bitset.New(pieces), bitset.New(pieces)
	for i := 0; i < pieces; i += 2 {
		s.offered.Add(i)
	}
	s.onWiden(&link{have: bitset.New(pieces)})
	var frames []byte
	for _, effect := range s.out.Effects {
		frames = wire.AppendFrame(frames, effect.(step.Send).Message)
	}
	var broken error
	if len(frames) > queue {
		broken = fmt.Errorf("a new neighbour is sent %d bytes of offers at once", len(frames))
	}
	knownbug.Expect(t, "offers-close-link", broken)
}
