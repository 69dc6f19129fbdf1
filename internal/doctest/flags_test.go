package doctest

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/cli"
)

var update = flag.Bool("update", false, "write docs/flags.md from the code")

const flagsPageTop = `# Commands and flags

<!-- This page is generated from the code. To refresh it, run: go test ./internal/doctest -update -->

Run ` + "`mete COMMAND --help`" + ` for a description of a command, with examples. Every flag can also be set in the environment,
or in a file that ` + "`--config`" + ` names; see [Settings](deployment.md#settings). The [glossary](glossary.md) explains the terms.

Durations are written as in ` + "`30s`, `10m` or `2h`, and sizes as in `10000`, `50MB` or `1.5GiB`" + `.
`

func TestTheFlagsPageIsCurrent(t *testing.T) {
	t.Parallel()
	const name = "../../docs/flags.md"
	want := flagsPage(cli.Root())
	if *update {
		if err := os.WriteFile(name, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(name); err != nil || string(got) != want {
		t.Errorf("docs/flags.md does not match the code (%v); run: go test ./internal/doctest -update", err)
	}
}

// flagsPage lists the commands. The flags of the commands that have --help-all follow by group, and then those of each other command.
func flagsPage(root *cobra.Command) string {
	var page, others strings.Builder
	var grouped []*cobra.Command
	page.WriteString(flagsPageTop + "\n| Command | Purpose |\n|---|---|\n")
	for _, cmd := range runnable(root) {
		fmt.Fprintf(&page, "| `%s` | %s. |\n", strings.ReplaceAll(strings.TrimSuffix(cmd.UseLine(), " [flags]"), "|", `\|`), cmd.Short)
		if all := cmd.Flags().Lookup("help-all"); all != nil && !all.Hidden {
			grouped = append(grouped, cmd)
		} else if flags := ownFlags(cmd); len(flags) > 0 {
			fmt.Fprintf(&others, "\n## Flags of `%s`\n\n| Flag | Meaning |\n|---|---|\n", cmd.CommandPath())
			for _, f := range flags {
				fmt.Fprintf(&others, "| %s |\n", describe(f))
			}
		}
	}
	page.WriteString("\n## Flags of `agent`, `get`, `plan` and `stage`\n")
	for _, group := range cli.FlagGroups {
		fmt.Fprintf(&page, "\n### %s\n\n| Flag | Meaning | Commands |\n|---|---|---|\n", group.Title)
		for name := range strings.FieldsSeq(group.Flags) {
			var rows []string
			users := map[string][]string{}
			for _, cmd := range grouped {
				if f := cmd.Flags().Lookup(name); f != nil && !f.Hidden {
					row := describe(f)
					if users[row] = append(users[row], cmd.Name()); len(users[row]) == 1 {
						rows = append(rows, row)
					}
				}
			}
			for _, row := range rows {
				fmt.Fprintf(&page, "| %s | %s |\n", row, strings.Join(users[row], ", "))
			}
		}
	}
	return page.String() + others.String()
}

func TestEveryFlagOfALongHelpHasAGroup(t *testing.T) {
	t.Parallel()
	var grouped []string
	for _, group := range cli.FlagGroups {
		grouped = append(grouped, strings.Fields(group.Flags)...)
	}
	for _, cmd := range runnable(cli.Root()) {
		if all := cmd.Flags().Lookup("help-all"); all == nil || all.Hidden {
			continue
		}
		for _, f := range ownFlags(cmd) {
			if !slices.Contains(grouped, f.Name) {
				t.Errorf("--%s of %s is missing from cli.FlagGroups, and so from docs/flags.md", f.Name, cmd.CommandPath())
			}
		}
	}
}

// runnable lists the commands at or below cmd that a user can run.
func runnable(cmd *cobra.Command) (found []*cobra.Command) {
	if cmd.Runnable() && !cmd.Hidden {
		found = append(found, cmd)
	}
	for _, sub := range cmd.Commands() {
		found = append(found, runnable(sub)...)
	}
	return found
}

// ownFlags leaves out hidden flags, and those that every command has.
func ownFlags(cmd *cobra.Command) (flags []*pflag.Flag) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if !f.Hidden && f.Name != "help-all" {
			flags = append(flags, f)
		}
	})
	return flags
}

var escapeMarkdown = strings.NewReplacer("|", `\|`, "*", `\*`, "$", `\$`, "[", `\[`, "<", `\<`)

// describe returns two cells of a table, with a flag's name and its help.
func describe(f *pflag.Flag) string {
	value, usage := pflag.UnquoteUsage(f)
	// A switch shows no default, since that of --hard-links depends on the user.
	if value != "" && !slices.Contains([]string{"", "0", "0s", "[]"}, f.DefValue) {
		usage += fmt.Sprintf(" (default %s)", strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(f.DefValue))
	}
	name := strings.TrimSpace("--" + f.Name + " " + strings.ToUpper(strings.ReplaceAll(value, "|", `\|`)))
	return fmt.Sprintf("`%s` | %s.", name, escapeMarkdown.Replace(strings.ToUpper(usage[:1])+usage[1:]))
}
