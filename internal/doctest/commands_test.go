package doctest

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"mete/internal/cli"
)

var (
	repository = os.DirFS("../..")
	codeBlock  = regexp.MustCompile("(?s)```\\w*\n.*?```|\n\n(?:    [^\n]*\n)+|`[^`]+`")
	meteLine   = regexp.MustCompile("(?:^|[ `(\n])mete ([a-z][^\n`|;&#]*)")
	flagName   = regexp.MustCompile(` --([a-z][a-z0-9-]+)`)
)

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// The tests in cmd/mete run the manual's recipes. This one also covers the commands that those cannot run.
func TestEachCommandInTheManualHasItsFlags(t *testing.T) {
	t.Parallel()
	pages, _ := fs.Glob(repository, "docs/*.md")
	root, commands := cli.Root(), 0
	root.InitDefaultHelpCmd()
	for _, page := range append(pages, "README.md") {
		for _, code := range codeBlock.FindAllString(read(t, page), -1) {
			for _, line := range meteLine.FindAllStringSubmatch(strings.ReplaceAll(code, "\\\n", ""), -1) {
				own, _, _ := strings.Cut(line[1], " -- ")
				cmd, _, err := root.Find(strings.Fields(own))
				if err != nil { // as in "useradd mete", or a message that mentions mete
					continue
				}
				commands++
				for _, name := range flagName.FindAllStringSubmatch(own, -1) {
					if cmd.Flag(name[1]) == nil && name[1] != "help" {
						t.Errorf("%s: mete %s: there is no --%s", page, own, name[1])
					}
				}
			}
		}
	}
	if commands == 0 {
		t.Error("found no command in the manual")
	}
}

func TestEachMessageInTheManualIsInTheCode(t *testing.T) {
	t.Parallel()
	var source strings.Builder
	err := fs.WalkDir(repository, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") {
			source.WriteString(read(t, name))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	code := regexp.MustCompile(`"\s*\+\s*"`).ReplaceAllString(source.String(), "")
	fromTheSystem := []string{"address already in use", "structure needs cleaning", "bad message"}
	for _, page := range []string{"errors.md", "troubleshooting.md"} {
		for _, cell := range regexp.MustCompile("(?m)^\\| (`.*?) \\| ").FindAllStringSubmatch(read(t, path.Join("docs", page)), -1) {
			for _, quoted := range codeBlock.FindAllString(cell[1], -1) {
				for part := range strings.SplitSeq(strings.Trim(quoted, "`"), "…") {
					if part = strings.TrimSpace(part); !strings.Contains(code, part) && !slices.Contains(fromTheSystem, part) {
						t.Errorf("docs/%s quotes %s, but no message has %q", page, quoted, part)
					}
				}
			}
		}
	}
}
