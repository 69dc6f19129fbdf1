package source

import (
	"bufio"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"mete/internal/dataset"
	"mete/internal/textfile"
)

var (
	plainLine  = regexp.MustCompile(`^([[:xdigit:]]+) [ *]?(.+)$`)
	taggedLine = regexp.MustCompile(`^(?:SHA256|MD5) \((.+)\) = ([[:xdigit:]]+)$`)
	unescaper  = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// ParseChecksums reads what sha256sum or md5sum prints, with or without --tag,
// and returns the checksums by name. A leading "./" is dropped from names. A file
// that has both kinds is held to both.
func ParseChecksums(r io.Reader) (map[string]dataset.Checksum, error) {
	sums := map[string]dataset.Checksum{}
	lines := bufio.NewScanner(textfile.NewReader(r))
	for n := 1; lines.Scan(); n++ {
		line := lines.Text()
		if strings.TrimSpace(line) == "" || strings.HasPrefix(line, "#") {
			continue
		}
		name, sum, ok := parseChecksumLine(line)
		if !ok {
			return nil, fmt.Errorf(`line %d is not "HASH  NAME" as sha256sum or md5sum prints it`, n)
		}
		if sums[name], ok = sums[name].And(sum); !ok {
			return nil, fmt.Errorf("line %d gives %q a second, different checksum; remove the wrong one", n, name)
		}
		if len(sums) > maxEntries {
			return nil, fmt.Errorf("there are checksums for more than %d files", maxEntries)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("reading checksums: %w", err)
	}
	if len(sums) == 0 { // as a failed sha256sum leaves it; the user expects a check
		return nil, errors.New("it has no checksums")
	}
	return sums, nil
}

func parseChecksumLine(line string) (name string, sum dataset.Checksum, ok bool) {
	line, escaped := strings.CutPrefix(line, `\`)
	var digits string
	if m := plainLine.FindStringSubmatch(line); m != nil {
		digits, name = m[1], m[2]
	} else if m := taggedLine.FindStringSubmatch(line); m != nil {
		name, digits = m[1], m[2]
	}
	if escaped {
		name = unescaper.Replace(name)
	}
	sum, ok = hexChecksum(digits)
	return strings.TrimPrefix(name, "./"), sum, ok
}

// hexChecksum tells the algorithm from the number of digits.
func hexChecksum(digits string) (dataset.Checksum, bool) {
	b, err := hex.DecodeString(digits)
	algorithm := map[int]string{sha256.Size: dataset.SHA256, md5.Size: dataset.MD5}[len(b)]
	if err != nil || algorithm == "" {
		return dataset.Checksum{}, false
	}
	return dataset.Checksum{Algorithm: algorithm, Sum: hex.EncodeToString(b)}, true
}

// base64SHA256 returns the zero Checksum for anything but a plain SHA-256.
func base64SHA256(s string) dataset.Checksum {
	b, err := base64.StdEncoding.DecodeString(s)
	if err != nil || len(b) != sha256.Size {
		return dataset.Checksum{}
	}
	return dataset.Checksum{Algorithm: dataset.SHA256, Sum: hex.EncodeToString(b)}
}

// reprDigest finds the SHA-256 in Repr-Digest headers (RFC 9530).
func reprDigest(headers []string) dataset.Checksum {
	for member := range strings.SplitSeq(strings.Join(headers, ","), ",") {
		if value, ok := strings.CutPrefix(strings.TrimSpace(member), "sha-256=:"); ok {
			value, _, _ = strings.Cut(value, ":")
			return base64SHA256(value)
		}
	}
	return dataset.Checksum{}
}
