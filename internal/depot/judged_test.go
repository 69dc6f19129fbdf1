package depot

import (
	"encoding/binary"
	"slices"
	"testing"
)

func TestARecordOfGuessesThatNamesNoFileCoversAll(t *testing.T) {
	t.Parallel()
	old := slices.Concat([]byte{judgedRecord}, make([]byte, len(Judgement{})), []byte{0, 1, 0, 0})
	named, _ := binary.Append(slices.Clone(old), binary.BigEndian, NamesOf("a"))
	if _, m := Judged([][]byte{named}); !m.Guessed.Has("a") || m.Guessed.Has("b") {
		t.Errorf("a record of one name gives %x", m.Guessed)
	}
	if _, m := Judged([][]byte{old, named}); !m.Guessed.Has("b") {
		t.Errorf("an earlier release's record gives %x", m.Guessed)
	}
}
