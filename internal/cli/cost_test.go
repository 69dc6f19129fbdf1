package cli

import "testing"

func TestADatasetsNameShowsNoSecret(t *testing.T) {
	for url, want := range map[string]string{"https://vault.example/ref.tar?sig=secret": "ref.tar", "https://ada:secret@vault.example/": "vault.example"} {
		if own, mirrored := datasetName(url, ""), datasetName("https://mirror.example/x", url); own != want || mirrored != want {
			t.Errorf("%s is named %q, and %q as --canonical; want %q", url, own, mirrored, want)
		}
	}
}
