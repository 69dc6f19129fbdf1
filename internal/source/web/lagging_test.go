package web

import (
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestAnIndexGivesItsTimes(t *testing.T) {
	t.Parallel()
	for _, row := range []string{
		`<a href="a">a</a>      02-Mar-2026 04:05     17`,
		`<td><a href="a">a</a></td><td align="right">2026-03-02 04:05  </td><td>2020-01-01 00:00 is its description</td>`,
		`<td class="n"><a href="a">a</a></td><td class="m">2026-Mar-02 04:05:59</td>`,
	} {
		page := "<title>Index of /a\rb/</title><pre>" + row + "</pre></html>" // HTML has no carriage returns
		entries, err := parseIndex([]byte(page), &url.URL{Path: "/a\rb/"})
		if err != nil || len(entries) != 1 || entries[0].ModTime != time.Date(2026, 3, 2, 4, 5, 0, 0, time.UTC).UnixNano() {
			t.Errorf("%s gives %+v, %v", row, entries, err)
		}
	}
}

func TestAServersOwnFileIsStaleOnlyIfNoZoneExplainsIt(t *testing.T) {
	t.Parallel()
	const noon, year = 12 * hour, 365 * 24 * hour
	own := func(name string, shown, ahead int64) shownTime { return shownTime{name, shown, ahead} }
	for name, files := range map[string][]shownTime{
		"minutes behind":       {own("a", 0, hour), own("old", year, hour+7)},
		"an hour behind":       {own("a", noon, 0), own("old", noon, hour)},
		"the clocks go back":   {own("a", 2*hour, hour), own("b", 2*hour, 2*hour)},
		"the zone has changed": {own("a", noon, 450), own("b", 20*year, 8*hour)},
		"no time is kept":      {own("a", year, year), own("b", year+1, year+1)},
		"served newer":         {own("a", noon, 0), own("b", noon, -7)},
	} {
		want := ""
		if files[1].name == "old" {
			want = "old"
		}
		if got := strings.Join(staleAmong(files), " "); got != want {
			t.Errorf("%s: %q are stale, not %q", name, got, want)
		}
	}
}
