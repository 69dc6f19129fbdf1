package web

import (
	"bufio"
	"io"
	"slices"
	"strings"
	"testing"
)

const nginxListing = "[\r\n" + `{ "name":"a", "type":"directory", "mtime":"Fri, 08 Jan 2027 15:27:17 GMT" },` + "\r\n" +
	`{ "name":"é }", "type":"file", "mtime":"Fri, 08 Jan 2027 15:27:17 GMT", "size":120 },` + "\r\n" +
	`{ "name":"c", "type":"file", "mtime":"Fri, 08 Jan 2027 15:27:17 GMT", "size":0 }` + "\r\n]"

func TestNginxLinesAreReadAsJSONWouldReadThem(t *testing.T) {
	t.Parallel()
	byJSON := func(r io.Reader, entries []entry) ([]entry, error) {
		_, err := decodeArray(r, func(e jsonEntry) error { entries = append(entries, e.entry()); return nil })
		return entries, err
	}
	check := func(listing string) (others io.Reader) {
		var got []entry
		others, err := readNginxLines(bufio.NewReader(strings.NewReader(listing)), func(e entry) error { got = append(got, e); return nil })
		if others != nil {
			got, err = byJSON(others, got)
		}
		if want, wantErr := byJSON(strings.NewReader(listing), nil); !slices.Equal(got, want) || err != wantErr {
			t.Fatalf("%q gives %v and %v, not %v and %v", listing, got, err, want, wantErr)
		}
		return others
	}
	if check(nginxListing) != nil {
		t.Error("a plain listing was left to package json")
	}
	for at := range len(nginxListing) + 1 {
		check(nginxListing[:at])
		for _, edit := range []string{"", `"`, `\`, `\n`, "\n", "\xff", "0", "-", "+", ",", "]", " }", "99999999999999999999", strings.Repeat("a", 5000)} {
			check(nginxListing[:at] + edit + nginxListing[at:])
			check(nginxListing[:at] + edit + nginxListing[min(at+1, len(nginxListing)):])
		}
	}
}
