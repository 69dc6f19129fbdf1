package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// These tests change the roster, the seed, the rule or the seal under an agent, and leave the data alone.

// inUse returns the folder that a job would enter now with 'cd -P current'.
func (k *keeper) inUse() string {
	k.Helper()
	folder, err := filepath.EvalSymlinks(filepath.Join(k.dir, "out/p0/current"))
	check(k, err)
	return folder
}

func (k *keeper) seal(flags ...string) {
	k.run(append([]string{"seal", k.url, "--out", "seal", "--chunk-size", fmt.Sprint(chunkSize)}, flags...)...)
	check(k, os.Rename(filepath.Join(k.dir, "seal"), filepath.Join(k.data, ".mete.seal")))
}

func TestNewTermsForTheSameDataCostNoJobItsFiles(t *testing.T) {
	k := newKeeper(t)
	rekey := func() { k.run("fleet", "rekey", "p0") }
	flags := func(flags ...string) func() {
		return func() { k.flags = append([]string{"--keep", "1", "--hook", indexing}, flags...) }
	}
	unseal := func() { check(t, os.Remove(filepath.Join(k.data, ".mete.seal"))) }
	var jobs []*os.Root
	for n, change := range []func(){flags(), rekey, flags("--seed", "other"), func() { k.seal() }, rekey, unseal,
		flags("--faults", "byzantine"), rekey, rekey, rekey, flags("--faults", "byzantine", "--rule", "direct"), flags()} {
		change()
		p := k.agent()
		if p.await(t, `"switched"`, 1); n == 0 {
			p.await(t, "the hook succeeded", 1)
		}
		p.kill()
		k.expect("out/p0/current/idx/db.idx", "A")
		k.expect("runs", "A")
		job, err := os.OpenRoot(k.inUse())
		check(t, err)
		defer job.Close()
		jobs = append(jobs, job)
		for began, job := range jobs {
			byFolder, _ := job.ReadFile("db")
			byPath, _ := os.ReadFile(filepath.Join(job.Name(), "db"))
			if string(byFolder) != "A" || string(byPath) != "A" {
				t.Fatalf("change %d took the files of the job that began after change %d", n, began)
			}
		}
		if folders := k.folders(); len(folders) > 2 {
			t.Fatalf("after change %d the same data has the folders %v", n, folders)
		}
	}
}

// The seal tells the modes, which the web server's listing does not, so the data does need a new folder.
func TestALateSealThatBringsModesLeavesTheFolderInUse(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("a"))
	agent := s.startAgent("--trust-mtime", "--keep", "1")
	agent.await(t, `"switched"`, 1)
	inUse, err := filepath.EvalSymlinks(filepath.Join(s.dir, "out/p0/current"))
	check(t, err)
	s.seal("--from", "data")
	agent.await(t, `"switched"`, 2)
	if _, err := os.Stat(filepath.Join(inUse, "a")); err != nil {
		t.Error(err)
	}
}

func TestAFolderThatStaysInUseUnderANewJobIsStillLookedAfter(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]string{
		"it is removed":      `rm -r "$(realpath out/p0/current)"`,
		"a file is replaced": `printf B > other && mv -f other out/p0/current/db`,
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, "--scrub", "1s")
			p := k.agent()
			p.await(t, `"switched"`, 1)
			first := k.inUse()
			k.seal()
			if p.await(t, `"switched"`, 2); k.inUse() != first {
				t.Fatal("the link was moved, though the data is the same")
			}
			k.shell(damage)
			p.await(t, `"switched"`, 3)
			k.expect("out/p0/current/db", "A")
		})
	}
}

func TestARosterThatKeepsChangingHoldsUpNoSync(t *testing.T) {
	k := newKeeper(t, "--settle", "2s")
	p := k.agent()
	p.await(t, "waiting for it to settle", 1) // an agent that starts between the new key and the new roster rightly exits
	// A job's first sign is its state folder. On a slow disk, the next roster replaces every job before it has logged anything.
	begun := func() bool {
		jobs, _ := os.ReadDir(filepath.Join(k.dir, "out/p0/versions"))
		return len(jobs) > 0
	}
	for deadline := time.Now().Add(hung); !begun(); {
		if time.Now().After(deadline) {
			t.Fatalf("no sync begins:\n%s", p.output())
		}
		if bytes.Contains(p.output(), []byte("keeps changing")) || p.gone() {
			t.Fatalf("the vault is blamed:\n%s", p.output())
		}
		k.run("fleet", "rekey", "p0")
		time.Sleep(50 * time.Millisecond)
	}
	p.await(t, `"switched"`, 1)
}
