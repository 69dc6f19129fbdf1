package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"mete/internal/fleet"
)

func fleetSecretCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "secret",
		Short: "Print a new secret, which lets in every node that has it",
		Long: `A node that is given the secret as --secret needs no key and no line on the roster.
'mete fleet trust --secret' makes a roster admit such nodes as followers.

Whoever has the secret can read the data. Under --faults crash they can also
forge it, unless it has a hash or a seal.`,
		Example: "  (umask 077; mete fleet secret > secret)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), fleet.NewSecret())
			return err
		},
	}
}

func fleetTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust {CA.pem | --secret FILE}",
		Short: "Admit followers and viewers by their certificates, or by a secret",
		Long: `A follower takes the data from other nodes and passes it on. A viewer may only run
'mete status'. Either is admitted if a DNS or URI name in its certificate matches a
pattern, in which * is any text. With no pattern, every name may follow.

The roster gets only the public half of a secret. Running nodes heed the new
roster within seconds, and their job goes on.`,
		Example: `  mete fleet trust --secret secret --dir fleet
  mete fleet trust ca.pem --followers 'spiffe://example.org/ns/batch/*' --viewers '*.ops.example.org' --dir fleet`,
		Args: cobra.MaximumNArgs(1),
	}
	dir, f := fleetDirFlag(cmd), cmd.Flags()
	secret := f.String("secret", "", "the `file` from 'mete fleet secret', in place of CA.pem")
	followers := f.StringArray("followers", nil, "a `pattern` of the names that may follow; it may be repeated")
	viewers := f.StringArray("viewers", nil, "a `pattern` of the names that may only view; it may be repeated")
	remove := f.Bool("remove", false, "stop trusting this authority or secret")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		patterns := slices.Concat(*followers, *viewers)
		switch {
		case (len(args) == 0) == (*secret == ""):
			return usagef("give either an authority's certificate or --secret")
		case *remove && len(patterns) > 0:
			return usagef("--remove takes no patterns")
		case *secret != "" && slices.ContainsFunc(patterns, func(p string) bool { return p != "*" }):
			return usagef("a secret's holders choose their own names, so its only pattern is '*'")
		}
		authorities, err := loadAuthorities(args, *secret)
		if err != nil {
			return err
		}
		var r *fleet.Roster
		if *remove {
			r, err = fleet.Distrust(*dir, authorities)
		} else {
			r, err = fleet.Trust(*dir, authorities, *followers, *viewers)
		}
		if err == nil {
			listTrust(cmd.OutOrStderr(), r)
			reportRoster(cmd, *dir, r)
		}
		return err
	}
	return cmd
}

func loadAuthorities(args []string, secretFile string) ([]fleet.Authority, error) {
	if secretFile == "" {
		return fleet.LoadAuthorities(args[0])
	}
	secret, err := fleet.LoadSecret(secretFile)
	if err != nil {
		return nil, err
	}
	return []fleet.Authority{secret.Authority()}, nil
}

func fleetDenyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deny NAME",
		Short: "Shut out the certificates that have a DNS or URI name",
		Long: `Running nodes close their connections with that name within seconds of getting the
new roster. A holder of a secret chooses its own name, so this cannot shut one out.`,
		Example: "  mete fleet deny worker7.example.org --dir fleet",
		Args:    cobra.ExactArgs(1),
	}
	dir, remove := fleetDirFlag(cmd), cmd.Flags().Bool("remove", false, "admit the name again")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		change := fleet.Deny
		if *remove {
			change = fleet.Undeny
		}
		r, err := change(*dir, args[0])
		if err == nil {
			reportRoster(cmd, *dir, r)
		}
		return err
	}
	return cmd
}

// listTrust says whom a roster admits beside its members.
func listTrust(w io.Writer, r *fleet.Roster) {
	for _, a := range r.Trust {
		fmt.Fprintf(w, "Trusts %v for followers %q and viewers %q.\n", a, a.Followers, a.Viewers)
	}
	for _, name := range r.Deny {
		fmt.Fprintf(w, "Denies %q.\n", name)
	}
}
