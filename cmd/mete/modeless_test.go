package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestGetAndVerifyAgreeOnADiskThatKeepsNoModes(t *testing.T) {
	f := serveOneFile(t)
	disk := t.TempDir()
	if said, err := exec.Command("bindfs", "--chmod-ignore", "--perms=0755", t.TempDir(), disk).CombinedOutput(); err != nil {
		t.Skipf("needs bindfs, and the right to mount: %v %s", err, said)
	}
	defer exec.Command("fusermount", "-uz", disk).Run()
	check(t, os.Chmod(filepath.Join(f.dir, "vault/data"), 0o600))
	get := f.start("get", "get", "./vault/", "--out", filepath.Join(disk, "copy"), "--trust-mtime")
	get.exits(t, 0)
	spawn(t, f.dir, "verify", "verify", filepath.Join(disk, "copy")).exits(t, 0)
	get.await(t, "keeps no permissions", 1)
}
