package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"mete/internal/job"
)

func init() { commands = append(commands, versionCommand) }

// release is set by deploy/release.sh.
var release string

// version names this build: its release, or else its commit.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this build, and of the protocol that it speaks",
		Example: "  mete version",
		Args:    cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "mete %s (protocol %s, %s, %s/%s)\n", version(), job.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
