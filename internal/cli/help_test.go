package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
)

// Every command has an example, and no example uses a flag that does not exist.
func TestExamples(t *testing.T) {
	root, flag := Root(), regexp.MustCompile(` --([a-z0-9-]+)`)
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		if cmd.Runnable() && !cmd.Hidden && !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(cmd.Example, "\\\n", " ")) {
			words := strings.Fields(line)
			if len(words) == 0 || words[0] != "mete" {
				continue
			}
			used, _, err := root.Find(words[1:])
			if err != nil {
				t.Errorf("%s: %v", line, err)
			}
			for _, name := range flag.FindAllStringSubmatch(line, -1) {
				if used.Flag(name[1]) == nil {
					t.Errorf("%s: there is no --%s", line, name[1])
				}
			}
		}
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(root)
}

func TestTheShippedConfigIsValid(t *testing.T) {
	text, err := os.ReadFile(filepath.Join("..", "..", "deploy", "mete.toml"))
	if err != nil {
		t.Fatal(err)
	}
	var file map[string]any
	uncommented := regexp.MustCompile(`(?m)^#([a-z])`).ReplaceAll(text, []byte("$1"))
	if err := toml.Unmarshal(uncommented, &file); err != nil {
		t.Fatal(err)
	}
	if err := checkSection(Root(), file); err != nil {
		t.Error(err)
	}
}
