package seal

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"testing"

	"mete/internal/dataset"
)

// FuzzOldSeal gives the records of an earlier release's seal their hashes, to get past those checks.
func FuzzOldSeal(f *testing.F) {
	f.Add([]byte(`[{"Name":"a","Size":7000,"Version":"1"},{"Name":"b","Size":1}]`), uint16(3*hashSize), uint32(5000))
	f.Fuzz(func(t *testing.T, text []byte, tableSize uint16, pieceSize uint32) {
		if !json.Valid(text) || pieceSize == 0 {
			return
		}
		table, records := make([]byte, tableSize), zip(json.RawMessage(text))
		sum := sha256.Sum256(records)
		x := index{Pages: hashPages(table, int(pieceSize)), Records: section{int64(tableSize), int64(len(records)), sum[:]}}
		last, err := ParseLast(slices.Concat(table, records, x.trailer(sha256Format, int(pieceSize), dataset.Hash{})))
		if err != nil {
			return
		}
		for _, file := range last.files {
			pieces := (file.Size + int64(pieceSize) - 1) / int64(pieceSize)
			if hashes := last.hashesOf(Entry{File: file}, int(pieceSize)); hashes != nil && int64(len(hashes)) != pieces*hashSize {
				t.Fatalf("%+v has %d bytes of hashes", file, len(hashes))
			}
		}
	})
}
