package checksum_test

import (
	"strings"
	"testing"

	"mete/internal/checksum"
	"mete/internal/dataset"
)

func TestGitSHA1(t *testing.T) {
	t.Parallel()
	sum := dataset.NewChecksum(dataset.GitSHA1(6), "243c14b470f7caf4e9f2343b6227e1f0487555d9") // printf monday | git hash-object --stdin
	for text, want := range map[string]bool{"monday": true, "friday": false} {
		if got, _ := checksum.Matches(sum, strings.NewReader(text)); got != want {
			t.Errorf("%s matches: %v", text, got)
		}
	}
}
