package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func init() { commands = append(commands, settingsTopic) }

func settingsTopic() *cobra.Command {
	return &cobra.Command{
		Use:   "settings",
		Short: "How flags, the environment and a config file combine",
		Long: `Any flag of any command can also be set in the environment, or in a TOML file
named by --config or METE_CONFIG. For --max-reads of 'mete get', the first of
these that is present wins:

  --max-reads 9000            on the command line
  METE_GET_MAX_READS=9000     in the environment, for this command
  METE_MAX_READS=9000         in the environment, for all that have the flag
  max-reads = 9000            in the file, under [get]
  max-reads = 9000            in the file, above any heading

A subcommand's names are METE_FLEET_INIT_DIR and [fleet.init]. An empty variable
counts as unset. Relative paths are taken from the working directory, wherever
they were given.

A table [dataset.NAME] holds the url, the out and any other flags of one dataset.
'mete agent' with no URL syncs them all, and 'mete status' and 'mete sync' cover
them all; --dataset NAME picks one. Only the command line overrides such a table.
Given a URL, get, agent, plan and stage take the table that --dataset names, or else
the one with that url. An empty list, as in exclude = [], overrides a list outside the table.

A few flags share a name with another command's flag, but not its meaning. They are
set only with their command's name, as in METE_VAULT_SEED or under [vault]:

` + listHomonyms() + `
These are errors: a key in the file that is no flag, a variable that is nearly a
real one, such as METE_FAULT, and an empty value for a flag. Any other METE_
variable is ignored with a warning, or in silence if Kubernetes set it.`,
	}
}

// homonyms lists, by command, the flags that mean something else than another command's flag of the same name.
// A setting that names no command is not meant for them. An entry covers the command's subcommands too.
var homonyms = map[string][]string{
	"demo":   {"seed", "web"},
	"fleet":  {"followers", "secret"},
	"run":    {"release"},
	"seal":   {"out", "reuse"},
	"status": {"timeout"},
	"vault":  {"listen", "seal", "seed"},
}

func listHomonyms() (text string) {
	for _, command := range slices.Sorted(maps.Keys(homonyms)) {
		text += fmt.Sprintf("  mete %s --%s\n", command, strings.Join(homonyms[command], ", --"))
	}
	return text
}

// reaches reports whether a setting that names the first n words of a command's path applies to its flag.
func reaches(path []string, n int, flag string) bool {
	return n > 0 || len(path) == 0 || !slices.Contains(homonyms[path[0]], flag)
}

// A setting is what one origin gives for one flag.
type setting struct {
	Values []string // one for each time that the flag is repeated; an empty list has none, and still counts as given
	Origin string   // as errors name it; empty for the command line
}

// A layer holds settings by the names of their flags.
type layer map[string]setting

// settings is all that a command has been told. It is read once, since a file may be a pipe, or may change.
type settings struct {
	typed   layer
	tables  map[string]layer // of the config file's datasets, by name
	general layer            // from the environment and the rest of the file
}

// forDataset merges the settings that hold for a dataset. One that has no table gets the rest.
func (s settings) forDataset(name string) layer { return merge(s.typed, s.tables[name], s.general) }

// alternatives are flags that give the same thing in different ways. Either overrides both in a weaker layer.
var alternatives = map[string]string{"seed": "seed-file", "seed-file": "seed"}

// merge combines layers, the strongest first.
func merge(layers ...layer) layer {
	merged := layer{}
	for _, l := range slices.Backward(layers) {
		for name := range l {
			delete(merged, alternatives[name])
		}
		maps.Copy(merged, l)
	}
	return merged
}

// apply is the one way by which a setting reaches a flag. It skips the settings for which flags has no flag, and
// only checks those that the command line has set there. It goes on after an error, so that --log-format holds for that.
func (l layer) apply(flags *pflag.FlagSet) (first error) {
	for _, name := range slices.Sorted(maps.Keys(l)) {
		f := flags.Lookup(name)
		if f == nil || builtIn(f) {
			continue
		}
		err := l[name].set(flags, f)
		if origin := l[name].Origin; err != nil && origin != "" {
			err = fmt.Errorf("%s: %w", origin, err)
		}
		first = cmp.Or(first, err)
	}
	return first
}

