package spool

import (
	"io"
)

// A Text is a spooled document. It is written once, and may then be read any number of times.
type Text struct{ parts *List[string] }

// NewText returns an empty Text.
func NewText() Text { return Text{NewStrings()} }

// Write appends to the text. It fails only if there is no room for that anywhere.
func (t Text) Write(b []byte) (int, error) {
	if t.parts.Add(string(b)); t.parts.lost {
		return 0, errNoRoom()
	}
	return len(b), nil
}

// Open returns a reader of the whole text, which the caller must close.
func (t Text) Open() io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		w.CloseWithError(t.parts.Each(func(part string) error {
			_, err := io.WriteString(w, part)
			return err
		}))
	}()
	return r
}
