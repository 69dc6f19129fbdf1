package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagsFor runs a command line as far as the flags that its one dataset would be synced with. The settings come through a pipe.
func flagsFor(t *testing.T, line, config string) (flags *pflag.FlagSet, refusal string) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	io.WriteString(w, config)
	w.Close()
	root, args := Root(), append(strings.Fields(line), "--config", fmt.Sprint("/dev/fd/", r.Fd()))
	cmd, _, _ := root.Find(args)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if flags = cmd.Flags(); len(args) > 0 {
			return nil
		}
		datasets, err := configuredDatasets(cmd, (*agentFlags).register)
		if len(datasets) == 1 {
			flags = datasets[0].flags.set
		}
		return err
	}
	var said strings.Builder
	if status := (System{Stdout: io.Discard, Stderr: &said}).Run(t.Context(), root, args); status != exitDone && status != exitUsage {
		t.Fatalf("status %d: %s", status, &said)
	}
	return flags, said.String()
}

const refTable = "[dataset.ref]\nurl = 's3://b/ref/'\nout = 'ref'\n"

func TestATableHoldsForEveryCommandThatTakesItsDataset(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"agent", "agent --dataset ref", "agent s3://b/ref/", "agent s3://mirror/ref/ --dataset ref",
		"get s3://b/ref/", "get s3://mirror/ref/ --dataset ref", "plan s3://b/ref/", "stage s3://b/ref/"} {
		for _, c := range []struct{ name, general, table, typed, flag, want, refusal string }{
			{name: "only general", general: "faults = 'byzantine'", flag: "faults", want: "byzantine"},
			{name: "table beats general", general: "checksums = 'a'", table: "checksums = 'b'", flag: "checksums", want: "b"},
			{name: "typed beats table", table: "marker = 'a'", typed: "--marker b", flag: "marker", want: "b"},
			{name: "lists do not add up", general: "exclude = ['a']", table: "exclude = ['b', 'c']", flag: "exclude", want: "[b,c]"},
			{name: "empty list", general: "exclude = ['*.bam']", table: "exclude = []", flag: "exclude", want: "[]"},
			{name: "kinds as a list", general: "allow = ['deletions']", table: "allow = ['mirror', 'hang-up']", flag: "allow", want: "[mirror,hang-up]"},
			{name: "kinds as text", general: "allow = 'mirror,hang-up'", flag: "allow", want: "[mirror,hang-up]"},
			{name: "seed file beats weaker seed", general: "seed = 'old'", typed: "--seed-file new", flag: "seed", want: ""},
			{name: "empty value", general: "seal = 'a'", table: "seal = ''", refusal: "--seal is empty"},
			{name: "empty item", table: "include = ['']", refusal: "--include is empty"},
			{name: "bad value", table: "beta = 'lots'", refusal: `[dataset.ref]: invalid argument "lots"`},
		} {
			t.Run(line+": "+c.name, func(t *testing.T) {
				flags, refusal := flagsFor(t, line+" "+c.typed, c.general+"\n"+refTable+c.table)
				if !strings.Contains(refusal, c.refusal) || refusal != "" && c.refusal == "" {
					t.Fatalf("the refusal is %q, want %q", refusal, c.refusal)
				} else if refusal == "" && flags.Lookup(c.flag).Value.String() != c.want {
					t.Errorf("--%s is %q, want %q", c.flag, flags.Lookup(c.flag).Value, c.want)
				}
			})
		}
	}
}

func TestAnEmptyListUnderACommandBeatsAGeneralOne(t *testing.T) {
	t.Parallel()
	for _, flag := range listSettings {
		command := "get"
		if flag == "local" {
			command = "agent"
		}
		flags, refusal := flagsFor(t, command+" s3://b/ref/", flag+" = ['a:1']\n["+command+"]\n"+flag+" = []")
		if refusal != "" || flags.Lookup(flag).Value.String() != "[]" {
			t.Errorf("--%s is not empty %s", flag, refusal)
		}
	}
}

func TestNoTableIsPassedOverInSilence(t *testing.T) {
	t.Parallel()
	config := refTable + "checksums = 'sums'\n" + strings.Replace(refTable, ".ref", ".twin", 1)
	for line, want := range map[string]string{
		"get s3://b/ref/ --dataset rfe": "has no [dataset.rfe]",
		"get s3://b/ref/":               "all have this URL",
		"agent s3://b/other/":           "would not sync",
	} {
		if _, refusal := flagsFor(t, line, config); !strings.Contains(refusal, want) {
			t.Errorf("%s: the refusal is %q, want %q", line, refusal, want)
		}
	}
	if flags, said := flagsFor(t, "agent s3://b/more/", config+"[dataset.more]\nurl = 's3://b/more/'\nout = 'more'"); flags == nil || !flags.Changed("out") || !strings.Contains(said, `"ref twin"`) {
		t.Errorf("an agent does not take the table with its URL, and name the others: %s", said)
	}
	if flags, refusal := flagsFor(t, "get s3://b/other/", config); refusal != "" || flags.Changed("checksums") {
		t.Errorf("the tables have a bearing on a get of other data %s", refusal)
	}
}

func TestATableHoldsHoweverItsURLIsSpelt(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir)
	if err := errors.Join(os.Mkdir("ref", 0o755), os.Symlink("ref", "link")); err != nil {
		t.Fatal(err)
	}
	for table, c := range map[string]struct{ same, other []string }{
		"./ref/": {[]string{"ref/", "ref//", "link/", "ref/../ref/", dir + "/ref/", "file://" + dir + "/ref/"}, []string{"./", "./ref/sub/"}},
		"https://vault.example/a~b/": {
			[]string{"https://Vault.Example:443/a%7Eb/", "https://ada:pw@vault.example/x/../a~b//", "http://vault.example/a~b/", "https://vault.example/a~b/?X-Amz-Signature=1"},
			[]string{"https://mirror.example/a~b/", "https://vault.example:8443/a~b/", "https://vault.example/a~b/?release=2"}},
		"hf://org/repo/": {[]string{"hf://org/repo@main/", "hf://models/org/repo/"}, []string{"hf://org/repo@v2/", "hf://datasets/org/repo/"}},
		"s3://b/ref/":    {nil, []string{"s3://b/ref//", "gs://b/ref/"}},
	} {
		for _, url := range slices.Concat(c.same, c.other) {
			flags, refusal := flagsFor(t, "get "+url, fmt.Sprintf("[dataset.ref]\nurl = %q\nout = 'copy'\nchecksums = 'sums'", table))
			if want := slices.Contains(c.same, url); refusal != "" || flags.Changed("checksums") != want {
				t.Errorf("whether the table of %s holds for %s is not %t %s", table, url, want, refusal)
			}
		}
	}
}
