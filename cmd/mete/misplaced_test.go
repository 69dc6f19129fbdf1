package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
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

func TestADatasetStartsOnceItsMissingListHasCome(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"checksums", "files-from"} {
		t.Run(flag, func(t *testing.T) {
			f := serveOneFile(t)
			f.write("mete.toml", fmt.Sprintf("[dataset.a]\nurl = './vault/'\nout = 'a'\n%s = 'list'\n[dataset.b]\nurl = './vault/'\nout = 'b'\n", flag))
			p := f.start("agent", "agent", "--config", "mete.toml", "--every=50ms", "--settle=0s")
			p.await(t, "this dataset cannot be synced", 1)
			list := "data\n"
			if flag == "checksums" {
				list = fmt.Sprintf("%x  data\n", sha256.Sum256(f.data))
			}
			replaceFile(t, f.dir, "list", []byte(list))
			p.await(t, `"switched"`, 2)
			f.isAt("a/current/data")
		})
	}
}
