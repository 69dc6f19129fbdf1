package cli

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/source"
)

// datasetHeading starts the config file's tables of datasets, as in [dataset.NAME].
const datasetHeading = "dataset"

// A dataset's name goes into a TLS hello, as one label of a host's name.
var datasetNames = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$`)

// processFlags belong to the whole process, so no dataset can have its own.
var processFlags = []string{"key", "cert", "listen", "advertise", "join", "peer-proxy", "upload-limit", "download-limit",
	"metrics", "nice", "json", "log-format", "verbose", "dataset"}

// A datasetFlag is the value of --dataset.
type datasetFlag string

func (d *datasetFlag) String() string { return string(*d) }

func (d *datasetFlag) Type() string { return "name" }

func (d *datasetFlag) Set(name string) error {
	if !datasetNames.MatchString(name) {
		return fmt.Errorf("%q is no name for a dataset; use up to 63 letters, digits, '-' and '_'", name)
	}
	*d = datasetFlag(name)
	return nil
}

// datasetTables takes the tables of datasets out of a config file, and checks them.
func datasetTables(file map[string]any) (map[string]layer, error) {
	all, ok := file[datasetHeading].(map[string]any)
	if !ok {
		return nil, nil
	}
	delete(file, datasetHeading)
	tables, agent := map[string]layer{}, agentCommand()
	agent.Flags().String("url", "", "")
	for _, name := range slices.Sorted(maps.Keys(all)) {
		table, ok := all[name].(map[string]any)
		if !ok {
			return nil, fmt.Errorf("%q stands under [dataset]; each dataset needs a heading of its own, as in [dataset.NAME]", name)
		}
		if err := checkDataset(agent, name, table); err != nil {
			return nil, fmt.Errorf("[dataset.%s]: %w", name, err)
		}
		table["dataset"] = name
		tables[name] = sectionLayer(table, "[dataset."+name+"]")
	}
	return tables, nil
}

func checkDataset(agent *cobra.Command, name string, table map[string]any) error {
	if err := new(datasetFlag).Set(name); err != nil {
		return err
	}
	if err := checkSection(agent, table); err != nil {
		return err
	}
	for _, key := range processFlags {
		if table[key] != nil {
			return fmt.Errorf("all datasets share %q, so it belongs under [agent]", key)
		}
	}
	for _, key := range []string{"url", "out"} {
		if text, _ := table[key].(string); text == "" {
			return fmt.Errorf("%q is needed, as a string", key)
		}
	}
	return nil
}

// A configured dataset has a command's flags, as they stand for one table of the config file.
type configured[F any] struct {
	name, url string
	flags     *F
}

// chosenTables returns the names of the config file's datasets in order, or only the one that --dataset names.
func (s settings) chosenTables() ([]string, error) {
	names := slices.Sorted(maps.Keys(s.tables))
	only := s.forDataset("").text("dataset")
	if only == "" || len(names) == 0 {
		return names, nil
	} else if s.tables[only] == nil {
		return nil, usagef("the config file has no [dataset.%s], but only %q", only, names)
	}
	return []string{only}, nil
}

// tableFor names the table whose settings hold for a command that copies or prices the URL in args. It is "" if there is none.
func (s settings) tableFor(cmd *cobra.Command, args []string) (string, error) {
	if len(s.tables) == 0 || len(args) == 0 || args[0] == "" || cmd.Flag("faults") == nil {
		return "", nil
	}
	names, err := s.chosenTables()
	switch {
	case err != nil:
		return "", err
	case s.forDataset("").text("dataset") != "":
		return names[0], nil
	}
	same := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !source.SamePlace(s.tables[name].text("url"), args[0]) })
	switch {
	case cmd.Name() == "agent" && len(same) == 0:
		return "", fmt.Errorf("an agent that is given a URL would not sync the config file's datasets %q; leave the URL out, or choose one with --dataset", names)
	case len(same) > 1:
		return "", fmt.Errorf("the config file's datasets %q all have this URL; choose one with --dataset, or give the flags without --config", same)
	case len(same) == 1:
		return same[0], nil
	}
	return "", nil
}

// warnOfOtherTables names the datasets that an agent leaves unsynced because its URL has chosen another.
func (s settings) warnOfOtherTables(cmd *cobra.Command, chosen string) {
	names, _ := s.chosenTables()
	if rest := slices.DeleteFunc(names, func(name string) bool { return name == chosen }); cmd.Name() == "agent" && chosen != "" && len(rest) > 0 {
		logger(cmd).Warn("syncing only the dataset with this URL; leave the URL out to sync the rest", "rest", strings.Join(rest, " "))
	}
}

// configuredDatasets returns the flags for each of chosenTables.
func configuredDatasets[F any](cmd *cobra.Command, register func(*F, *pflag.FlagSet)) (datasets []configured[F], err error) {
	s := settingsOf(cmd)
	names, err := s.chosenTables()
	for _, name := range names {
		d, set := configured[F]{name, s.tables[name].text("url"), new(F)}, pflag.NewFlagSet(name, pflag.ContinueOnError)
		register(d.flags, set)
		if err := s.forDataset(name).apply(set); err != nil {
			return nil, usageError{err}
		}
		datasets = append(datasets, d)
	}
	return datasets, err
}

// eachDataset runs a command for each dataset of the config file, or once with its own flags if that has none.
// One that fails does not keep the rest from running.
func eachDataset[F any](cmd *cobra.Command, own *F, register func(*F, *pflag.FlagSet), run func(configured[F], int) error) error {
	datasets, err := configuredDatasets(cmd, register)
	if err != nil {
		return err
	} else if len(datasets) == 0 {
		datasets = []configured[F]{{name: cmd.Flag("dataset").Value.String(), flags: own}}
	}
	for _, d := range datasets {
		failure := d.blame(run(d, len(datasets)))
		if isUsage(failure) {
			return failure
		}
		err = errors.Join(err, failure)
	}
	return err
}