func (s setting) set(flags *pflag.FlagSet, f *pflag.Flag) error {
	// This is what --sha256 "$SUM" comes to when SUM is unset. Only a flag that is on by default can be switched off so.
	if slices.Contains(s.Values, "") && (f.DefValue == "" || f.DefValue == "[]") {
		return fmt.Errorf("--%s is empty; give it a value, or leave it out", f.Name)
	}
	for _, value := range s.Values {
		if check := forms[f.Name]; check != nil && value != "" && f.Value.Type() == "string" {
			if err := check(value); err != nil {
				return fmt.Errorf("--%s: %w", f.Name, err)
			}
		}
	}
	if f.Changed {
		return nil
	}
	for _, value := range s.Values {
		if err := flags.Set(f.Name, value); err != nil {
			return err
		}
	}
	return nil
}

// given returns the flags that have been set, in a form that sets other flags to the same values.
func given(flags *pflag.FlagSet) layer {
	l := layer{}
	flags.VisitAll(func(f *pflag.Flag) {
		if list, repeated := f.Value.(pflag.SliceValue); f.Changed && repeated {
			l[f.Name] = setting{Values: list.GetSlice()}
		} else if f.Changed {
			l[f.Name] = setting{Values: []string{f.Value.String()}}
		}
	})
	return l
}

// builtIn reports whether a flag is cobra's own, as --help is.
func builtIn(f *pflag.Flag) bool { return f.Annotations[cobra.FlagSetByCobraAnnotation] != nil }

type settingsKey struct{}

// settingsOf returns what applySettings has read.
func settingsOf(cmd *cobra.Command) settings { return cmd.Context().Value(settingsKey{}).(settings) }

// applySettings fills in the flags that the command line left out. They then count as given.
func applySettings(cmd *cobra.Command, args []string) error {
	if cmd.Name() == "help" {
		return nil // it must work while the settings are wrong
	} else if cmd.Flag("detach") != nil && foreground() != nil {
		return receiveSettings(cmd.Flags())
	}
	environment := variables(os.Environ())
	s, err := readSettings(cmd, environment)
	var dataset string
	if err == nil {
		dataset, err = s.tableFor(cmd, args)
	}
	if err := cmp.Or(err, s.forDataset(dataset).apply(cmd.Flags())); err != nil {
		return err
	}
	cmd.SetContext(context.WithValue(cmd.Context(), settingsKey{}, s))
	s.warnOfOtherTables(cmd, dataset)
	unknown, err := checkVariables(cmd.Root(), environment)
	if len(unknown) > 0 {
		logger(cmd).Warn("ignoring variables that are not settings", "names", strings.Join(unknown, " "))
	}
	return err
}

// readSettings returns the settings of the command line and the environment even if the file cannot be used.
func readSettings(cmd *cobra.Command, environment map[string]string) (settings, error) {
	path := strings.Fields(cmd.CommandPath())[1:]
	s := settings{typed: given(cmd.Flags()), general: environmentLayer(cmd.Flags(), environment, path)}
	name := s.forDataset("").text("config")
	if name == "" {
		return s, nil
	}
	file, tables, err := readConfig(cmd.Root(), name, path)
	s.general, s.tables = merge(s.general, file), tables
	return s, err
}

// text returns the value of a flag that is no list, or "".
func (l layer) text(flag string) string { return strings.Join(l[flag].Values, "") }

// environmentLayer picks the variables for the flags of the command at path.
func environmentLayer(flags *pflag.FlagSet, environment map[string]string, path []string) (merged layer) {
	for n := range len(path) + 1 {
		l := layer{}
		flags.VisitAll(func(f *pflag.Flag) {
			if variable := variableName(path[:n], f.Name); environment[variable] != "" && reaches(path, n, f.Name) {
				l[f.Name] = setting{[]string{environment[variable]}, "$" + variable}
			}
		})
		merged = merge(l, merged)
	}
	return merged
}
