package web

import (
	"errors"
	"net/url"
	"strings"
	"testing"

	"mete/internal/knownbug"
	"time"
)

func TestAMirrorLagsWhateverTheIndexesZone(t *testing.T) {
	t.Parallel()
	const day = 24 * hour
	const winter, sunday, summer = 0, 3 * day, 180 * day
	own := func(shown, ahead int64) sighting { return sighting{"own", "", shown, ahead, false} }
	led := func(name string, shown, ahead int64) sighting { return sighting{name, "", shown, ahead, true} }
	for name, files := range map[string][]sighting{
		"a night behind":             {led("old", winter, day)},
		"minutes behind":             {led("old", winter, 7)},
		"keeps no times":             {led("a", winter, -3), led("b", winter, -4)},
		"keeps no times, in Asia":    {own(winter, 8*hour), led("a", winter, 8*hour-3)},
		"keeps times, in India":      {led("a", winter, 330), led("b", summer, 330)},
		"behind, in America":         {own(winter, -5*hour), led("old", winter, -5*hour+7)},
		"half behind, in America":    {led("a", winter, -5*hour), led("old", winter, -5*hour+7)},
		"half behind by just a zone": {led("a", winter, 0), led("old", winter+1, hour)},
		"the night that it ends":     {led("a", sunday+2*hour+1, hour), led("b", sunday+2*hour, 2*hour)},
		"filled a quarter later":     {led("a", winter, -15), led("b", winter, -14)},
		"filled an hour later":       {led("a", winter, -60), led("b", winter, -59)},
		"summer time":                {own(winter, hour), led("a", summer, 2*hour)},
		"an hour behind, in winter":  {own(winter, hour), led("a", 9*day, hour), led("old", 9*day, 2*hour)},
		"a folder on another host":   {{"own", "west", winter, -5 * hour, false}, own(winter, 0), led("a", winter, 0)},
		"the origin's own odd time":  {own(winter, day), led("a", winter, 0)},
	} {
		want := ""
		if files[len(files)-1].name == "old" {
			want = "old"
		}
		if got := strings.Join(laggingAmong(files), " "); got != want {
			t.Errorf("%s: %q lag, not %q", name, got, want)
		}
	}
}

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
	own := func(name string, shown, ahead int64) sighting { return sighting{name, "", shown, ahead, false} }
	for name, files := range map[string][]sighting{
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

func TestAnIndexEastOfUTCMayLeadToAMirrorThatKeepsNoTimes(t *testing.T) {
	t.Parallel()
	var broken error
	if len(laggingAmong([]sighting{{name: "a", ahead: hour - 5, redirected: true}})) > 0 {
		broken = errors.New("a mirror that was filled five minutes later is called lagging")
	}
	knownbug.Expect(t, "mirror-filled-first-is-refused", broken)
}
