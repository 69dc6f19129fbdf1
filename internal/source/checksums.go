package source

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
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
		if len(sums) > backend.MaxEntries {
			return nil, fmt.Errorf("there are checksums for more than %d files", backend.MaxEntries)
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
	sum, ok = backend.HexChecksum(digits)
	return strings.TrimPrefix(name, "./"), sum, ok
}
