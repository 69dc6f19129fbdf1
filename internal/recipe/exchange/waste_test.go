package exchange

import (
	"testing"

	"mete/internal/recipe"
	"mete/internal/wire"
)

func TestTheCoreHearsOnceOfRecipesThatFailed(t *testing.T) {
	text := letters(1, pieces*pieceSize)
	victim, liar := newPeer(t, nil, nil, ample), newPeer(t, nil, text, ample)
	e, padding := connect(liar, victim), new(recipe.Encoder).Compress(letters(2, pieceSize))
	e.ask(3)
	e.Send(&wire.Recipe{Index: 3, Check: liar.check(3), Data: padding})
	for range 2 {
		e.Send(&wire.Piece{Index: 3, Check: liar.check(3), Data: liar.piece(3)})
	}
	if first, second := victim.heard[0].Wasted, victim.heard[1].Wasted; first != len(padding) || second != 0 {
		t.Errorf("it hears of %d bytes and then of %d, where %d were wasted", first, second, len(padding))
	}
}
