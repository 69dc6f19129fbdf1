package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// readConfig reads and checks the config file. It returns the settings for the command at path, and the tables of datasets.
func readConfig(root *cobra.Command, name string, path []string) (general layer, tables map[string]layer, err error) {
	origin := "--config " + name
	var section map[string]any
	text, err := os.ReadFile(name)
	if err == nil {
		err = toml.Unmarshal(text, &section)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", origin, err)
	} else if err := checkSpelling(root, string(text), section); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", origin, err)
	}
	if tables, err = datasetTables(section); err == nil {
		err = checkSection(root, section)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w; see 'mete help settings'", origin, err)
	}
	for depth := range len(path) + 1 {
		if depth > 0 {
			section, _ = section[path[depth-1]].(map[string]any)
		}
		l := sectionLayer(section, origin)
		maps.DeleteFunc(l, func(flag string, _ setting) bool { return !reaches(path, depth, flag) })
		general = merge(l, general)
	}
	return general, tables, nil
}

// sectionLayer returns the settings that stand directly under one heading. A list stands for repeating the flag.
func sectionLayer(section map[string]any, origin string) layer {
	l := layer{}
	for key, value := range section {
		s := setting{Origin: origin}
		switch value := value.(type) {
		case map[string]any:
			continue
		case []any:
			for _, item := range value {
				s.Values = append(s.Values, fmt.Sprint(item))
			}
		default:
			s.Values = []string{fmt.Sprint(value)}
		}
		l[key] = s
	}
	return l
}

// listSettings are the flags that may be a list in the config file.
var listSettings = []string{"include", "exclude", "join", "local", "reuse", "allow"}

// checkSection checks the whole file, also the parts for other commands: a
// misspelt "faults" that went unnoticed would leave a fleet trusting its liars.
func checkSection(cmd *cobra.Command, section map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(section)) {
		value := section[key]
		if list, isList := value.([]any); isList && slices.Contains(listSettings, key) {
			if slices.ContainsFunc(list, func(item any) bool { _, isText := item.(string); return !isText }) {
				return fmt.Errorf("%q must be a list of strings", key)
			}
			value = ""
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

// checkSpelling refuses a number that stands for text, such as a name or a path, unless it is a whole one in its plainest form.
// TOML keeps only a number's value, so 1.10 would become 1.1, and 1_10 would become 110.
func checkSpelling(root *cobra.Command, text string, section map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(section)) {
		respelt := false
		switch value := section[key].(type) {
		case map[string]any:
			if err := checkSpelling(root, text, value); err != nil {
				return err
			}
		case float64:
			respelt = true
		case int64:
			respelt = regexp.MustCompile(`(^|[^\w-])` + regexp.QuoteMeta(key) + `["']?\s*=\s*(\+|-0|0[xob]|-?\d+_)`).MatchString(text)
		}
		if respelt && anyFlag(root, key, takesText) {
			return fmt.Errorf("%q takes text, so put its value in quotes", key)
		}
	}
	return nil
}

func takesText(f *pflag.Flag) bool {
	return strings.HasPrefix(f.Value.Type(), "string") || f.Value.Type() == new(datasetFlag).Type()
}

func hasFlag(cmd *cobra.Command, name string) bool {
	return anyFlag(cmd, name, func(*pflag.Flag) bool { return true })
}

// anyFlag reports whether a command, or any under it, has a flag of this name that passes the test.
func anyFlag(cmd *cobra.Command, name string, test func(*pflag.Flag) bool) bool {
	f := cmd.Flags().Lookup(name)
	return f != nil && test(f) || slices.ContainsFunc(cmd.Commands(), func(sub *cobra.Command) bool { return anyFlag(sub, name, test) })
}
