package node

import (
	"bytes"
	"encoding/json"
	"testing"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/depot"
)

// FuzzPeerSums takes a neighbour's checksums, sent in two parts, as far as computing each.
func FuzzPeerSums(f *testing.F) {
	text, _ := json.Marshal(depot.HeardSums{Sums: map[int]dataset.Checksum{0: dataset.NewChecksum(dataset.CRC32C, "00000000").WithParts("2,1"), 1: dataset.NewChecksum(dataset.GitSHA1(3), "00")}})
	f.Add(text[:len(text)-20], text[len(text)-20:])
	f.Add([]byte(`{"Other":{},`), []byte(`}`))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		early, rest, _ := parseSums(first, true)
		late, _, _ := parseSums(append(rest[:len(rest):len(rest)], second...), false)
		if len(rest) > len(first) {
			t.Fatalf("%q left more than itself: %q", first, rest)
		}
		for _, heard := range []depot.HeardSums{early, late} {
			for _, sum := range heard.Sums {
				checksum.Matches(sum, bytes.NewReader(first))
			}
		}
	})
}
