// Package textfile decodes the text files that people write for mete: lists of hosts and checksums, seeds and credentials.
//
// They are UTF-8, unless a byte order mark says that they are UTF-16. The mark is never part of the text.
package textfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns r's text as UTF-8, without a byte order mark.
// Text that has no mark passes unchanged, since a file's name need not be valid UTF-8.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Read returns a file's text, as NewReader decodes it.
func Read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil && strings.Contains(path, "://") { // err would quote its password
		return nil, errors.New("this must be a file on this machine, and not a URL")
	}
	if err != nil || len(text) == 0 || text[0] < utf8.RuneSelf { // no mark begins so
		return text, err
	}
	return io.ReadAll(NewReader(bytes.NewReader(text)))
}
