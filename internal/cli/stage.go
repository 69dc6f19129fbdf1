package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/resolve"
	"mete/internal/stage"
)

func init() { commands = append(commands, stageCommand) }

// notStaged are the flags of get whose work stage does itself.
var notStaged = []string{"fleet", "key", "listen", "linger", "secret", "cert", "join", "region", "advertise", "members"}

// slowLogin is the least that the hosts wait for one more to be launched, however small --patience is.
const slowLogin = 5 * time.Second

// defaultLauncher never becomes the master of a shared connection, since its end would then cut other programs' sessions.
const defaultLauncher = "ssh -o BatchMode=yes -o ControlMaster=no"

type stageFlags struct {
	getFlags
	hosts, launcher string
	port            uint16
}

func stageCommand() *cobra.Command {
	var flags stageFlags
	cmd := &cobra.Command{
		Use:   "stage URL --out PATH [--hosts LIST] [-- COMMAND...]",
		Short: "Copy a file or a folder to many hosts, through ssh or Slurm",
		Long: `Stage starts mete on each host, and returns when every host has the same copy at
PATH. The hosts share the reads of the vault. You need no roster, keys or ports, and
stage sends the program to any host that lacks this build of it. Inside a Slurm job,
the hosts are the job's nodes unless you give --hosts.

The hosts must be able to reach the vault and each other, and PATH must be on each
host's own disk. Stage takes the flags of 'mete get'. It reads the files that those
flags name on this machine, and sends them to the hosts with the vault's credentials.

A host that fails is named, and does not hold up the others. A host that cannot be
reached is tried three times, or until --timeout. The same command resumes.

The exit code is 0 if every host is done, 1 if a host failed, 2 for a mistake in the
flags, and 3 if a host is not done at --timeout.

If you give a COMMAND, stage runs it on this machine once every host is done, and
exits with its code. No other run can replace the copies until COMMAND ends.`,
		Example: `  mete stage https://vault.example/ref/ --out /data/ref --hosts 'n[1-40]' --faults crash
  mete stage s3://archive/grch38/ --out /scratch/grch38 --seal grch38.seal --timeout 1h -- srun ./analyse
  mete stage s3://archive/ref.tar --out ref.tar --hosts 'a[1-9]=eu,ada@b1=us' \
      --launcher 'ssh -o BatchMode=yes -J bastion' --port 7946 --faults crash`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash > 0 {
				args = args[:dash]
			}
			return cobra.ExactArgs(1)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.stage(cmd.Context(), args[0], args[1:], cmd.Flags().Changed("launcher"))
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&flags.hosts, "hosts", "", "a `list` such as 'n[1-40],gpu1', of [USER@]HOST[=REGION[/ZONE[/RACK]]] (default the nodes of this Slurm job)")
	f.StringVar(&flags.launcher, "launcher", defaultLauncher, "the `command` that runs a program on a host, as LAUNCHER HOST PROGRAM; with no --hosts the default is srun")
	f.Uint16Var(&flags.port, "port", 0, "the TCP `port` at which the hosts reach each other (default any that is free)")
	ofGet := pflag.NewFlagSet("get", pflag.ContinueOnError)
	flags.register(ofGet)
	ofGet.VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains(notStaged, flag.Name) {
			f.AddFlag(flag)
		}
	})
	return cmd
}

func (s *stageFlags) stage(ctx context.Context, rawURL string, command []string, ownLauncher bool) error {
	if err := s.check(); err != nil {
		return err
	} else if strings.TrimSpace(s.launcher) == "" {
		return usagef("--launcher is empty; give it a command, or leave it out")
	}
	run, err := stagedCommand(ctx, command)
	if err != nil {
		return err
	}
	if s.timeout > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeoutCause(ctx, s.timeout, errTimeout)
		defer cancel()
	}
	cfg := stage.Config{Launcher: stage.Launcher(s.launcher), Version: version(), Port: int(s.port), Patience: max(s.patience, slowLogin), OwnSeed: s.seed != "" || s.seedFile != ""}
	if nodes := os.Getenv(stage.SlurmNodes); s.hosts != "" {
		if cfg.Hosts, err = stage.ParseHosts(s.hosts); err != nil {
			return usagef("--hosts: %w", err)
		}
	} else if nodes == "" {
		return usagef("--hosts is needed outside a Slurm job")
	} else if hosts, srun, err := stage.SlurmJob(ctx); err != nil {
		return usageError{err}
	} else if cfg.Hosts = hosts; !ownLauncher {
		cfg.Launcher = srun
	}
	cfg.Piecemeal, cfg.SeedLife = s.seesUploadsPiecemeal(), s.seedLife
	cfg.MayLie, cfg.Tolerated = s.faults == "byzantine", int(s.beta*float64(len(cfg.Hosts))+1e-9)
	if cfg.Task, err = s.task(ctx, rawURL); err != nil {
		return err
	}
	if err := checkTask(cfg.Task); err != nil {
		return err
	}
	stopped, stop := context.WithCancel(context.Background()) // ends with ctx, unless the command has begun by then
	defer stop()
	s.stdout, s.stderr = leavable(stopped, systemOf(ctx).Stdout), leavable(stopped, systemOf(ctx).Stderr)
	screen, err := s.newScreen()
	if err != nil {
		return err
	}
	view := newStageScreen(screen, s.verbose)
	cfg.Log, cfg.Event, cfg.PeerLog, cfg.Progress = screen.log, view.event, view.peerLog, view.progress
	cfg.Done = func() { view.done(len(cfg.Hosts)) }
	if spare := context.AfterFunc(ctx, stop); run != nil {
		cfg.Command = func() error {
			if !spare() {
				return context.Cause(ctx)
			}
			return run()
		}
	}

	err = abandonable(stopped, signalLimit, func() error {
		defer screen.close()
		return stage.Run(ctx, cfg)
	})
	incomplete, _ := errors.AsType[*stage.Incomplete](err)
	_, ofCommand := err.(relayedStatus)
	switch {
	case err == nil || ofCommand || incomplete != nil && incomplete.Ran:
	case incomplete != nil && incomplete.Misused:
		return usageError{err}
	case context.Cause(ctx) == errTimeout:
		return fmt.Errorf("%w: after --timeout %v %w", errTimeout, s.timeout, err)
	}
	return err
}

// seesUploadsPiecemeal reports whether a publisher's manifest says what a release is, while each of its files can end a job.
func (g *getFlags) seesUploadsPiecemeal() bool { return resolve.IsURL(cmp.Or(g.seal, g.checksums)) }

// stagedCommand returns a function that runs a command to its end, or nil if there is none. The end of ctx sends it SIGTERM.
func stagedCommand(ctx context.Context, words []string) (func() error, error) {
	if len(words) == 0 {
		return nil, nil
	}
	cmd := exec.Command(words[0], words[1:]...)
	if cmd.Err != nil { // one that is named by its path may be part of the copy
		return nil, usageError{cmd.Err}
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, systemOf(ctx).Stdout, systemOf(ctx).Stderr
	return func() error {
		defer stage.Guard(cmd)() // the hosts' holds end with this process
		if err := cmd.Start(); err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { cmd.Process.Signal(syscall.SIGTERM) })()
		return relayStatus(cmd, cmd.Wait())
	}, nil
}
