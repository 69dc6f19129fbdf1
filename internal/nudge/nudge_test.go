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
	for theirs, want := range map[string]int{
		"abcdefg": None, "ab": None, "abcde": None, "abcdefgh": None, "": None, "xbcd": 0, "abxy": 2, "abcx": 3, "abcdx": 4, "abcdefxh": 6,
	} {
		caller, callee := net.Pipe()
		go Send(caller, tagsOf(theirs), Started)
		if page, flags, err := Receive(callee, tagsOf("abcdefg"), nil); page != want || flags != Started || err != nil {
			t.Errorf("%q: page %d, flags %d, %v", theirs, page, flags, err)
		}
		callee.Close()
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x00\xff\xff\xff\xff12345678abcdefghabcdefghabcdefghabcdefghabcdefgh"))
	f.Fuzz(func(t *testing.T, said []byte) {
		conn := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(said), io.Discard}
		if page, _, _ := Receive(conn, tagsOf("abcdefg"), nil); page < None || page > 6 {
			t.Errorf("page %d", page)
		}
	})
}

func TestANotificationThatIsCutOffIsAnError(t *testing.T) {
	var said bytes.Buffer
	Send(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader([]byte{1}), &said}, tagsOf("abcdefx"), Started)
	said.Truncate(said.Len() - 1)
	if _, _, err := Receive(struct {
		io.Reader
		io.Writer
	}{&said, io.Discard}, tagsOf("abcdefg"), nil); err == nil {
		t.Error("it passes for one that shows no difference")
	}
}
