package recipe

import (
	"bytes"
	"testing"
)

func TestOnlyAnUnmovedPiecesRecipeIsKnownAsSuch(t *testing.T) {
	var e Encoder
	var d Decoder
	old, piece := bytes.Repeat([]byte("0123456"), 300), make([]byte, 1000)
	made := bytes.Clone(e.Unmoved(piece, 700))
	if _, err := d.Decode(piece, made, bytes.NewReader(old)); err != nil || !bytes.Equal(piece, old[700:1700]) {
		t.Errorf("it decodes to %.20q: %v", piece, err)
	}
	patched := e.write(piece, []window{{700, 1000}}, []step{{size: 999}})
	if !d.IsUnmoved(made, 700, 1000) || d.IsUnmoved(made, 0, 1000) || d.IsUnmoved(made, 700, 999) || d.IsUnmoved(patched, 700, 1000) {
		t.Error("IsUnmoved is wrong")
	}
}
