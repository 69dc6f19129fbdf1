package web

import (
	"bufio"
	"bytes"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"
)

// nginx writes each entry of a JSON listing on one line, always in the same form. This file reads
// such lines several times faster than package json does, and leaves anything else to that.

const nginxStart = "[\r\n"

// readNginxLines calls add for the entries at the start of a listing that have nginx's form. It returns a listing of the others, or nil if there are none.
func readNginxLines(body *bufio.Reader, add func(entry) error) (others io.Reader, err error) {
	if start, _ := body.Peek(len(nginxStart) + 1); string(start) != nginxStart+"{" {
		return body, nil
	}
	_, _ = body.Discard(len(nginxStart)) // which Peek has buffered
	for {
		raw, _ := body.ReadSlice('\n') // a line that is cut short has another form
		line := string(raw)
		e, end, ok := nginxEntry(line)
		next, peekErr := body.Peek(2)
		last := end == "\r\n" && string(next) == "]" && peekErr == io.EOF
		if !ok || !last && (end != ",\r\n" || !bytes.HasPrefix(next, []byte("{"))) {
			return io.MultiReader(strings.NewReader(nginxStart+line), body), nil
		} else if err := add(e); err != nil || last {
			return nil, err
		}
	}
}

// nginxEntry returns the entry at the start of a line, and what follows it.
func nginxEntry(line string) (e entry, rest string, ok bool) {
	rest, ok = line, utf8.ValidString(line)
	text := func(before string) string {
		after, begins := strings.CutPrefix(rest, before)
		end := 0
		for end < len(after) && after[end] >= ' ' && after[end] != '\\' && after[end] != '"' {
			end++
		}
		following, ends := strings.CutPrefix(after[end:], `"`)
		rest, ok = following, ok && begins && ends
		return after[:end]
	}
	e.Name, e.Type, e.Modified = text(`{ "name":"`), text(`, "type":"`), text(`, "mtime":"`)
	size, rest, closed := strings.Cut(rest, " }")
	if digits, sized := strings.CutPrefix(size, `, "size":`); size != "" {
		n, err := strconv.ParseUint(digits, 10, 63)
		e.Size, ok = int64(n), ok && sized && err == nil && (digits[0] != '0' || digits == "0")
	}
	return e, rest, ok && closed
}
