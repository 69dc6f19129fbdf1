package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// commonFlags are the flags that most people need, for each command that has too many to read through. Its --help shows only those.
var commonFlags = map[string]string{
	"get":   "out release fleet key join secret members faults beta seal checksums credentials include reuse timeout json",
	"agent": "out release fleet key join secret members faults beta seal checksums credentials keep prepare hook metrics",
	"stage": "out release hosts launcher port faults beta seal checksums credentials include timeout json",
	"plan":  "release fleet peers followers size faults beta liars seal checksums credentials link price json",
}

// FlagGroups orders the flags of those commands, for --help-all and for docs/flags.md. A flag that is in no group comes last.
var FlagGroups = []struct{ Title, Flags string }{
	{"The copy", "out reuse force allow-empty delete-foreign rehash scrub fresh"},
	{"Versions", "keep prepare hook local hard-links"},
	{"Watching the vault", "every settle seal-wait hours priority"},
	{"Hosts", "hosts launcher port"},
	{"The forecast", "peers followers size regions zones link vault-rate vault-region price request-price list-price region-price zone-price tariff"},
	{"The fleet", "fleet key join secret cert members dataset region"},
	{"The network", "listen advertise peer-proxy upload-limit download-limit"},
	{"The source", "release seal checksums sha256 marker credentials canonical requester-pays bucket-in-host read-twice"},
	{"Choosing files", "include exclude files-from files-from-checksums"},
	{"Faults", "faults beta liars risk rule seed seed-file seed-life patience"},
	{"The bill", "chunk-size regional-copy max-reads overdraft overdraft-after"},
	{"Waiving a guard", "allow trust-mtime trust-cache trust-orders exact-reads ignore-etags skip-unfit-seal skip-weak-checksums skip-unusable-keys accept-coarse-seal hash-was-wrong"},
	{"The process", "timeout linger detach nice"},
	{"Reports", "json metrics log-format verbose"},
}

// helpWidth is the column at which the descriptions of flags are wrapped.
const helpWidth = 110

func init() { cobra.AddTemplateFunc("flagSections", flagSections) }

// shortenHelp replaces the list of flags in the help of root and of every command under it.
func shortenHelp(root *cobra.Command) {
	root.SetUsageTemplate(strings.Replace(root.UsageTemplate(), "Flags:\n{{.LocalFlags.FlagUsages", "{{flagSections .", 1))
	for _, cmd := range root.Commands() {
		flags := cmd.Flags()
		flags.BoolFunc("help-all", "show every flag, by group", func(string) error { return flags.Set("help", "true") })
		all := flags.Lookup("help-all")
		all.Annotations = map[string][]string{cobra.FlagSetByCobraAnnotation: {"true"}} // like --help, it is no setting
		all.Hidden = commonFlags[cmd.Name()] == ""
	}
}

func flagSections(cmd *cobra.Command) string {
	all, common := cmd.LocalFlags(), commonFlags[cmd.Name()]
	if common == "" {
		return "Flags:\n" + all.FlagUsagesWrapped(helpWidth)
	} else if !all.Changed("help-all") {
		return section("Common flags", all, strings.Fields(common)) + fmt.Sprintf("Run '%s --help-all' to see every flag.", cmd.CommandPath())
	}
	var text string
	var grouped, others []string
	for _, group := range FlagGroups {
		names := strings.Fields(group.Flags)
		text, grouped = text+section(group.Title, all, names), append(grouped, names...)
	}
	all.VisitAll(func(f *pflag.Flag) {
		if !slices.Contains(grouped, f.Name) {
			others = append(others, f.Name)
		}
	})
	return text + section("Other flags", all, others)
}

// section describes those of the named flags that a command has, and is empty if it has none.
func section(title string, all *pflag.FlagSet, names []string) string {
	var found pflag.FlagSet // a zero FlagSet keeps its flags in order
	for _, name := range names {
		if f := all.Lookup(name); f != nil {
			found.AddFlag(f)
		}
	}
	if !found.HasAvailableFlags() {
		return ""
	}
	return title + ":\n" + found.FlagUsagesWrapped(helpWidth) + "\n"
}
