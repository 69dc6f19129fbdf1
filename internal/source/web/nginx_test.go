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

const ownListing = `[{"name":"a","type":"directory","size":0,"mode":"755","mtime_ns":17},{"name":"é","type":"file","size":120,"mode":"600"},` +
	`{"name":"c","type":"file","size":0,"etag":"\"9f\"","sha256":"ab","mode":"644","mtime_ns":1799000000000000000}]` + "\n"

func TestPlainEntriesAreReadAsJSONWouldReadThem(t *testing.T) {
	t.Parallel()
	checkPlainReader(t, readNginxLines, nginxListing)
	checkPlainReader(t, readOwnEntries, ownListing)
}

func checkPlainReader(t *testing.T, read func(*bufio.Reader, func(entry) error) (io.Reader, error), sample string) {
	byJSON := func(r io.Reader, entries []entry) ([]entry, error) {
		_, err := decodeArray(r, func(e jsonEntry) error { entries = append(entries, e.entry()); return nil })
		return entries, err
	}
	check := func(listing string) (others io.Reader) {
		var got []entry
		others, err := read(bufio.NewReader(strings.NewReader(listing)), func(e entry) error { got = append(got, e); return nil })
		if others != nil {
			got, err = byJSON(others, got)
		}
		if want, wantErr := byJSON(strings.NewReader(listing), nil); !slices.Equal(got, want) || err != wantErr {
			t.Fatalf("%q gives %v and %v, not %v and %v", listing, got, err, want, wantErr)
		}
		return others
	}
	if check(sample) != nil {
		t.Error("a plain listing was left to package json")
	}
	for at := range len(sample) + 1 {
		check(sample[:at])
		for _, edit := range []string{"", `"`, `\`, `\n`, "\n", "\xff", "0", "-", "+", ",", "]", " }", "}", ".5", "e1", "99999999999999999999", strings.Repeat("a", 5000)} {
			check(sample[:at] + edit + sample[at:])
			check(sample[:at] + edit + sample[min(at+1, len(sample)):])
		}
	}
}
