package rest

import (
	"testing"

	"mete/internal/dataset"
)

func TestOnlyHashesAndRandomTokensAreUnique(t *testing.T) {
	for etag, want := range map[string]bool{
		"9b2cf535f27731c974343645a3985328": true, "9b2cf535f27731c974343645a3985328-12": true, "0x8DC2F5A31B7E940": true,
		"3f9a1c07be52": true, "q8Zx1LmT4vRk9WbN2sYh7Pe": true,
		"v1": false, "1799422747100000001": false, "20270108T120000Z": false, "release20270108": false, "release2027v12": false,
		"20270108T120000123456Z": false, "nightlyrelease20270108": false,
	} {
		if got := VersionIsUnique(dataset.File{Size: 1, Version: `"` + etag + `"`}); got != want {
			t.Errorf("%s is unique: %v", etag, got)
		}
	}
}
