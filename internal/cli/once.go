package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// onceFlags each name a list or a check. Whoever repeats one means both values, so the second may not replace the first, as it does for other flags.
var onceFlags = []string{"checksums", "files-from", "forget", "hosts", "marker", "seal", "sha256"}

// A onceValue refuses a second value that differs from its first.
type onceValue struct {
	pflag.Value
	set bool
}

func (v *onceValue) Set(value string) error {
	if v.set && value != v.String() {
		return errors.New("it takes one value, and has been given another already; a list must be given whole")
	}
	v.set = true
	return v.Value.Set(value)
}

// refuseRepeats applies that to the onceFlags of a command and of all under it.
func refuseRepeats(cmd *cobra.Command) {
	for _, name := range onceFlags {
		if f := cmd.Flags().Lookup(name); f != nil && f.Value.Type() == "string" {
			f.Value = &onceValue{Value: f.Value}
		}
	}
	for _, sub := range cmd.Commands() {
		refuseRepeats(sub)
	}
}
