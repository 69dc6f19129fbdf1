package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// A jsonWriter passes on JSON with an escape for each character that cannot be printed. JSON itself asks that only
// of those below the space, but others steer a terminal too, and peers and vaults choose some of the text.
// No Write may end within a character.
type jsonWriter struct{ to io.Writer }

func (w jsonWriter) Write(text []byte) (int, error) {
	safe := make([]byte, 0, len(text))
	for _, c := range string(text) {
		if c < ' ' || unicode.IsPrint(c) { // the first are white space between values
			safe = utf8.AppendRune(safe, c)
			continue
		}
		for _, half := range utf16.AppendRune(nil, c) {
			safe = fmt.Appendf(safe, `\u%04x`, half)
		}
	}
	if _, err := w.to.Write(safe); err != nil {
		return 0, err
	}
	return len(text), nil
}

// escaped does the same for plain text, and leaves it its lines.
func escaped(text string) string {
	var safe strings.Builder
	for _, c := range text {
		if c == '\n' || c == '\t' || unicode.IsPrint(c) {
			safe.WriteRune(c)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRune(c), "'"))
		}
	}
	return safe.String()
}
