package main

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
)

var earlierRelease = flag.String("earlier-release", "", "the `program` of release 0790001, to write testdata/0790001 afresh with")

// The state in testdata is what release 0790001 left, together with its log, which says what it had saved.
func TestWhatAnEarlierReleaseSavedIsTakenUp(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"get", "agent"} {
		for _, rule := range []string{"crash", "quorum", "seal"} {
			for _, stage := range []string{"finished", "half", "second-half"} {
				name := command + "-" + rule + "-" + stage
				t.Run(name, func(t *testing.T) {
					s := newShop(t)
					recorded, err := filepath.Abs(filepath.Join("testdata/0790001", name+".tgz"))
					check(t, err)
					faults := "--faults=byzantine"
					if rule == "crash" {
						faults = "--faults=crash"
					} else if rule == "seal" {
						s.seal()
					}
					nextNight := func() {
						s.set("notes", text("second", 10))
						if rule == "seal" {
							s.seal()
						}
					}
					if *earlierRelease != "" {
						s.record(recorded, command, faults, stage, nextNight)
					} else if stage == "second-half" {
						nextNight()
					}
					s.shell("tar -xzf '" + recorded + "' --no-same-owner")
					s.peers["p0"] = &process{log: filepath.Join(s.dir, "p0.log")}
					if saved := s.noteSaved(); saved < bigChunks/2 {
						t.Fatalf("the log names only %d saved chunks", saved)
					}
					s.finish(command, faults)
				})
			}
		}
	}
}

// record has the earlier release work until a stage, and packs up what it leaves. On a second night
// it has finished the first, and is stopped before it can read what has changed.
func (s *shop) record(path, command, faults, stage string, nextNight func()) {
	s.program = *earlierRelease
	if stage == "half" {
		s.half(command, faults)
		s.stop()
	} else {
		s.finish(command, faults)
	}
	if stage == "second-half" {
		s.shell("cp p0.log first.log")
		s.forgetSaved()
		nextNight()
		s.slip(command, faults)
		s.shell("cat first.log >>p0.log")
	}
	s.program = ""
	check(s, os.MkdirAll(filepath.Dir(path), 0o755))
	s.shell(`grep '"event":"saved"' p0.log >saved; mv saved p0.log; tar -czf '` + path + `' --owner=0 --group=0 --numeric-owner out p0.log; rm -rf out`)
}
