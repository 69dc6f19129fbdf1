package dataset

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"testing"
)

func FuzzALineHashSpellsAsFmtDoes(f *testing.F) {
	for _, s := range []string{"", "plain name.txt", `"`, `\`, "\n", "\x7f", "é", "\xff", "\u2028"} {
		f.Add(s, int64(len(s)-1), uint32(fs.ModeDir|0o755))
	}
	f.Fuzz(func(t *testing.T, s string, n int64, mode uint32) {
		h := NewLineHash()
		h.Quoted(s).Hex(s).Number(n).End()
		h.Mode(fs.FileMode(mode)).Flag(n > 0).Hex(s).End()
		if h.Sum() != sha256.Sum256(fmt.Appendf(nil, "%q %x %d\n%o %t %x\n", s, s, n, mode, n > 0, s)) {
			t.Error("the hashes differ")
		}
	})
}
