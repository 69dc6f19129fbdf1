package knownbug

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

const slugPattern = `([a-z0-9]+(?:-[a-z0-9]+){2,})`

var (
	slugLiteral = regexp.MustCompile(`^"` + slugPattern + `"$`)
	slugLink    = regexp.MustCompile(`\[` + slugPattern + `\]\(\.\./journal/`)
)

func TestEachMarkedSlugIsOnThePageOfItsKind(t *testing.T) {
	t.Parallel()
	listed := listedSlugs(t)
	for slug, file := range markedSlugs(t) {
		if want := kindOf(slug); !slices.Equal(listed[slug], []kind{want}) {
			t.Errorf("%s marks %s (%s), so the manual must list it under %q in %s and nowhere else; it is under %q",
				file, slug, want.name, want.heading, want.page, listed[slug])
		}
	}
}

func TestEachListedSlugHasATest(t *testing.T) {
	t.Parallel()
	marked := markedSlugs(t)
	for slug, kinds := range listedSlugs(t) {
		if marked[slug] == "" {
			t.Errorf("%s lists %s, but no test marks it; if it is fixed, take it off that page", kinds[0].page, slug)
		}
	}
	for slug := range notBugs {
		if marked[slug] == "" {
			t.Errorf("notBugs has %s, but no test marks it", slug)
		}
	}
}

func TestEachOpenIssueIsOneRowAndNamesATest(t *testing.T) {
	t.Parallel()
	for line := range strings.Lines(section(t, openIssue)) {
		switch {
		case strings.HasPrefix(line, "- "):
			t.Errorf("%s has an open issue outside its tables: %.60q", openIssue.page, line)
		case !strings.HasPrefix(line, "| "), strings.HasPrefix(line, "| Trigger |"):
		case len(slugLink.FindAllString(line, -1)) != 1:
			t.Errorf("%s must give exactly one slug for %.60q", openIssue.page, line)
		}
	}
}

func TestTheREADMEEndsWithALineForEachOpenIssue(t *testing.T) {
	t.Parallel()
	text, err := fs.ReadFile(repository, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, lines, _ := strings.Cut(string(text), "\n## Known issues\n")
	open := slugLink.FindAllStringSubmatch(section(t, openIssue), -1)
	for _, m := range open {
		if !strings.Contains(lines, "(["+m[1]+"](") {
			t.Errorf("the README has no line for %s", m[1])
		}
	}
	if count := strings.Count(lines, "\n- "); count != len(open) {
		t.Errorf("the README has %d lines for %d open issues", count, len(open))
	}
}

// listedSlugs finds the slugs that the manual links to the journal, and the kinds under which it lists each.
func listedSlugs(t *testing.T) map[string][]kind {
	listed := map[string][]kind{}
	for _, k := range []kind{openIssue, limit, safeStop, assumption("A1"), assumption("A2"), assumption("A3"), assumption("A4"), assumption("A5")} {
		for _, m := range slugLink.FindAllStringSubmatch(section(t, k), -1) {
			if !slices.Contains(listed[m[1]], k) {
				listed[m[1]] = append(listed[m[1]], k)
			}
		}
	}
	return listed
}

// section is the text under k's heading, with its subsections.
func section(t *testing.T, k kind) string {
	page, err := fs.ReadFile(repository, k.page)
	if err != nil {
		t.Fatal(err)
	}
	for _, level := range []string{"\n## ", "\n### "} {
		if _, text, ok := strings.Cut(string(page), level+k.heading); ok {
			text, _, _ = strings.Cut(text, level)
			text, _, _ = strings.Cut(text, "\n## ")
			return text
		}
	}
	t.Fatalf("%s has no heading %q", k.page, k.heading)
	return ""
}

// markedSlugs finds the slugs that tests give to Expect, each with a file that does so.
func markedSlugs(t *testing.T) map[string]string {
	marked := map[string]string{}
	for _, root := range []string{"cmd", "internal"} {
		err := fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(repository, name)
			if err != nil || !bytes.Contains(source, []byte("knownbug.Expect")) {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, source, 0)
			if err != nil {
				return err
			}
			for _, decl := range file.Decls {
				for _, slug := range slugsIn(decl) {
					marked[slug] = name
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(marked) == 0 {
		t.Fatal("no test calls Expect")
	}
	return marked
}

// slugsIn lists the slugs that one function gives to Expect. If it takes them from a table of cases, they are
// all its string literals that look like slugs.
func slugsIn(decl ast.Decl) (slugs []string) {
	for n := range ast.Preorder(decl) {
		call, ok := n.(*ast.CallExpr)
		if !ok || types.ExprString(call.Fun) != "knownbug.Expect" {
			continue
		}
		if literal, ok := call.Args[1].(*ast.BasicLit); ok {
			slugs = append(slugs, strings.Trim(literal.Value, `"`))
			continue
		}
		for n := range ast.Preorder(decl) {
			if literal, ok := n.(*ast.BasicLit); ok && slugLiteral.MatchString(literal.Value) {
				slugs = append(slugs, strings.Trim(literal.Value, `"`))
			}
		}
	}
	return slugs
}
