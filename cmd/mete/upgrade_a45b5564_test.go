package main

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

var releaseA45b5564 = flag.String("release-a45b5564", "", "the `program` of release a45b5564, to write testdata/a45b5564 afresh with")

// A history is what release a45b5564 did at an output before the upgrade.
type history struct {
	name  string
	flags []string // of both releases' runs
	// play has the old release make the state. It is called only to record an archive.
	play func(s *shop, command string, flags ...string)
	// later changes the vault as play did, so that it is the same when the archive is used.
	later func(s *shop)
	free  bool // the copy was finished, so the vault must not be read at all
	held  int  // chunks that are on the disk, though the release did not report them as saved
}

const (
	crashRule  = "--faults=crash"
	quorumRule = "--faults=byzantine"
	withSums   = "--checksums=sums"
	withSeal   = "--seal=seal"
)

func runToEnd(s *shop, command string, flags ...string) { s.finish(command, flags...) }

func stopHalfWay(s *shop, command string, flags ...string) {
	s.half(command, flags...)
	s.stop()
}

func changeNotes(s *shop) { s.set("notes", text("second", 10)) }

var histories = []history{
	{name: "crash-finished", flags: []string{crashRule}, play: runToEnd, free: true},
	{name: "quorum-finished", flags: []string{quorumRule}, play: runToEnd, free: true},
	{name: "sums-finished", flags: []string{quorumRule, withSums}, play: runToEnd, free: true},
	{name: "seal-finished", flags: []string{quorumRule, withSeal}, play: runToEnd, free: true},
	{name: "crash-half", flags: []string{crashRule}, play: stopHalfWay},
	{name: "quorum-half", flags: []string{quorumRule}, play: stopHalfWay},
	{name: "sums-half", flags: []string{quorumRule, withSums}, play: stopHalfWay},
	{name: "seal-half", flags: []string{quorumRule, withSeal}, play: stopHalfWay},
	// A kill leaves the log that is never synced.
	{name: "killed", flags: []string{crashRule}, play: func(s *shop, command string, flags ...string) {
		s.half(command, flags...).kill()
	}},
	// A mistaken command has archived the job that saved the chunks.
	{name: "archived", flags: []string{crashRule}, play: func(s *shop, command string, flags ...string) {
		stopHalfWay(s, command, flags...)
		s.afterKeepingLog(func() { s.slip(command, crashRule, "--include=notes") })
	}},
	// The record of the copy at the output is archived, and the next version has been begun.
	{name: "second-half", flags: []string{quorumRule}, later: changeNotes, play: func(s *shop, command string, flags ...string) {
		s.finish(command, flags...)
		changeNotes(s)
		s.afterKeepingLog(func() { s.slip(command, flags...) })
	}},
	// The saved pieces are in doubt: they were read once on the strength of a checksum, and a run without it has followed.
	{name: "in-doubt", flags: []string{crashRule, withSums, "--read-twice=always"}, held: 300, play: func(s *shop, command string, flags ...string) {
		s.allow(300)
		s.begin(command, flags...).await(s, `"held_bytes":300000`, 1)
		s.stop()
		s.afterKeepingLog(func() { s.slip(command, crashRule, "--read-twice=always") })
	}},
}

// afterKeepingLog runs another command, and keeps the earlier one's saved events in the peer's log.
func (s *shop) afterKeepingLog(run func()) {
	s.shell("cp p0.log first.log")
	run()
	s.shell("cp first.log p0.log")
}

// Each archive in testdata/a45b5564 has the outputs and state that the release left, the logs of
// what was saved, the roster's seed, and the seal if there was one.
func TestWhatReleaseA45b5564SavedIsNotReadAgain(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"get", "agent"} {
		for _, h := range histories {
			t.Run(command+"-"+h.name, func(t *testing.T) { h.takeUp(t, command) })
		}
	}
}

func (h history) takeUp(t *testing.T, command string) {
	s := newShopWithFolders(t)
	s.addSmallFilesAndSums()
	archive := a45b5564Archive(s, command+"-"+h.name)
	if *releaseA45b5564 != "" {
		if slices.Contains(h.flags, withSeal) {
			spawnProgram(s, *releaseA45b5564, s.dir, "run", "seal", s.url, "--out", "seal",
				"--chunk-size", fmt.Sprint(chunkSize), "--piece-size", fmt.Sprint(4*chunkSize)).exits(s, 0)
		}
		s.program = *releaseA45b5564
		h.play(s, command, h.flags...)
		s.program = ""
		s.pack(archive)
	}
	if h.later != nil {
		h.later(s)
	}
	s.unpack(archive)
	if saved := s.noteSaved(); saved+h.held < bigChunks/2 {
		t.Fatalf("the log names only %d saved chunks", saved)
	}
	before := s.bill()
	if s.finish(command, h.flags...); h.free && s.bill() > before {
		t.Errorf("%d chunks of a finished copy were read again", s.bill()-before)
	} else if s.bill()-before > s.chunks()-h.held {
		t.Errorf("%d of %d chunks were read, though %d were on the disk", s.bill()-before, s.chunks(), h.held)
	}
}

