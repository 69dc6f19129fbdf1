package cli

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagChoices are the values that a shell offers for a flag of that name, in any command.
var flagChoices = map[string][]string{
	"faults":     {"crash", "byzantine"},
	"rule":       {"crash", "seal", "checksum", "quorum", "direct"},
	"log-format": {"text", "json"},
}

// offerChoices adds to the completion that cobra gives by itself.
func offerChoices(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if choices, ok := flagChoices[f.Name]; ok {
			cmd.RegisterFlagCompletionFunc(f.Name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
		}
	})
	if strings.HasPrefix(cmd.Use, cmd.Name()+" URL") {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	for _, sub := range cmd.Commands() {
		offerChoices(sub)
	}
}
