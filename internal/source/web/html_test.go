package web

import (
	"net/url"
	"slices"
	"strings"
	"testing"
)

var refFolder = &url.URL{Scheme: "http", Host: "mirror.test", Path: "/pub/ref/"}

func indexOf(title, body string) string {
	return "<html><head><title>" + title + "</title></head><body><pre>" + body + "</pre></body></html>\n"
}

var soundIndex = indexOf("Index of /pub/ref", `<a href="?C=N;O=D">Name</a><a href="/pub/">pub</a><a href="../">../</a><a href="#top">top</a>
<a href="a%20b&amp;c"><img></a><a href="a%20b&amp;c">a b..&gt;</a><A HREF="./x:y">x:y</A><a href="/pub/ref/sub/">sub/</a>
<a href="mailto:root@mirror.test">mirror.test</a><a href="https://other.test/policy.html">Our policy</a>`)

func TestAnIndexGivesItsOwnEntries(t *testing.T) {
	t.Parallel()
	for _, title := range []string{"Index of /pub/ref/", "Index of /ref", "Index of /srv/pub/ref", "Directory listing for /pub/ref/?mete-fresh=1"} {
		got, err := parseIndex([]byte(strings.Replace(soundIndex, "Index of /pub/ref", title, 1)), refFolder)
		if want := []entry{bareEntry("a b&c"), bareEntry("sub/"), bareEntry("x:y")}; err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: %v, %v", title, got, err)
		}
	}
}

func TestAPageThatMayLackEntriesIsRefused(t *testing.T) {
	t.Parallel()
	const title, one = "Index of /pub/ref", `<a href="a">a</a>`
	for what, page := range map[string]string{
		"a home page":       indexOf("Welcome", one),
		"the top's index":   indexOf("Index of /", one),
		"another's index":   indexOf("Index of /pub/xref", one),
		"a script's":        indexOf(title, `<script src="list.js"></script>`),
		"no list":           "<html><title>" + title + "</title>Back soon</html>",
		"one page of many":  indexOf(title, one+`<a href="?page=2">Next</a>`),
		"files elsewhere":   indexOf(title, one+`<a href="https://cdn.test/pub/ref/b">b</a>`),
		"files deeper down": indexOf(title, one+`<a href="sub/b">more</a>`),
		"another base":      indexOf(title, `<base href="/other/">`+one),
		"a raw percent":     indexOf(title, one+`<a href="100%">100%</a>`),
		"a raw colon":       indexOf(title, one+`<a href="x:y">x:y</a>`),
	} {
		if got, err := parseIndex([]byte(page), refFolder); err == nil {
			t.Errorf("%s gave %v", what, got)
		}
	}
	for n := range len(strings.TrimSpace(soundIndex)) {
		if got, err := parseIndex([]byte(soundIndex[:n]), refFolder); err == nil {
			t.Errorf("the first %d bytes gave %v", n, got)
		}
	}
}

func FuzzIndex(f *testing.F) {
	f.Add(soundIndex, "a b")
	f.Add(indexOf("Index of /pub/ref", `<a href="%2e%2e/">..</a><a href="a%2Fb">b</a>`), "%41&amp;")
	f.Fuzz(func(t *testing.T, page, name string) {
		entries, _ := parseIndex([]byte(page), refFolder)
		for _, e := range entries {
			if !plainName(e.Name) {
				t.Errorf("it lists %q", e.Name)
			}
		}
		href := strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
		entries, err := parseIndex([]byte(indexOf("Index of /pub/ref", `<a href="`+href+`">x</a>`)), refFolder)
		if plainName(name) && (err != nil || !slices.Equal(entries, []entry{bareEntry(name)})) {
			t.Errorf("%q is listed as %v: %v", name, entries, err)
		}
	})
}

func TestNoEntryOfAnIndexIsPassedOver(t *testing.T) {
	t.Parallel()
	for _, typed := range []string{"/pub/./ref/", "/pub/other/../ref/"} {
		got, err := parseIndex([]byte(indexOf("Index of /pub/ref", `<a href="a-long-name">a-lo..&gt;</a>`)), &url.URL{Scheme: "http", Host: "mirror.test", Path: typed})
		if err != nil || !slices.Equal(got, []entry{bareEntry("a-long-name")}) {
			t.Errorf("%s: %v, %v", typed, got, err)
		}
	}
	if got, err := parseIndex([]byte(indexOf("Index of /pub/ref", `<a href="/elsewhere/a-long-name">a-lo..&gt;</a>`)), refFolder); err == nil {
		t.Errorf("a shortened name that leads elsewhere gave %v", got)
	}
}
