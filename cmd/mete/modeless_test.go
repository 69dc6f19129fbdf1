package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestGetAndVerifyAgreeOnADiskThatKeepsNoModes(t *testing.T) {
	f := serveOneFile(t)
	disk := mountFUSE(t, "--chmod-ignore", "--perms=0755")
	check(t, os.Chmod(filepath.Join(f.dir, "vault/data"), 0o600))
	get := f.start("get", "get", "./vault/", "--out", filepath.Join(disk, "copy"), "--trust-mtime")
	get.exits(t, 0)
	spawn(t, f.dir, "verify", "verify", filepath.Join(disk, "copy")).exits(t, 0)
	get.await(t, "keeps no permissions", 1)
}
