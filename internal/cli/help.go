package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commonFlags are the flags that most people need, for each command that has too many to read through.
var commonFlags = map[string][]string{
	"get":   {"out", "fleet", "key", "faults", "beta", "seal", "checksums", "credentials", "timeout", "json"},
	"agent": {"out", "fleet", "key", "faults", "beta", "seal", "credentials", "keep", "hook", "metrics"},
	"stage": {"out", "hosts", "launcher", "port", "faults", "seal", "checksums", "credentials", "timeout", "json"},
}

func init() { cobra.AddTemplateFunc("flagSections", flagSections) }

// showCommonFlagsFirst replaces the list of flags in the help of root and of every command under it.
func showCommonFlagsFirst(root *cobra.Command) {
	root.SetUsageTemplate(strings.Replace(root.UsageTemplate(), "Flags:\n{{.LocalFlags.FlagUsages", "{{flagSections .", 1))
}

func flagSections(cmd *cobra.Command) string {
	all, names := cmd.LocalFlags(), commonFlags[cmd.Name()]
	if names == nil {
		return "Flags:\n" + all.FlagUsages()
	}
	var common, other pflag.FlagSet // a zero FlagSet keeps its flags in order
	for _, name := range names {
		common.AddFlag(all.Lookup(name))
	}
	all.VisitAll(func(f *pflag.Flag) {
		if !slices.Contains(names, f.Name) {
			other.AddFlag(f)
		}
	})
	return "Common flags:\n" + common.FlagUsages() + "\nOther flags:\n" + other.FlagUsages()
}
