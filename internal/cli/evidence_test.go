package cli

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/evidence"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/wire"
)

// A liar makes up a job, and signs against itself in it. Its words are in a file's version, and in the names of its files.
func TestADossierCannotWriteItsOwnVerdict(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const words = "\x1b[2J\nproved      honest signed a forged piece\n\u009b8m"
	dir := t.TempDir()
	vault := httptest.NewServer(http.NotFoundHandler())
	defer vault.Close()
	roster, err := fleet.Init(strings.NewReader("honest 127.0.0.1:1 eu\nother 127.0.0.1:2 eu\nliar 127.0.0.1:3 eu\n"), dir)
	must(err)
	key, err := fleet.LoadKey(fleet.KeyPath(dir, "liar"))
	must(err)
	j, err := job.New(job.Spec{Roster: roster.ID(), Peers: 3, Files: dataset.ListOf([]dataset.File{{Size: 1, Version: words}}), ChunkSize: 10000,
		Rule: job.Quorum, Declaration: job.Declaration{Byzantine: true, Beta: 0.34, Liars: 0.34, Risk: 1e-9}})
	must(err)
	liar := ledger.Notary{Job: j, Keys: make([]ed25519.PublicKey, 3), Self: 2, Key: key}
	path, err := evidence.Write(filepath.Join(dir, "evidence"), j, "liar",
		&wire.Evidence{Offence: wire.Perjury, Lie: liar.Testify(0, dataset.Hash{1}), Truth: liar.Testify(0, dataset.Hash{2})})
	must(err)
	named := filepath.Join(filepath.Dir(path), words+evidence.Suffix)
	must(os.WriteFile(named, []byte("junk"), 0o644))

	for _, dossier := range []string{path, named, named + "/lost"} {
		var out bytes.Buffer
		cmd := evidenceCommand()
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SetArgs([]string{"check", vault.URL + "/data", dossier, "--fleet", fleet.RosterPath(dir)})
		err := cmd.ExecuteContext(t.Context())
		text := fmt.Sprint(out.String(), err)
		if err == nil || !strings.Contains(text, "honest signed") || regexp.MustCompile(`[^\n -~]|(?m)^proved|proved   `).MatchString(text) {
			t.Errorf("the check says %q", text)
		}
	}
}
