// Mete-lab tries whole fleets under faults and attacks: as real processes, or in
// virtual time. It is apart from mete so that no node carries the attacks.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"mete/internal/cli"
)

// commands is filled by the file that defines each command.
var commands []func() *cobra.Command

func main() {
	root := cli.Root()
	root.Use, root.Short = "mete-lab", "Try whole fleets of mete under faults and attacks"
	root.Example = "  mete-lab run scenarios/smoke.json\n  mete-lab sim --count 10000"
	for _, cmd := range root.Commands() {
		cmd.Hidden = true // mete's own commands stay, for the lab's honest peers to run
		if cmd.Name() == "agent" {
			addTimeline(cmd)
		}
	}
	for _, command := range commands {
		cmd := command()
		if namesake, _, err := root.Find([]string{cmd.Name()}); err == nil && namesake != root { // as 'mete run' is
			root.RemoveCommand(namesake)
		}
		root.AddCommand(cmd)
	}
	os.Exit(cli.Run(root, os.Args[1:]))
}
