// Package doctest checks the documents: their links, and what they say of the packages.
package doctest

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestEveryRelativeLinkResolves(t *testing.T) {
	t.Parallel()
	for _, link := range brokenLinks(t, os.DirFS("../.."), "README.md", "CHANGELOG.md", "docs", "scenarios", "journal", "cmd/audit") {
		t.Error(link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	t.Parallel()
	files := fstest.MapFS{
		"docs/a.md": {Data: []byte("# Top\n\n[ok](#top) [ok](d/b.md#the-flag---β) [ok](d/b.md#twice-1) [ok](d/) " +
			"[elsewhere](https://example.com/x) `[code](gone.md)`\n\n" +
			"[wrapped\ntext](gone.md) ![image](gone.png) [anchor](#gone)\n\n| a |\n|---|\n| [cell](d/b.md#twice-2) |\n")},
		"docs/d/b.md": {Data: []byte("## The flag `--β`\n\n## Twice\n\n## Twice\n\n```\n# code\n```\n\n[up](../a.md#top) [code](#code)\n")},
	}
	want := []string{
		"docs/a.md: gone.md: no such file",
		"docs/a.md: gone.png: no such file",
		"docs/a.md: #gone: no such heading",
		"docs/a.md: d/b.md#twice-2: no such heading",
		"docs/d/b.md: #code: no such heading",
	}
	if got := brokenLinks(t, files, "docs"); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// brokenLinks describes each relative link, in the pages at or below roots, whose file or heading does not exist.
func brokenLinks(t *testing.T, files fs.FS, roots ...string) (broken []string) {
	for _, root := range roots {
		err := fs.WalkDir(files, root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".md" {
				return err
			}
			for _, link := range parse(t, files, name).links {
				if why := follow(t, files, name, link); why != "" {
					broken = append(broken, fmt.Sprintf("%s: %s: %s", name, link, why))
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return broken
}

// follow says what is wrong with a link on the page from, or nothing if it resolves or leads to another site.
func follow(t *testing.T, files fs.FS, from, link string) string {
	u, err := url.Parse(link)
	if err != nil {
		return err.Error()
	}
	if u.IsAbs() {
		return ""
	}
	target := from
	if u.Path != "" {
		target = path.Join(path.Dir(from), u.Path)
	}
	if _, err := fs.Stat(files, target); err != nil {
		return "no such file"
	}
	if u.Fragment != "" && !slices.Contains(parse(t, files, target).anchors, u.Fragment) {
		return "no such heading"
	}
	return ""
}

type page struct{ links, anchors []string }

func parse(t *testing.T, files fs.FS, name string) (p page) {
	source, err := fs.ReadFile(files, name)
	if err != nil {
		t.Fatal(err)
	}
	parser := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser()
	each(parser.Parse(text.NewReader(source)), func(n ast.Node) {
		switch n := n.(type) {
		case *ast.Link:
			p.links = append(p.links, string(n.Destination))
		case *ast.Image:
			p.links = append(p.links, string(n.Destination))
		case *ast.Heading:
			first := anchor(n, source)
			unique := first
			for i := 1; slices.Contains(p.anchors, unique); i++ {
				unique = fmt.Sprintf("%s-%d", first, i)
			}
			p.anchors = append(p.anchors, unique)
		}
	})
	return p
}

// anchor names a heading as code hosts do: in lower case, with hyphens for spaces, and without punctuation.
func anchor(heading ast.Node, source []byte) string {
	var title []byte
	each(heading, func(n ast.Node) {
		if n, ok := n.(*ast.Text); ok {
			title = append(title, n.Value(source)...)
		}
	})
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-' || r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r):
			return unicode.ToLower(r)
		}
		return -1
	}, string(title))
}

// each visits n and all the nodes below it, in the order of the text.
func each(n ast.Node, visit func(ast.Node)) {
	visit(n)
	for child := n.FirstChild(); child != nil; child = child.NextSibling() {
		each(child, visit)
	}
}
