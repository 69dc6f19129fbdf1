package cli

import (
	"os"
	"path/filepath"
	"testing"
)

// FuzzConfig goes as far as each flag's own parser, and opens nothing that the file names.
func FuzzConfig(f *testing.F) {
	f.Add("faults = 'crash'\n[agent]\nupload-limit = '50MB'\njoin = ['a:1']\n[dataset.a]\nurl = 's3://b/a/'\nout = 'a'\nhours = '22:00-06:00 Asia/Tokyo'\n" +
		"[dataset.b]\nurl = '/b/'\nout = 'b'\ninclude = ['*.a']\nchunk-size = 1e4\noverdraft = 'all'\nbeta = 0.3\nevery = '1m'\nkeep = 2\n")
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "mete.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		cmd, _, _ := Root().Find([]string{"agent"})
		cmd.SetContext(t.Context())
		if cmd.ParseFlags([]string{"--config", path}); applySettings(cmd, nil) != nil {
			return
		}
		datasets, err := configuredDatasets(cmd, (*agentFlags).register)
		if err != nil && !isUsage(err) {
			t.Fatalf("%v does not count as a mistake in the settings", err)
		}
		for _, d := range datasets {
			if !datasetNames.MatchString(d.name) || d.url == "" || d.flags.out == "" {
				t.Fatalf("accepted %+v", d)
			}
		}
	})
}
