package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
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

A few flags have the name of another command's, but not its meaning. They are set
only with their command's name, as in METE_VAULT_SEED or under [vault]:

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
	"seal":   {"out"},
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

// applySettings fills in the flags that the command line left out. They then
// count as given, and only typed tells where a value came from.
func applySettings(cmd *cobra.Command) error {
	if cmd.Name() == "help" {
		return nil // it must work while the settings are wrong
	}
	cmd.Flags().Visit(func(f *pflag.Flag) { cmd.Flags().SetAnnotation(f.Name, typedNote, []string{}) })
	path, environment := strings.Fields(cmd.CommandPath())[1:], variables(os.Environ())
	if err := applyEnvironment(cmd.Flags(), environment, path); err != nil {
		return err
	}
	if err := applyFile(cmd, path); err != nil {
		return err
	}
	unknown, err := checkVariables(cmd.Root(), environment)
	if err != nil {
		return err
	}
	if len(unknown) > 0 {
		logger(cmd).Warn("ignoring variables that are no settings", "names", strings.Join(unknown, " "))
	}
	return checkEmpty(cmd.Flags())
}

// checkEmpty refuses what --sha256 "$SUM" comes to when SUM is unset. Only a flag
// that is on by default can be switched off with an empty value.
func checkEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) {
		if f.Value.String() == "" && f.DefValue == "" {
			err = fmt.Errorf("--%s is empty; give it a value, or leave it out", f.Name)
		}
	})
	return err
}

// readConfig reads and checks the config file, if there is one. It returns the tables of datasets apart from the rest.
func readConfig(cmd *cobra.Command) (file map[string]any, datasets map[string]map[string]any, err error) {
	name, _ := cmd.Flags().GetString("config")
	if name == "" {
		return nil, nil, nil
	}
	if _, err := toml.DecodeFile(name, &file); err != nil {
		return nil, nil, fmt.Errorf("--config %s: %w", name, err)
	}
	if datasets, err = datasetTables(file); err == nil {
		err = checkSection(cmd.Root(), file)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("--config %s: %w; see 'mete help settings'", name, err)
	}
	return file, datasets, nil
}

func applyFile(cmd *cobra.Command, path []string) error {
	file, _, err := readConfig(cmd)
	if err != nil {
		return err
	}
	if err := applySection(cmd.Flags(), file, path, 0); err != nil {
		return fmt.Errorf("--config %s: %w", cmd.Flag("config").Value, err)
	}
	return nil
}

// typedNote is the annotation of a flag that was given on the command line.
const typedNote = "typed"

func typed(f *pflag.Flag) bool { return f.Annotations[typedNote] != nil }

func settable(f *pflag.Flag) bool { return f != nil && !f.Changed && !builtIn(f) }

// builtIn reports whether a flag is cobra's own, as --help is.
func builtIn(f *pflag.Flag) bool { return f.Annotations[cobra.FlagSetByCobraAnnotation] != nil }

func applyEnvironment(flags *pflag.FlagSet, environment map[string]string, path []string) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		for n := len(path); n >= 0 && settable(f) && err == nil; n-- {
			variable := variableName(path[:n], f.Name)
			if value := environment[variable]; value != "" && reaches(path, n, f.Name) {
				if err = flags.Set(f.Name, value); err != nil {
					err = fmt.Errorf("$%s: %w", variable, err)
				}
			}
		}
	})
	return err
}

// applySection follows path into the file, and applies the innermost section first. section is that of path[:depth].
func applySection(flags *pflag.FlagSet, section map[string]any, path []string, depth int) error {
	if depth < len(path) {
		inner, _ := section[path[depth]].(map[string]any)
		if err := applySection(flags, inner, path, depth+1); err != nil {
			return err
		}
	}
	for key, value := range section {
		if _, heading := value.(map[string]any); !heading && settable(flags.Lookup(key)) && reaches(path, depth, key) {
			if err := setFromFile(flags, key, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// setFromFile gives a flag its value from the config file. A list stands for repeating the flag.
func setFromFile(flags *pflag.FlagSet, key string, value any) error {
	list, isList := value.([]any)
	if !isList {
		return flags.Set(key, fmt.Sprint(value))
	}
	for _, item := range list {
		if text, ok := item.(string); !ok {
			return fmt.Errorf("%q must be a list of strings", key)
		} else if err := flags.Set(key, text); err != nil {
			return err
		}
	}
	return nil
}

// listSettings are the flags that may be a list in the config file.
var listSettings = []string{"include", "exclude", "join"}

// checkSection checks the whole file, also the parts for other commands: a
// misspelt "faults" that went unnoticed would leave a fleet trusting its liars.
func checkSection(cmd *cobra.Command, section map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(section)) {
		value := section[key]
		if _, isList := value.([]any); isList && slices.Contains(listSettings, key) {
			value = "" // setFromFile checks the items
		}
		switch value := value.(type) {
		case map[string]any:
			i := slices.IndexFunc(cmd.Commands(), func(sub *cobra.Command) bool { return sub.Name() == key })
			if i < 0 {
				return fmt.Errorf("there is a heading for '%s %s', which is not a command", cmd.CommandPath(), key)
			}
			if err := checkSection(cmd.Commands()[i], value); err != nil {
				return err
			}
		case string, bool, int64, float64:
			if key == "config" {
				return errors.New("one file cannot name another")
			}
			if !hasFlag(cmd, key) {
				return fmt.Errorf("%q is not a flag of '%s', or of any command under it", key, cmd.CommandPath())
			}
		default:
			return fmt.Errorf("%q must be a string, a number, true or false", key)
		}
	}
	return nil
}

func hasFlag(cmd *cobra.Command, name string) bool {
	return cmd.Flags().Lookup(name) != nil ||
		slices.ContainsFunc(cmd.Commands(), func(sub *cobra.Command) bool { return hasFlag(sub, name) })
}
