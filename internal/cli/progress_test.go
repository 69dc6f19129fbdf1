package cli

import (
	"strings"
	"testing"
	"time"
)

func TestProgressFollowsTheRecentRate(t *testing.T) {
	t.Parallel()
	var p progress
	now, held := time.Now(), int64(20e9) // resumed, which is no part of the rate
	p.note(now, held, 40e9)
	for _, c := range []struct {
		seconds int
		rate    int64
		want    string
	}{
		{0, 0, "50%  20 GB of 40 GB  0 B/s  ETA unknown"},
		{10, 200e6, "55%  22 GB of 40 GB  200 MB/s  ETA 1m30s"},
		{20, 50e6, "57%  23 GB of 40 GB  50 MB/s  ETA 5m40s"},
		{20, 0, "0 B/s  ETA unknown"},
		{1, -1e9, "22 GB of 40 GB  0 B/s  ETA unknown"}, // pieces were found damaged
	} {
		for range c.seconds {
			now, held = now.Add(time.Second), held+c.rate
			p.note(now, held, 40e9)
		}
		if got := p.bar(); !strings.HasSuffix(got, c.want) {
			t.Errorf("the bar is %q, want %q", got, c.want)
		}
	}
}

func TestADatasetsNameHoldsNoCredentials(t *testing.T) {
	t.Parallel()
	for url, want := range map[string]string{
		"https://me:secret@vault.example/secret/ref/?key=secret/x": "ref",
		"https://me:secret@vault.example/":                         "vault.example",
		"https://me:12/secret@vault.example/":                      "...@vault.example",
		"https://me:secret%zz@vault.example/":                      "(malformed URL)",
		"s3://archive/grch38/":                                     "grch38",
		"/lustre/envs/bio/":                                        "bio",
	} {
		if got := datasetName(url, ""); got != want {
			t.Errorf("%s is called %q, want %q", url, got, want)
		}
	}
}
