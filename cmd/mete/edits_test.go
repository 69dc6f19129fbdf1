package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// editQuietly changes a file's first bytes, and leaves its size, mode and mtime as they were.
func editQuietly(t *testing.T, path, text string) {
	info, err := os.Stat(path)
	check(t, err)
	check(t, os.Chmod(path, info.Mode()|0o200))
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	_, err = f.WriteString(text)
	check(t, errors.Join(err, f.Close(), os.Chmod(path, info.Mode()), os.Chtimes(path, time.Time{}, info.ModTime())))
}

func TestAnEditThatKeepsSizeAndMtimeIsSetAside(t *testing.T) {
	t.Parallel()
	const work = "a day's work"
	for how, command := range map[string][]string{"get": {"get"}, "agent": {"agent", "--keep=1"}} {
		for _, next := range []string{"same data", "notes", "big"} { // or the file that changes
			t.Run(how+"/"+next, func(t *testing.T) {
				s := newShop(t)
				flags := append([]string{"--faults=crash"}, command[1:]...)
				s.finish(how, flags...)
				big := filepath.Join(s.out(), "big")
				if how == "agent" {
					big = filepath.Join(s.out(), "current/big")
				}
				if editQuietly(t, big, work); next != "same data" {
					s.set(next, text("second", 10))
				}
				if p := s.begin(how, flags...); how == "agent" {
					p.await(t, `"switched"`, 1)
					s.stop()
				} else {
					p.exits(t, 0)
				}
				var kept []string
				check(t, eachFile(filepath.Join(s.dir, "out"), func(name string, data []byte) {
					if bytes.HasPrefix(data, []byte(work)) {
						kept = append(kept, name)
					}
				}))
				if said := s.peers["p0"].output(); len(kept) != 1 || !bytes.Contains([]byte(kept[0]), []byte(".set-aside-")) || !bytes.Contains(said, []byte(`"set_aside"`)) {
					t.Errorf("the edit is now in %q:\n%s", kept, said)
				}
			})
		}
	}
}

func TestAChmodOrALinkIsNotTakenForAnEdit(t *testing.T) {
	s := newShop(t)
	s.finish("get", "--faults=crash")
	s.shell("chmod 600 out/p0/notes; ln out/p0/big backup; rm backup")
	s.forgetSaved()
	s.set("notes", text("second", 10))
	s.set("big", text("second", 20))
	s.finish("get", "--faults=crash") // which fails if anything is set aside
}
