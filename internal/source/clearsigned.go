package source

import (
	"errors"
	"strings"
)

// A clearSigned takes the PGP wrapping off a text, line by line (RFC 9580, section 7). It does not check the signature.
// Text that has no such wrapping passes unchanged.
type clearSigned int

const (
	beforeText clearSigned = iota
	inPlainText
	inArmorHeaders
	inSignedText
	inSignature
	afterSignature
)

// errUnsignedLine keeps someone who has checked the signature from trusting a line that it does not cover.
var errUnsignedLine = errors.New("lies outside the list's PGP signature; remove the line, or the signature")

// unwrap returns the text that a line carries, which is empty for a line of the wrapping.
func (c *clearSigned) unwrap(line string) (string, error) {
	trimmed := strings.TrimRight(line, " \t") // A signature does not cover spaces at the end of a line.
	switch {
	case trimmed == "-----BEGIN PGP SIGNED MESSAGE-----" && *c == inPlainText, trimmed != "" && *c == afterSignature:
		return "", errUnsignedLine
	case trimmed == "-----BEGIN PGP SIGNED MESSAGE-----" && *c == beforeText:
		*c = inArmorHeaders
	case trimmed == "" && *c == inArmorHeaders:
		*c = inSignedText
	case trimmed == "-----BEGIN PGP SIGNATURE-----" && *c == inSignedText:
		*c = inSignature
	case trimmed == "-----END PGP SIGNATURE-----" && *c == inSignature:
		*c = afterSignature
	case *c == inSignedText:
		return strings.TrimPrefix(trimmed, "- "), nil
	case trimmed != "" && *c <= inPlainText:
		*c = inPlainText
		return line, nil
	}
	return "", nil
}

// isCut reports whether a text that ends here lacks the end of its wrapping.
func (c clearSigned) isCut() bool { return c > inPlainText && c != afterSignature }