// chunks counts those of all the vault's files.
func (s *shop) chunks() (n int) {
	for _, data := range s.files {
		n += (len(data) + chunkSize - 1) / chunkSize
	}
	return n
}

// In a fleet most pieces were settled by the votes of other peers.
func TestWhatAFleetOfReleaseA45b5564VotedOnIsNotReadAgain(t *testing.T) {
	t.Parallel()
	for _, stage := range []string{"finished", "half"} {
		t.Run(stage, func(t *testing.T) {
			s := newShopWithFolders(t)
			s.addSmallFilesAndSums()
			s.shell("rm -r fleet.json keys")
			s.names = initFleet(t, s.dir, 4)
			archive := a45b5564Archive(s, "fleet-quorum-"+stage)
			if *releaseA45b5564 != "" {
				s.recordFleet(stage == "half")
				s.pack(archive)
			}
			s.unpack(archive)
			saved := s.savedByAll()
			if len(saved) < bigChunks/4 {
				t.Fatalf("the logs name only %d chunks that all peers saved", len(saved))
			}
			s.with(func() { s.saved, s.served, s.again = saved, 0, 0 })
			s.allow(-1)
			s.beginFleet("mete")
			for _, name := range s.names {
				s.peers[name].exits(s, 0)
				for file, want := range s.files {
					if !s.holds(filepath.Join(name, file), want) {
						t.Errorf("%s has a wrong copy of %s", name, file)
					}
				}
			}
			if s.again > 0 || stage == "finished" && s.bill() > 0 {
				t.Errorf("%d chunks were read, of which %d had been saved", s.bill(), s.again)
			}
		})
	}
}

func (s *shop) beginFleet(program string) {
	for _, name := range s.names {
		s.peers[name] = spawnProgram(s, program, s.dir, name, append([]string{"get", s.url, quorumRule, "--beta=0.25"}, peerArgs(name)...)...)
		s.Cleanup(s.peers[name].kill)
	}
}

func (s *shop) recordFleet(half bool) {
	if half {
		s.allow(bigChunks * 3 / 2) // two peers read each chunk
	}
	s.beginFleet(*releaseA45b5564)
	if half {
		until(func() bool { return len(s.savedByAll()) >= bigChunks/4 })
		s.signal(s.names, syscall.SIGTERM)
	}
	for _, p := range s.peers {
		<-p.ended
	}
}

// savedByAll returns the chunks of "big" that every peer's log calls saved.
func (s *shop) savedByAll() (all map[int]bool) {
	for _, name := range s.names {
		one := &shop{site: &site{peers: map[string]*process{"p0": s.peers[name]}}, saved: map[int]bool{}}
		if one.noteSaved(); all == nil {
			all = one.saved
		}
		maps.DeleteFunc(all, func(chunk int, _ bool) bool { return !one.saved[chunk] })
	}
	return all
}

// addSmallFilesAndSums gives the vault files that share packs, and writes the checksums of all its files.
func (s *shop) addSmallFilesAndSums() {
	for n := range 6 {
		s.set(fmt.Sprint("index/small", n), text(fmt.Sprint("small", n), 1)[:chunkSize-n])
	}
	var sums []byte
	for name, data := range s.files {
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
	}
	check(s, os.WriteFile(filepath.Join(s.dir, "sums"), sums, 0o644))
}

func a45b5564Archive(s *shop, name string) string {
	archive, err := filepath.Abs(filepath.Join("testdata/a45b5564", name+".tgz"))
	check(s, err)
	return archive
}

// pack moves the peers' outputs into an archive. It leaves out the notes that name a folder of the recording machine.
func (s *shop) pack(archive string) {
	check(s, os.WriteFile(filepath.Join(s.dir, "seed"), rosterSeed.Find(s.contents("fleet.json")), 0o644))
	check(s, os.MkdirAll(filepath.Dir(archive), 0o755))
	s.shell(`for log in p?.log; do grep '"event":"saved"' $log >saved || :; mv saved $log; done
		find out -name note-owner -delete -o -name note-disk -delete
		tar -czf '` + archive + `' --owner=0 --group=0 --numeric-owner out p?.log seed $(ls seal 2>/dev/null); rm -rf out`)
}

// unpack restores an archive, with the roster's seed.
func (s *shop) unpack(archive string) {
	s.shell("tar -xzf '" + archive + "' --no-same-owner")
	check(s, os.WriteFile(filepath.Join(s.dir, "fleet.json"), rosterSeed.ReplaceAllLiteral(s.contents("fleet.json"), s.contents("seed")), 0o644))
	for _, name := range s.names {
		s.peers[name] = &process{log: filepath.Join(s.dir, name+".log")}
	}
}
