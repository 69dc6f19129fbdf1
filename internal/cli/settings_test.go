package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestASettingForOneCommandLeavesAnotherAlone(t *testing.T) {
	for _, c := range []struct{ command, flag, general, own string }{
		{"vault", "seed", "2027-01-08T09:00:00Z/abc", "7"},
		{"vault sum", "seed", "2027-01-08T09:00:00Z/abc", "7"},
		{"demo", "seed", "2027-01-08T09:00:00Z/abc", "7"},
		{"vault", "seal", "release.seal", "true"},
		{"vault", "listen", "0.0.0.0:7946", ":8401"},
		{"seal", "out", "/data/copy", "release.seal"},
		{"status", "timeout", "2h0m0s", "1s"},
	} {
		path := strings.Fields(c.command)
		config := func(text string) string {
			name := filepath.Join(t.TempDir(), "mete.toml")
			if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			return name
		}
		for _, s := range []struct{ variable, value, want string }{
			{variableName(nil, c.flag), c.general, ""},
			{variableName(path[:1], c.flag), c.own, c.own},
			{"METE_CONFIG", config(c.flag + "='" + c.general + "'"), ""},
			{"METE_CONFIG", config("[" + path[0] + "]\n" + c.flag + "='" + c.own + "'"), c.own},
		} {
			t.Run(c.command+" "+s.variable, func(t *testing.T) {
				t.Setenv(s.variable, s.value)
				cmd, _, _ := Root().Find(path)
				cmd.ParseFlags(nil)
				cmd.SetContext(t.Context())
				if err := applySettings(cmd, nil); err != nil {
					t.Fatal(err)
				}
				if f := cmd.Flag(c.flag); f.Changed != (s.want != "") || f.Changed && f.Value.String() != s.want {
					t.Errorf("--%s is %q", c.flag, f.Value)
				}
			})
		}
	}
}

func TestTextInASettingsFileKeepsItsSpellingOrIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		`release = "1.10"`: "1.10", "release = 20270109": "20270109", "release = '1_10'\nmembers = 1_000\nbeta = 0.30": "1_10",
		"release = 1.10": "", "release = 3.0": "", "release = 1e3": "", "release = 1_10": "", "'release'=0x10": "", "release = +7": "",
		"[get]\nrelease = 1.10": "", "get.release = 1_10": "", "[publish]\nas = 2.0": "", "include = 1.10": "",
		"[dataset.a]\nurl = 'u'\nout = 'o'\nrelease = 1.10": "",
	} {
		name := filepath.Join(t.TempDir(), "mete.toml")
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		general, _, err := readConfig(Root(), name, []string{"get"})
		if got := strings.Join(general["release"].Values, ""); got != want || want == "" && (err == nil || !strings.Contains(err.Error(), "quotes")) {
			t.Errorf("%q gives the release %q: %v", text, got, err)
		}
	}
}

func TestASecondListOrCheckDoesNotReplaceTheFirst(t *testing.T) {
	for line, refused := range map[string]bool{
		"get --files-from a --files-from b": true, "agent --checksums a --checksums b": true, "stage --hosts a --hosts b": true,
		"release --forget a --forget b": true, "get --seal a --seal a": false, "get --timeout 1s --timeout 2s": false,
	} {
		words := strings.Fields(line)
		cmd, _, _ := Root().Find(words[:1])
		if err := cmd.ParseFlags(words[1:]); (err != nil) != refused {
			t.Errorf("%s: %v", line, err)
		}
	}
}

// A new flag that takes another kind of value than its namesake belongs in homonyms.
func TestFlagsThatShareAVariableShareAType(t *testing.T) {
	t.Parallel()
	type use struct{ command, kind string }
	first := map[string]use{}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if !reaches(strings.Fields(cmd.CommandPath())[1:], 0, f.Name) {
				return
			}
			this := use{cmd.CommandPath(), f.Value.Type()}
			if other, ok := first[f.Name]; !ok {
				first[f.Name] = this
			} else if other.kind != this.kind {
				t.Errorf("--%s is both %v and %v", f.Name, other, this)
			}
		})
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(Root())
}

func TestHelpShowsTheCommonFlagsAndHelpAllHidesNone(t *testing.T) {
	t.Parallel()
	flagLine := regexp.MustCompile(`(?m)^  (-\w, |    )--`)
	for name, common := range commonFlags {
		shown := func(flag string) (cmd *cobra.Command, flags int) {
			var out strings.Builder
			root := Root()
			root.SetOut(&out)
			root.SetArgs([]string{name, flag})
			cmd, err := root.ExecuteC()
			if err != nil {
				t.Fatal(err)
			}
			_, help, _ := strings.Cut(out.String(), cmd.Example)
			return cmd, len(flagLine.FindAllString(help, -1))
		}
		const global = 1 // --config
		if _, n := shown("--help"); n-global != len(strings.Fields(common)) || n-global > 16 {
			t.Errorf("%s --help shows %d flags for %q", name, n-global, common)
		}
		cmd, n := shown("--help-all")
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			if !f.Hidden {
				n--
			}
		})
		if n != 0 {
			t.Errorf("%s --help-all leaves out %d flags", name, -n)
		}
	}
}
