package cli

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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
func datasetTables(file map[string]any) (map[string]map[string]any, error) {
	all, ok := file[datasetHeading].(map[string]any)
	if !ok {
		return nil, nil
	}
	delete(file, datasetHeading)
	tables, agent := map[string]map[string]any{}, agentCommand()
	agent.Flags().String("url", "", "")
	for _, name := range slices.Sorted(maps.Keys(all)) {
		table, ok := all[name].(map[string]any)
		if !ok {
			return nil, fmt.Errorf("%q stands under [dataset]; each dataset needs a heading of its own, as in [dataset.NAME]", name)
		}
		if err := checkDataset(agent, name, table); err != nil {
			return nil, fmt.Errorf("[dataset.%s]: %w", name, err)
		}
		tables[name] = table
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

// configuredDatasets returns the datasets of the config file in order of name, or the one that --dataset names.
// The command line overrides a dataset's table, which overrides all other settings.
func configuredDatasets[F any](cmd *cobra.Command, register func(*F, *pflag.FlagSet)) (datasets []configured[F], err error) {
	_, tables, err := readConfig(cmd)
	if err != nil {
		return nil, usageError{err}
	}
	names := slices.Sorted(maps.Keys(tables))
	if only := cmd.Flag("dataset").Value.String(); only != "" && len(names) > 0 {
		if tables[only] == nil {
			return nil, usagef("the config file has no [dataset.%s], but only %q", only, names)
		}
		names = []string{only}
	}
	for _, name := range names {
		d, set := configured[F]{name, tables[name]["url"].(string), new(F)}, pflag.NewFlagSet(name, pflag.ContinueOnError)
		register(d.flags, set)
		tables[name]["dataset"] = name
		for _, err := range []error{inherit(set, cmd.Flags(), typed), applySection(set, tables[name], nil, 0), inherit(set, cmd.Flags(), nil)} {
			if err != nil {
				return nil, usagef("[dataset.%s]: %w", name, err)
			}
		}
		datasets = append(datasets, d)
	}
	return datasets, nil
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

// inherit fills in the flags that are not set yet from another set. which, if not nil, chooses among those.
func inherit(to, from *pflag.FlagSet, which func(*pflag.Flag) bool) (err error) {
	from.Visit(func(f *pflag.Flag) {
		if !settable(to.Lookup(f.Name)) || which != nil && !which(f) {
			return
		}
		for _, value := range valuesOf(f) {
			if err == nil {
				err = to.Set(f.Name, value)
			}
		}
	})
	return err
}

// valuesOf returns what would set another flag to this one's value.
func valuesOf(f *pflag.Flag) []string {
	if list, repeated := f.Value.(pflag.SliceValue); repeated {
		return list.GetSlice()
	}
	return []string{f.Value.String()}
}
