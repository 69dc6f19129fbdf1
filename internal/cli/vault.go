package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/textfile"
	"mete/internal/vault"
)

func init() { commands = append(commands, vaultCommand) }

type vaultFlags struct {
	data    vaultDataFlags
	cut     sealFlags
	config  vault.Config
	listen  string
	readers string
	seal    bool
}

func vaultCommand() *cobra.Command {
	var f vaultFlags
	cmd := &cobra.Command{
		Use:   "vault [PATH]",
		Short: "Serve a file, a folder or generated data as a metered, throttled vault",
		Long: `Vault stands in for the real vault in trials. It serves HTTP ranges, knows each
reader by its Basic credentials, and counts the chunks that each one reads.
Once it is ready it prints the dataset's URL. The meter is at ` + vault.MeterPath + `.

With neither --readers nor a password, anyone may read, under any name.
Vaults that generate the same data give the same ETags, so a fleet can be split
between several.`,
		Example: `  mete vault reference.tar --readers readers.txt --meter meter.jsonl
  mete vault --generate 40GB --rate 500 --latency 100ms --refuse 0.05
  mete vault --generate 2GB --files 34 --digest --seal`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.run(cmd, args) },
	}
	flags := cmd.Flags()
	f.data.register(flags)
	f.cut.register(flags)
	flags.StringVar(&f.listen, "listen", "127.0.0.1:8400", "`ADDRESS` to listen on; :8400 lets other machines in")
	flags.StringVar(&f.readers, "readers", "", "`FILE` with a name:password on each line")
	flags.StringVar(&f.config.Password, "password", "", "let in any name with this `PASSWORD`; METE_VAULT_PASSWORD keeps it off the command line")
	flags.StringVar(&f.config.MeterFile, "meter", "", "`FILE` that keeps the meter across restarts")
	flags.Float64Var(&f.config.Rate, "rate", 0, "`CHUNKS` a second for each reader (default: no limit)")
	// With liars among 800 peers, either of these takes a quiet night from 20 shares to 0.6. They are off so that the stand-in offers only
	// chunks, as the plainest vault does. Turn one on to try the checksum or the seal rule. See journal/vault-checksums.md and
	// journal/seal-format.md.
	flags.BoolVar(&f.config.Digest, "digest", false, "publish each file's SHA-256")
	flags.BoolVar(&f.seal, "seal", false, "publish a seal")
	flags.DurationVar(&f.config.Faults.Latency, "latency", 0, "wait this long before each answer")
	flags.Float64Var(&f.config.Faults.Refuse, "refuse", 0, "`FRACTION` of requests to answer with 429 or 503")
	flags.Float64Var(&f.config.Faults.Cut, "cut", 0, "`FRACTION` of reads to cut off part-way")
	flags.Float64Var(&f.config.Faults.Hang, "hang", 0, "`FRACTION` of reads to leave hanging part-way")
	cmd.MarkFlagsMutuallyExclusive("readers", "password")
	cmd.AddCommand(vaultSumCommand(), vaultMeterCommand())
	return cmd
}

func (f *vaultFlags) run(cmd *cobra.Command, args []string) error {
	config, err := f.configure(args)
	if err != nil {
		return err
	}
	config.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return fmt.Errorf("%w; choose another --listen", err)
	}
	defer listener.Close()
	var v *vault.Vault
	if err := untilStopped(cmd, func() (err error) { v, err = vault.New(config); return err }); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "http://%s%s\n", listener.Addr(), v.Path())

	server := &http.Server{Handler: v, ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
	if err = server.Serve(listener); errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	return errors.Join(err, v.Close())
}

func (f *vaultFlags) configure(args []string) (c vault.Config, err error) {
	c = f.config
	c.ChunkSize = f.cut.chunkSize
	if err := f.cut.check(); err != nil {
		return c, err
	}
	for _, fraction := range []float64{c.Faults.Refuse, c.Faults.Cut, c.Faults.Hang} {
		if !(fraction >= 0 && fraction <= 1) {
			return c, usagef("--refuse, --cut and --hang must be between 0 and 1")
		}
	}
	if !(c.Rate >= 0) {
		return c, usagef("--rate must not be negative")
	}
	if c.Data, err = f.data.open(args); err != nil {
		return c, err
	}
	if f.seal {
		files, err := vault.Files(c.Data)
		if err != nil {
			return c, err
		}
		c.SealPieceChunks = f.cut.pieceChunks(files)
	}
	if f.readers != "" {
		c.Readers, err = readVaultReaders(f.readers)
	}
	return c, err
}

func readVaultReaders(path string) (map[string]string, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	readers := map[string]string{}
	for i, line := range strings.Split(string(text), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		name, password, _ := strings.Cut(line, ":")
		if name == "" || password == "" || readers[name] != "" {
			return nil, fmt.Errorf("%s:%d: write name:password, and each name once", path, i+1)
		}
		readers[name] = password
	}
	return readers, nil
}

// vaultDataFlags choose between data on disk and generated data.
type vaultDataFlags struct {
	size  string
	seed  uint64
	files int
}

func (d *vaultDataFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&d.size, "generate", "", "use pseudo-random data of this `SIZE`, such as 40GB, which is never stored")
	flags.Uint64Var(&d.seed, "seed", 1, "`NUMBER` that the generated data follows from")
	flags.IntVar(&d.files, "files", 0, "generate a skewed tree of `N` files rather than one file")
}

func (d vaultDataFlags) open(args []string) (vault.Data, error) {
	if (len(args) == 0) == (d.size == "") {
		return nil, usagef("give either a PATH or --generate SIZE")
	}
	if len(args) > 0 {
		return vault.OnDisk(args[0])
	}
	size, err := parseBytes(d.size)
	switch {
	case err != nil:
		return nil, usagef("--generate %q is not a size; %v", d.size, err)
	case d.files < 0 || d.files > 1e6:
		return nil, usagef("--files must be between 1 and a million")
	case d.files == 0:
		return vault.Generate(size, d.seed), nil
	}
	return vault.GenerateTree(size, d.files, d.seed), nil
}

func vaultSumCommand() *cobra.Command {
	var source vaultDataFlags
	cmd := &cobra.Command{
		Use:     "sum [PATH]",
		Short:   "Print the true SHA-256 of each file, as sha256sum would",
		Example: "  mete vault sum --generate 40GB --seed 7",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			data, err := source.open(args)
			if err != nil {
				return err
			}
			return untilStopped(cmd, func() error { return vault.WriteSums(cmd.OutOrStdout(), data) })
		},
	}
	source.register(cmd.Flags())
	return cmd
}

func vaultMeterCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "meter FILE",
		Short:   "Print a vault's meter as JSON: chunks read, by reader and by file",
		Example: "  mete vault meter meter.jsonl | jq '[.readers[].chunks] | max'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			bill, err := vault.ReadBill(args[0])
			if err != nil {
				return err
			}
			out := json.NewEncoder(jsonWriter{cmd.OutOrStdout()})
			out.SetIndent("", "  ")
			return out.Encode(bill)
		},
	}
}
