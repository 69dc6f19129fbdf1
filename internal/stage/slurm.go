package stage

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// SlurmNodes is the variable in which Slurm lists a job's nodes.
const SlurmNodes = "SLURM_JOB_NODELIST"

// Srun is the launcher inside a Slurm job. Each node has a step of its own, so one that dies or freezes holds up no other.
// The step shares all that the job has on its node, and gets this process's variables whatever the job's --export says.
// One for a node that is down would never start, so it fails after five minutes.
// The variables that are unset would relabel or redirect its streams, or ask for more than one node has.
const Srun = `unset SLURM_LABELIO SLURM_STDINMODE SLURM_STDOUTMODE SLURM_STDERRMODE SRUN_INPUT SRUN_OUTPUT SRUN_ERROR SLURM_GPUS SLURM_HOSTFILE SLURM_DISTRIBUTION; ` +
	`exec srun --job-name=mete-stage --nodes=1 --ntasks=1 --ntasks-per-node=1 --overlap --whole --export=ALL --mpi=none --no-kill=off --immediate=300 --quiet --nodelist "$@"`

// SlurmHosts returns the nodes in one of Slurm's lists, each with the address that Slurm has for it.
func SlurmHosts(ctx context.Context, nodes string) ([]Host, error) {
	hosts, err := ParseHosts(nodes)
	if err != nil {
		return nil, fmt.Errorf("$%s: %w", SlurmNodes, err)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	sinfo := exec.CommandContext(ctx, "/bin/sh", "-c", `exec sinfo --all --Node --noheader --nodes="$0" --format="%N %o"`, nodes) // the shell has a PATH, though the job may not
	sinfo.Env = environmentWithout("SINFO_")                                                                                      // a user's defaults could hide nodes
	listing, _ := sinfo.Output()                                                                                                  // failing that, most nodes' names are their addresses
	addresses := map[string]string{}
	for line := range strings.Lines(string(listing)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			addresses[fields[0]] = fields[1]
		}
	}
	for i, h := range hosts {
		if address, ok := addresses[h.Name]; ok {
			hosts[i].Address = address
		}
	}
	return hosts, nil
}

func environmentWithout(prefix string) []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, prefix) })
}
