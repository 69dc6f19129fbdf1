package cli

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/hbollon/go-edlib"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/agent"
	"mete/internal/source"
)

// otherVariables are the settings that are no flag.
var otherVariables = []string{source.CredentialsEnv, source.AnonymousEnv}

// variableName spells a flag of the command at path as the environment does.
func variableName(path []string, flag string) string {
	words := slices.Concat([]string{"mete"}, path, []string{flag})
	return strings.ToUpper(strings.ReplaceAll(strings.Join(words, "_"), "-", "_"))
}

var (
	ours = regexp.MustCompile(`(?i)^mete[-_]`)
	// Kubernetes gives every pod these for each service whose name starts with "mete".
	serviceLink = regexp.MustCompile(`_SERVICE_(HOST|PORT\w*)=|_PORT_\d+_(TCP|UDP|SCTP)\w*=|_PORT=(tcp|udp|sctp)://`)
)

// variables picks the entries that may be meant for mete out of os.Environ's list.
func variables(environ []string) map[string]string {
	found := map[string]string{}
	for _, entry := range environ {
		name, value, _ := strings.Cut(entry, "=")
		link := serviceLink.FindStringIndex(entry)
		if ours.MatchString(name) && !slices.Contains(agent.Variables, name) && value != "" && (link == nil || link[0] > len(name)) {
			found[name] = value
		}
	}
	return found
}

// checkVariables refuses a variable that was probably meant as a setting, but is
// none: METE_FAULT=byzantine would leave a fleet trusting its liars. It returns
// the names that resemble no setting, which may be some script's own.
func checkVariables(root *cobra.Command, set map[string]string) (unknown []string, err error) {
	known := map[string]string{} // each variable's flag
	commands := map[string]*cobra.Command{}
	for _, name := range otherVariables {
		known[name] = name[strings.LastIndex(name, "_")+1:]
	}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		path := strings.Fields(cmd.CommandPath())[1:]
		commands[variableName(path, "")] = cmd
		add := func(f *pflag.Flag) {
			for n := 0; n <= len(path) && !builtIn(f); n++ {
				known[variableName(path[:n], f.Name)] = f.Name
			}
		}
		cmd.LocalFlags().VisitAll(add)
		cmd.InheritedFlags().VisitAll(add)
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(root)

	for _, name := range slices.Sorted(maps.Keys(set)) {
		if known[name] != "" {
			continue
		}
		if meant := nearest(name, known); meant != "" {
			return nil, fmt.Errorf("$%s is not a setting; did you mean %s? Correct it or unset it", name, meant)
		}
		for prefix, cmd := range commands {
			if rest, ok := strings.CutPrefix(name, prefix); ok && known["METE_"+rest] != "" {
				return nil, fmt.Errorf("$%s is not a setting, as '%s' has no --%s; correct it or unset it", name, cmd.CommandPath(), known["METE_"+rest])
			}
		}
		unknown = append(unknown, name)
	}
	return unknown, nil
}

// nearest returns the known variable that name is a slip of the keys away from, if any.
// Short flags are allowed one slip only, as two turn BETA into DATA.
func nearest(name string, known map[string]string) (meant string) {
	plain := strings.NewReplacer("_", "", "-", "").Replace
	fewest := 3
	for _, candidate := range slices.Sorted(maps.Keys(known)) {
		slips := edlib.OSADamerauLevenshteinDistance(plain(strings.ToUpper(name)), plain(candidate))
		if slips < fewest && (slips <= 1 || len(known[candidate]) > 5) {
			meant, fewest = candidate, slips
		}
	}
	return meant
}
