package cli

import (
	"fmt"

	"github.com/spf13/pflag"

	"mete/internal/selection"
	"mete/internal/textfile"
)

// selectionFlags choose part of a tree.
type selectionFlags struct {
	include, exclude []string
	filesFrom        string
}

func (s *selectionFlags) register(f *pflag.FlagSet) {
	f.StringArrayVar(&s.include, "include", nil, "copy only the files that match this `glob`, in rclone's syntax, such as '*.vcf' or '/fasta/**'; may be repeated")
	f.StringArrayVar(&s.exclude, "exclude", nil, "leave out the files and folders that match this `glob`, whatever else selects them; may be repeated")
	f.StringVar(&s.filesFrom, "files-from", "", "copy only the paths in this `file`, one on each line, and any that --include adds")
}

// load returns nil if no flag was given.
func (s *selectionFlags) load() (*selection.Selection, error) {
	var names []string
	if s.filesFrom != "" {
		text, err := textfile.Read(s.filesFrom)
		if err != nil {
			return nil, fmt.Errorf("--files-from: %w", err)
		}
		if names, err = selection.ParseNames(string(text)); err != nil {
			return nil, fmt.Errorf("--files-from %s: %w", s.filesFrom, err)
		}
	}
	chosen, err := selection.New(s.include, s.exclude, names)
	if err != nil {
		return nil, usageError{err}
	}
	return chosen, nil
}
