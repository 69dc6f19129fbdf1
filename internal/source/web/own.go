package web

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Our own vault writes the fields of each entry in one order, and mostly with no escape but for the quotes of an ETag.
// This file reads such entries several times faster than package json does, and leaves anything else to that.

const ownStart = `[{"n`

// readOwnEntries is readNginxLines for our own vault's form.
func readOwnEntries(body *bufio.Reader, add func(entry) error) (others io.Reader, err error) {
	if start, _ := body.Peek(len(ownStart)); string(start) != ownStart {
		return body, nil
	}
	_, _ = body.Discard(1) // which Peek has buffered
	for {
		raw, _ := body.ReadSlice('}') // an entry that is cut short has another form
		object := string(raw)
		e, ok := ownEntry(object)
		next, peekErr := body.Peek(3)
		last := string(next) == "]\n" && peekErr == io.EOF
		if !ok || !last && string(next) != `,{"` {
			return io.MultiReader(strings.NewReader("["+object), body), nil
		} else if err := add(e); err != nil || last {
			return nil, err
		}
		_, _ = body.Discard(1)
	}
}

func ownEntry(object string) (e entry, ok bool) {
	rest, ok := object, utf8.ValidString(object)
	// text takes a string that lies between two marks. It returns "" if the first is not there.
	text := func(before, after string) string {
		tail, begins := strings.CutPrefix(rest, before)
		if !begins {
			return ""
		}
		end := 0
		for end < len(tail) && tail[end] >= ' ' && tail[end] != '\\' && tail[end] != '"' {
			end++
		}
		following, ends := strings.CutPrefix(tail[end:], after)
		rest, ok = following, ok && ends
		return tail[:end]
	}
	number := func(before string) int64 {
		tail, begins := strings.CutPrefix(rest, before)
		if !begins {
			return 0
		}
		rest = strings.TrimLeft(tail, "0123456789")
		digits := tail[:len(tail)-len(rest)]
		n, err := strconv.ParseInt(digits, 10, 64)
		ok = ok && err == nil && (digits[0] != '0' || digits == "0")
		return n
	}
	e.Name = text(`{"name":"`, `"`)
	ok = ok && e.Name != ""
	e.Type, e.Size = text(`,"type":"`, `"`), number(`,"size":`)
	if before := len(rest); ok {
		if tag := text(`,"etag":"\"`, `\""`); len(rest) < before {
			e.ETag = `"` + tag + `"`
		}
	}
	e.SHA256, e.Mode, e.ModTime = text(`,"sha256":"`, `"`), text(`,"mode":"`, `"`), number(`,"mtime_ns":`)
	return e, ok && rest == "}"
}
