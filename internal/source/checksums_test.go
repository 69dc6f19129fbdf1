package source_test

import (
	"maps"
	"net/http"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/rest"
	. "mete/internal/source/sourcetest"
)

func TestParseChecksums(t *testing.T) {
	t.Parallel()
	sha := dataset.NewChecksum(dataset.SHA256, strings.Repeat("ab", 32))
	md5 := dataset.NewChecksum(dataset.MD5, strings.Repeat("cd", 16))
	parse := func(text string) (map[string]dataset.Checksum, error) {
		return source.ParseChecksums(strings.NewReader(strings.NewReplacer("$S", sha.Sum(), "$U", strings.ToUpper(sha.Sum()), "$M", md5.Sum()).Replace(text)))
	}
	got, err := parse(`# a comment

$S  ./a/b c
$U *binary` + "\r" + `
$M one space
\$S  new\nline\\n
$M  back\nslash
SHA256 (tagged (1)) = $S
$M  both
$S  both
$M  both`)
	want := map[string]dataset.Checksum{
		"a/b c": sha, "binary": sha, "one space": md5, "new\nline\\n": sha, `back\nslash`: md5, "tagged (1)": sha,
		"both": dataset.NewChecksum(dataset.SHA256AndMD5, sha.Sum()+md5.Sum()),
	}
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v, error %v", got, err)
	}
	const head, foot = "-----BEGIN PGP SIGNED MESSAGE-----\r\nHash: SHA256\r\n\r\n", "-----BEGIN PGP SIGNATURE-----\n\niQIzBAEB\n=abcd\n-----END PGP SIGNATURE-----\n\n"
	if got, err := parse(head + "# a: 5 bytes\n$S  a \n- $M  b\n" + foot); err != nil || !maps.Equal(got, map[string]dataset.Checksum{"a": sha, "b": md5}) {
		t.Errorf("a signed list gave %v, error %v", got, err)
	}
	for _, bad := range []string{head + "$S  a\n", head + "$S  a\n" + foot + "$S  b\n", "$S  b\n" + head + "$S  a\n" + foot, head + foot, "$S", "deadbeef  a CRC", "$M12345678  SHA-1", "$S  a\n$M$M  a", "<html>", "", "# a comment\n"} {
		if got, err := parse(bad); err == nil {
			t.Errorf("%q gave %v", bad, got)
		}
	}
}

func TestReprDigest(t *testing.T) {
	t.Parallel()
	for header, want := range map[string]bool{
		"sha-256=:" + SomeDigest + ":":                      true,
		"crc32c=:AAAAAA==:, sha-256=:" + SomeDigest + ":;x": true,
		"sha-512=:" + SomeDigest + ":":                      false,
		"sha-256=:AAAA:":                                    false,
	} {
		if got := rest.SumsIn(http.Header{"Repr-Digest": {header}}, "", false); len(got) == 1 != want {
			t.Errorf("%s gave %v", header, got)
		}
	}
}
