package stage

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// SlurmNodes is the variable in which Slurm lists a job's nodes.
const SlurmNodes = "SLURM_JOB_NODELIST"

// srun is the launcher inside a Slurm job. Each node has a step of its own, so one that dies or freezes holds up no other.
// The step shares all that the job has on its node, and gets this process's variables whatever the job's --export says.
// One for a node that is down would never start, so it fails after five minutes.
// It starts in the home folder, as under ssh, since relative paths start there.
const srun = `cd "${HOME:-$(getent passwd "$(id -u)" | cut -d: -f6)}" 2>/dev/null; exec srun $component --job-name=mete-stage --nodes=1 --ntasks=1 --ntasks-per-node=1 --overlap --whole --export=ALL --mpi=none --no-kill=off --immediate=300 --quiet --nodelist "$@"`

var (
	slurmVariable = regexp.MustCompile(`^(SLURM|SRUN)_\w+$`)
	// jobVariable matches those that name the cluster and the job. srun takes most others for options, which may clash with its own.
	jobVariable = regexp.MustCompile(`^SLURM_(JOB|HET_|NODE|NNODES|MEM_PER_|CONF|CLUSTER|WORKING_CLUSTER|JWT|SACK|SPANK|CONTAINER|RLIMIT|UMASK)|_HET_GROUP_`)
)

// SlurmJob returns the nodes of this Slurm job, in all its components, and the launcher for them.
func SlurmJob(ctx context.Context) (hosts []Host, launcher string, err error) {
	launcher = "unset component"
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); slurmVariable.MatchString(name) && !jobVariable.MatchString(name) {
			launcher += " " + name
		}
	}
	components, _ := strconv.Atoi(os.Getenv("SLURM_HET_SIZE"))
	if components < 2 {
		hosts, err = slurmHosts(ctx, SlurmNodes)
		return hosts, launcher + "; " + srun, err
	}
	launcher += `; case $1 in`
	for i := range components {
		nodes, err := slurmHosts(ctx, fmt.Sprint(SlurmNodes, "_HET_GROUP_", i))
		if err != nil {
			return nil, "", err
		}
		var names []string
		for _, h := range nodes {
			if names = append(names, h.Name); !slices.Contains(hosts, h) { // components can share a node
				hosts = append(hosts, h)
			}
		}
		launcher += fmt.Sprintf(" %s) component=--het-group=%d;;", strings.Join(names, "|"), i)
	}
	if len(hosts) > MaxHosts {
		return nil, "", errTooMany
	}
	return hosts, launcher + " esac; " + srun, nil
}

// slurmHosts returns the nodes that a variable lists, each with the address that Slurm has for it.
func slurmHosts(ctx context.Context, variable string) ([]Host, error) {
	nodes := os.Getenv(variable)
	hosts, err := ParseHosts(nodes)
	if err != nil {
		return nil, fmt.Errorf("$%s: %w", variable, err)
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
