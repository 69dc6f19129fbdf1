package source_test

import (
	"fmt"
	"strings"
	"testing"

	"mete/internal/source"
)

func TestChecksumsAsPublishersWriteThem(t *testing.T) {
	t.Parallel()
	fill := strings.NewReplacer("$S", strings.Repeat("ab", 32), "$M", strings.Repeat("cd", 16)).Replace
	for _, line := range []string{"MD5(a b)= $M", "SHA256(a b)= $S", "SHA2-256(./a b)= $S", "MD5 (a b) = $M ", "$M\ta b", "$S\t*a b", "  $S  a b", "$M  .//a b"} {
		if sums, err := source.ParseChecksums(strings.NewReader(fill(line))); err != nil || !sums["a b"].Trusted() {
			t.Errorf("%q gave %v: %v", line, sums, err)
		}
	}
	for line, kind := range map[string]string{
		"$S$S  a": "SHA-512", "$M12345678  a": "SHA-1", "BLAKE2s-256(a)= $S": "BLAKE2s-256", "SHA3-256 (a) = $S": "SHA3-256", "MD4(a)= $M": "MD4", "04321  5120 a": "sum or cksum",
	} {
		if _, err := source.ParseChecksums(strings.NewReader(fill(line))); !strings.Contains(fmt.Sprint(err), kind) {
			t.Errorf("%q: %v", line, err)
		}
	}
}
