package web

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"mete/internal/dataset"
)

// A page is taken for a folder's index only if it says so in a server's own words, and is whole. Any other page
// could leave files out of the copy, so it is refused. See journal/html-indexes.md.

var (
	// indexTitle is that of Apache, nginx and lighttpd, or of Python's http.server.
	indexTitle = regexp.MustCompile(`(?s)^\s*(?:Index of|Directory listing for) (/.*)$`)
	// sortQuery is that of the links in an index's column heads.
	sortQuery = regexp.MustCompile(`^([CO]=[A-Z][;&]?)+$`)
)

// A page is what matters of an HTML document.
type page struct {
	title    string
	links    []link
	has      map[atom.Atom]bool // its elements
	lighttpd bool               // it has the table of that server, whose script only sorts the rows
	ended    bool               // its last tag is </html>
}

type link struct {
	href, text string
	shown      time.Time // the first time that follows it, as if in UTC
	after      string    // the text that begins with that time
}

// timeIn returns the time with which a text begins, if that is written as in the indexes of nginx, Apache or lighttpd.
func timeIn(text string) time.Time {
	text = strings.TrimSpace(text)
	for _, layout := range []string{"02-Jan-2006 15:04", "2006-01-02 15:04", "2006-Jan-02 15:04"} {
		if at, err := time.Parse(layout, text[:min(len(text), len(layout))]); err == nil {
			return at
		}
	}
	return time.Time{}
}

// scanPage uses the tokenizer, since the parser would supply the end of a page that was cut off.
func scanPage(body []byte) page {
	p := page{has: map[atom.Atom]bool{}}
	var text *string // where the next token belongs, if it is text
	for tokens := html.NewTokenizer(bytes.NewReader(body)); tokens.Next() != html.ErrorToken; {
		t := tokens.Token()
		if t.Type == html.TextToken && text != nil {
			*text = t.Data
		} else if last := len(p.links) - 1; t.Type == html.TextToken && last >= 0 && p.links[last].shown.IsZero() {
			p.links[last].shown, p.links[last].after = timeIn(t.Data), t.Data
		}
		switch text = nil; t.Type {
		case html.EndTagToken:
			p.ended = t.DataAtom == atom.Html
		case html.StartTagToken, html.SelfClosingTagToken:
			if href := slices.IndexFunc(t.Attr, func(a html.Attribute) bool { return a.Key == "href" }); t.DataAtom == atom.A && href >= 0 {
				p.links = append(p.links, link{href: t.Attr[href].Val})
				text = &p.links[len(p.links)-1].text
			} else if t.DataAtom == atom.Title && !p.has[atom.Title] {
				text = &p.title
			} else if t.DataAtom == atom.Table && slices.Contains(t.Attr, html.Attribute{Key: "summary", Val: "Directory Listing"}) {
				p.lighttpd = true
			}
			p.has[t.DataAtom], p.ended = true, false
		}
	}
	return p
}

// parseIndex returns the entries of the HTML index that was served at folder, or why the page is none.
func parseIndex(body []byte, folder *url.URL) ([]entry, error) {
	p, typed := scanPage(body), folder
	folder = folder.ResolveReference(&url.URL{}) // with no "./" or "../" in it, as every link will be
	switch {
	case !titles(p.title, folder) && !titles(p.title, typed), !p.has[atom.Pre] && !p.has[atom.Table] && !p.has[atom.Ul], p.has[atom.Base]:
		return nil, errors.New("it is not this folder's index")
	case !p.ended:
		return nil, errors.New("its index does not end with </html>, so it may have been cut off")
	}
	found, ofNginx := map[string]entry{}, bytes.Contains(body, []byte(nginxIndexStart))
	for _, l := range p.links {
		name, err := l.nameIn(folder)
		if err != nil {
			return nil, err
		} else if name != "" {
			e := bareEntry(name)
			if e.Type == "file" { // this can only show that a mirror or a cache lags
				if e.ModTime = dataset.ModTimeOf(l.shown); ofNginx {
					e.sizeText = nginxSizeText(l.after)
				}
			}
			found[name] = e
		}
	}
	if len(found) == 0 && p.has[atom.Script] && !p.lighttpd {
		return nil, errors.New("its index is empty, but may be filled in by a script")
	}
	entries := []entry{}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		entries = append(entries, found[name])
	}
	return entries, nil
}

// lineEnds does to a name what HTML does to any text.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// titles reports whether a title is that of this folder's index. A proxy may have added to the start of the path, or taken from it.
func titles(title string, folder *url.URL) bool {
	m := indexTitle.FindStringSubmatch(title)
	if m == nil || !strings.HasSuffix(folder.Path, "/") {
		return false
	} else if strings.HasPrefix(m[1], folder.Path+"?") { // Python repeats the query
		return true
	}
	said, asked := lineEnds.Replace(strings.TrimSuffix(m[1], "/")), lineEnds.Replace(strings.TrimSuffix(folder.Path, "/"))
	return said == asked || said != "" && asked != "" && (strings.HasSuffix(said, asked) || strings.HasSuffix(asked, said))
}

// nameIn returns the entry that a link leads to, with "/" after a folder's name. It is "" for a link that is no entry.
func (l link) nameIn(folder *url.URL) (string, error) {
	to, err := folder.Parse(l.href)
	if err != nil {
		return "", fmt.Errorf("its link %.100q is malformed", l.text)
	}
	name, below := strings.CutPrefix(to.Path, folder.Path)
	below = below && to.Host == folder.Host
	plain := to.RawQuery == "" || to.RawQuery == folder.RawQuery || sortQuery.MatchString(to.RawQuery)
	switch text := strings.TrimSuffix(l.text, "/"); {
	case below && !plain:
		return "", fmt.Errorf("its link %.100q has a query, so the index may have more pages", l.text)
	case below && (name == "" || plainName(strings.TrimSuffix(name, "/"))):
		return name, nil
	case !below && to.Host == folder.Host && to.Opaque == "" && strings.HasPrefix(folder.Path, strings.TrimSuffix(to.Path, "/")+"/"): // a folder above
		return "", nil
	case below, names(text, path.Base(to.Path)), to.Opaque != "" && text == strings.TrimSuffix(l.href, "/"):
		return "", fmt.Errorf("its entry %.100q leads to another folder", l.text)
	}
	return "", nil
}

// names reports whether a link's text is a name, or that name as Apache and nginx shorten it.
func names(text, name string) bool {
	start, shortened := strings.CutSuffix(text, "..>")
	return text == name || shortened && strings.HasPrefix(name, start)
}
