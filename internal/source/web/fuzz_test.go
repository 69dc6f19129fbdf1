package web

import (
	"bufio"
	"slices"
	"strings"
	"testing"
)

// FuzzJSONListing holds the quick reader of nginx's lines to package json, which a leading space leaves to do all the work.
func FuzzJSONListing(f *testing.F) {
	const mtime = `"mtime":"Wed, 01 May 2024 12:00:00 GMT"`
	f.Add("[\r\n" + `{ "name":"d", "type":"directory", ` + mtime + " },\r\n" + `{ "name":"é a", "type":"file", ` + mtime + `, "size":10 }` + "\r\n]")
	f.Add(`[{"name":"a/","is_dir":true,"mode":493}]`)
	parse := func(body string) (entries []entry, err error) {
		err = parseJSON(nil, bufio.NewReader(strings.NewReader(body)), func(e entry) error { entries = append(entries, e); return nil })
		return entries, err
	}
	f.Fuzz(func(t *testing.T, body string) {
		quick, quickErr := parse(body)
		plain, err := parse(" " + body)
		if (quickErr == nil) != (err == nil) || err == nil && !slices.Equal(quick, plain) {
			t.Fatalf("got %+v and %v, but want %+v and %v", quick, quickErr, plain, err)
		}
	})
}
