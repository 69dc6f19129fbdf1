package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/vault"
)

func TestAnOutputInsideTheServedFolderIsRefused(t *testing.T) {
	t.Parallel()
	for command, flag := range map[string]string{"get": "--linger=0s", "agent": "--settle=0s"} {
		t.Run(command, func(t *testing.T) {
			f := serveOneFile(t)
			tree := startVault(t, filepath.Join(f.dir, "vault"), vault.Config{}, nil)
			t.Cleanup(tree.stop)
			f.start(command, command, tree.url("all"), "--out", "vault/copy", flag).await(t, "the output lies inside the source", 1)
			if _, _, byFile := tree.takeBill(); len(byFile) > 0 {
				t.Errorf("it has read %v", byFile)
			}
		})
	}
}

func TestAMistypedGetLeavesNothingInTheWayOfAMove(t *testing.T) {
	f := serveOneFile(t)
	f.start("mistyped", "get", "./absent/", "--out", "copy").exits(t, 1)
	if _, err := os.Lstat(filepath.Join(f.dir, ".copy.mete")); !os.IsNotExist(err) {
		t.Errorf("it has left a state folder: %v", err)
	}
}

// startWithoutList starts an agent with two datasets, of which the first gives a flag a file that is not there.
func (f oneFile) startWithoutList(flag string) *process {
	f.write("mete.toml", fmt.Sprintf("[dataset.a]\nurl = './vault/'\nout = 'a'\n%s = 'list'\n[dataset.b]\nurl = './vault/'\nout = 'b'\n", flag))
	p := f.start("agent", "agent", "--config", "mete.toml", "--every=50ms", "--settle=0s")
	p.await(f, "this dataset cannot be synced", 1)
	return p
}

func TestADatasetStartsOnceItsMissingListHasCome(t *testing.T) {
	f := serveOneFile(t)
	p := f.startWithoutList("checksums")
	f.write("list", "")
	p.await(t, "it has no checksums", 1)
	replaceFile(t, f.dir, "list", fmt.Appendf(nil, "%x  data\n", sha256.Sum256(f.data)))
	p.await(t, `"switched"`, 2)
	f.isAt("a/current/data")
}

func TestADatasetTakesNoListOfFilesThatMayBeHalfWritten(t *testing.T) {
	const failure = "this dataset cannot be synced"
	f := serveOneFile(t)
	p := f.startWithoutList("files-from")
	f.write("list", "data\n")
	p.await(t, failure+".*restart the agent", strings.Count(string(p.output()), failure)+2)
}
