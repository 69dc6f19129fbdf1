package nudge

import (
	"bytes"
	"io"
	"net"
	"testing"

	"mete/internal/source"
)

func tagsOf(names string) *Tags {
	var pages []source.Page
	for _, name := range names {
		pages = append(pages, source.Page{Name: string(name)})
	}
	return TagsOf(pages)
}

func TestTheCalleeLearnsTheFirstDifference(t *testing.T) {
	for theirs, want := range map[string]int{"abcd": None, "ab": None, "abcde": None, "": None, "xbcd": 0, "abxy": 2, "abcx": 3} {
		caller, callee := net.Pipe()
		go Send(caller, tagsOf(theirs), Started)
		if page, flags, err := Receive(callee, tagsOf("abcd"), nil); page != want || flags != Started || err != nil {
			t.Errorf("%q: page %d, flags %d, %v", theirs, page, flags, err)
		}
		callee.Close()
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x00\xff\xff\xff\xff12345678abcdefgh"))
	f.Fuzz(func(t *testing.T, said []byte) {
		conn := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(said), io.Discard}
		if page, _, _ := Receive(conn, tagsOf("abcd"), nil); page < None || page > 3 {
			t.Errorf("page %d", page)
		}
	})
}
