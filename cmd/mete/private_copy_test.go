package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// The manual says to close the top of a copy. That must hold even if the source has closed it already, so that the chmod changes no bit.
func TestACopyThatTheOperatorClosedTooNeverOpens(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		command, file, link string
		data                [4]string // of each release
	}{
		"get":           {"get", "", "", [4]string{"1", "2", "3", "4"}},
		"agent":         {"agent", "", "current", [4]string{"1", "2", "3", "4"}},
		"the same data": {"get", "", "", [4]string{}},
		"a single file": {"get", "db", "", [4]string{"1", "2", "3", "4"}},
	} {
		for operator, want := range map[string]fs.FileMode{"chmod": 0o700, "no chmod": 0o755} {
			t.Run(name+"/"+operator, func(t *testing.T) {
				k := newKeeper(t)
				if c.file != "" { // a web server tells no single file's mode
					k.url = filepath.Join(k.data, c.file)
					k.flags = []string{"--trust-mtime"} // for a disk whose times are not trusted
				}
				top := filepath.Join(k.dir, "out/p0", c.link)
				release := func(db string, mode fs.FileMode) {
					if db != "" {
						k.publish(db)
					}
					if check(t, os.Chmod(filepath.Join(k.data, c.file), mode)); c.command == "agent" {
						k.agent().await(t, `"switched"`, 1)
						k.peers["p0"].kill()
					} else {
						k.start("p0", append([]string{"get", k.url}, k.flags...)...)
						k.peers["p0"].exits(t, 0)
					}
				}
				release(c.data[0], 0o755)
				check(t, os.Chmod(top, 0o755)) // whatever the umask
				if release(c.data[1], 0o700); operator == "chmod" {
					release("", 0o700) // a rerun, so that the chmod falls in a later tick of the disk's clock
					check(t, os.Chmod(top, 0o700))
				}
				release(c.data[2], 0o700)
				release(c.data[3], 0o755)
				mustHaveMode(t, top, want)
			})
		}
	}
}
