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
	plainLine  = regexp.MustCompile(`^([[:xdigit:]]+)[ \t][ *]?(.+)$`)
	taggedLine = regexp.MustCompile(`^([\w/-]+) ?\((.+)\) ?= ?([[:xdigit:]]+)\s*$`)
	sumLine    = regexp.MustCompile(`^[0-9]{1,10} +[0-9]+ `)
	unescaper  = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// ParseChecksums reads what sha256sum or md5sum prints, with or without --tag, or openssl does,
// and returns the checksums by name. Names lose any "./" and any doubled slash.
// A file that has both kinds is held to both. The list may be clear-signed with PGP, but the signature is not checked.
func ParseChecksums(r io.Reader) (map[string]dataset.Checksum, error) {
	sums := map[string]dataset.Checksum{}
	lines := bufio.NewScanner(textfile.NewReader(r))
	var signed clearSigned
	for n := 1; lines.Scan(); n++ {
		line, err := signed.unwrap(lines.Text())
		if err != nil {
			return nil, fmt.Errorf("line %d %w", n, err)
		} else if strings.TrimSpace(line) == "" || strings.HasPrefix(line, "#") {
			continue
		}
		name, sum, err := parseChecksumLine(line)
		if err != nil {
			return nil, fmt.Errorf("line %d %w", n, err)
		}
		var ok bool
		if sums[name], ok = sums[name].And(sum); !ok {
			return nil, fmt.Errorf("line %d gives %q a second, different checksum; remove the wrong one", n, name)
		}
		if len(sums) > dataset.MaxEntries {
			return nil, fmt.Errorf("there are checksums for more than %d files", dataset.MaxEntries)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("reading checksums: %w", err)
	} else if signed.isCut() {
		return nil, errors.New("it is cut short: its PGP signature has no end")
	}
	if len(sums) == 0 { // as a failed sha256sum leaves it; the user expects a check
		return nil, errors.New("it has no checksums")
	}
	return sums, nil
}

var (
	// hashOfLength names the usual hash that has so many digits.
	hashOfLength = map[int]string{32: "MD5", 40: "SHA-1", 56: "SHA-224", 64: "SHA256", 96: "SHA-384", 128: "SHA-512 or BLAKE2"}
)

// parseChecksumLine returns an error that reads on from "line N".
func parseChecksumLine(line string) (name string, sum dataset.Checksum, err error) {
	line, escaped := strings.CutPrefix(strings.TrimLeft(line, " \t"), `\`)
	var kind, digits string
	if first, rest, _ := strings.Cut(line, "  "); (len(first) == 32 || len(first) == 64) && rest != "" && strings.Trim(first, "0123456789abcdef") == "" {
		kind, digits, name = hashOfLength[len(first)], first, rest // as plainLine would find, but much sooner
	} else if sumLine.MatchString(line) {
		kind = "sum or cksum"
	} else if m := plainLine.FindStringSubmatch(line); m != nil {
		kind, digits, name = hashOfLength[len(m[1])], m[1], m[2]
	} else if m := taggedLine.FindStringSubmatch(line); m != nil {
		kind, name, digits = strings.Replace(m[1], "SHA2-256", "SHA256", 1), m[2], m[3]
	}
	if escaped {
		name = unescaper.Replace(name)
	}
	switch sum, ok := backend.HexChecksum(digits); {
	case ok && kind == hashOfLength[len(digits)]:
		for _, idle := range []string{"//", "/./"} { // not path.Clean, since ".." may follow a link
			for strings.Contains(name, idle) {
				name = strings.ReplaceAll(name, idle, "/")
			}
		}
		if name = strings.TrimPrefix(name, "./"); name != "" {
			return strings.Clone(name), sum, nil // without the rest of the line
		}
	case kind != "" && kind != "MD5" && kind != "SHA256":
		return "", dataset.Checksum{}, fmt.Errorf("was made by %.40s, which mete cannot check; give a list of SHA-256 or MD5 hashes, or a seal", kind)
	}
	return "", sum, errors.New(`is not "HASH  NAME" as sha256sum or md5sum prints it`)
}

// BareChecksum reads a file that holds one hash and no name, as a NAME.md5 may.
func BareChecksum(r io.Reader) (dataset.Checksum, bool) {
	const longest = 256 // with any white space
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(r), longest))
	sum, ok := backend.HexChecksum(strings.TrimSpace(string(text)))
	return sum, ok && err == nil && len(text) < longest
}
