// Package digest names a dataset by its content alone, in a way that anyone can
// check with b3sum. A file's digest is its BLAKE3, and a tree's is what this prints in it:
//
//	find . -type f -print0 | LC_ALL=C sort -z | xargs -0r b3sum | b3sum
//
// That covers names and bytes, but no modes, links or empty folders.
package digest

import (
	"encoding/hex"
	"fmt"
	"hash"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"lukechampine.com/blake3"

	"mete/internal/dataset"
)

// A Sum is a BLAKE3 hash.
type Sum [32]byte

// String has a label, so that nobody compares it with what sha256sum prints.
func (s Sum) String() string { return fmt.Sprintf("blake3:%x", s[:]) }

// NewHash returns a hash for a file that is read from start to end.
func NewHash() hash.Hash { return blake3.New(len(Sum{}), nil) }

// Covers reports whether an entry of a dataset is a part of its digest.
func Covers(f dataset.File) bool { return !f.Seal && f.Mode.IsRegular() }

// Of returns a dataset's digest. It asks sum for that of each file that it Covers.
func Of[L dataset.Listed](listed L, sum func(file int) Sum) Sum {
	files := dataset.ListOf(listed)
	covered := make([]int, 0, files.Len())
	for i, f := range files.All() {
		if Covers(f) {
			covered = append(covered, i)
		}
	}
	if len(covered) == 1 && files.At(covered[0]).Name == "" {
		return sum(covered[0])
	}
	slices.SortFunc(covered, func(a, b int) int { return strings.Compare(files.At(a).Name, files.At(b).Name) })
	h := NewHash()
	dataset.WriteInBatches(h, covered, func(lines []byte, batch []int) []byte {
		for _, file := range batch {
			lines = appendLine(lines, sum(file), "./"+files.At(file).Name)
		}
		return lines
	})
	return Sum(h.Sum(nil))
}

// Later versions of b3sum also escape a carriage return. A digest must not change, so this stays as 1.2 has it.
var escaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`)

// appendLine appends what b3sum prints for a file.
func appendLine(b []byte, s Sum, path string) []byte {
	if !utf8.ValidString(path) {
		path, _ = unicode.UTF8.NewDecoder().String(path) // never fails: what is not UTF-8 becomes U+FFFD
	}
	escaped := escaper.Replace(path)
	if escaped != path {
		b = append(b, '\\')
	}
	return append(append(append(hex.AppendEncode(b, s[:]), "  "...), escaped...), '\n')
}
