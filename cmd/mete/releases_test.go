package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/event"
)

func TestTheManualsPageOnReleasesWorksAsWritten(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip(err)
	}
	r := newReader(t, "/srv/www/ref", "$HOME/www/ref")
	step := func(words string) string { return r.quote("releases.md", words) }
	r.on("alpha", `mkdir -p ref/fasta ref/'a b'/nothing; cd ref; seq 90000 >fasta/genome.fa; : >empty; echo tool >-tool; chmod 750 ./-tool fasta
		seq 3000 >$'back\\slash\ttab %s\nnewline\n'; echo dot >.hidden; ln -s $'odd\ttarget' link; ln -s -- -tool dash; cd ..`,
		"mete publish ./ref /srv/www/ref/ --as 2027-01-08; echo more >ref/more", step("--peers 800"), "cp -a ref published; rm ref/more",
		step("mete release /srv/www/ref/ 2027-01-08"), step("--to 'n[1-2]'"), step("--forget 2027-01-08"))
	r.on("alpha", `rm /srv/www/ref/mete-repository.json; (`+step("od -An")+`)`, "mv ref later; cp -a published ref",
		`echo damage | dd of="$(find /srv/www/ref/data -size +500k)" conv=notrunc`, `if mete get /srv/www/ref/ --release current --out copy; then exit 1; fi`,
		step("2027-01-09 --rehash"), "mete get /srv/www/ref/ --release current --out copy")
	r.on("alpha", step("list=$(fetch"), step("bytes $(awk"), "cmp genome.fa published/fasta/genome.fa", step("tac index.tsv"),
		`diff -r --no-dereference published "$name"`,
		`describe() (cd "$1"; find . -type f -printf '%p %m %Ts\n' -o -printf '%p %m\n' | sort); diff <(describe published) <(describe "$name")`)
	if _, err := exec.LookPath("b3sum"); err == nil {
		r.on("alpha", `sum=$(cd "$name"; `+step("xargs -0r b3sum")+`)`, `fetch "$list" | grep "blake3:${sum%% *}"`)
	}
}

// The backup is copied back with new times, over a repository that has since gained releases and lost its pointer.
func TestTheManualsRecipesForBackupAndRestoreWorkAsWritten(t *testing.T) {
	for _, program := range []string{"jq", "rsync"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	r := newReader(t, "/srv/www/ref", "$HOME/www/ref", "/backup/ref", "$HOME/backup/ref")
	backUp, restore := "("+r.quote("releases.md", "rsync -a")+")", "("+r.quote("releases.md", "od -An")+")"
	const publish = `publish() { for name; do mkdir -p ref; echo $name >ref/name; mete publish ./ref /srv/www/ref/ --as $name; done; }`
	const copies = `copies() { url=$1; shift; for name; do mete get $url --release $name --out copy; grep -x $name copy/name; done; }`
	r.on("alpha", publish, copies, "publish e1 e2 e3", backUp, "publish 2027-01-09", backUp, "copies /backup/ref/ e1 2027-01-09",
		"publish r2 r3", "for name in e1 e2; do mete release /srv/www/ref/ --forget $name; done",
		"rm /srv/www/ref/mete-repository.json; cp -r /backup/ref/. /srv/www/ref",
		"if mete release /srv/www/ref/ --forget e3; then exit 1; fi", restore,
		"mete release /srv/www/ref/ --forget e3", "copies /srv/www/ref/ 2027-01-09 r2 r3",
		"mete publish ./ref /backup/ref/ --as next", "mete release /backup/ref/ --forget e1")
}

// Later objects take the pointer's owner and group, so a pointer of root's own would shut out the publisher and the web server.
func TestAPointerThatRootRestoresHasTheRepositorysOwnerAndGroup(t *testing.T) {
	if _, err := exec.LookPath("jq"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and jq")
	}
	r := newReader(t)
	r.on("alpha", "mkdir ref; echo data >ref/file; mete publish ./ref ./repo/ --as one; rm repo/mete-repository.json")
	recipe := strings.NewReplacer("/srv/www/ref", filepath.Join(r.dir, "alpha/repo"), "mete release", ":").Replace(r.quote("releases.md", "od -An"))
	if out, err := exec.Command("bash", "-ec", recipe).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	r.on("alpha", `test "$(stat -c %u:%g repo/mete-repository.json)" = "$(stat -c %u:%g repo)"`)
}

func TestStageCopiesARelease(t *testing.T) {
	f := serveOneFile(t)
	check(t, os.Mkdir(filepath.Join(f.dir, "ref"), 0o755))
	for _, name := range []string{"old", "new"} {
		f.write("ref/notes", name)
		spawn(t, f.dir, "publish-"+name, "publish", "ref", "./repo", "--as", name, "--chunk-size", "1000").exits(t, 0)
	}
	f.write("fake ssh", fakeSSH)
	for release, want := range map[string]string{"current": "new", "old": "old"} {
		p := f.start("stage-"+release, "stage", "./repo", "--release", release, "--out", release, "--hosts", threeHosts, "--launcher", "sh 'fake ssh'", "--patience", "1h")
		p.exits(t, 0)
		for _, host := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"} {
			if got, _ := os.ReadFile(filepath.Join(f.dir, host, release, "notes")); string(got) != want || hostEvents(p, event.Start)[host][0].Rule != "seal" {
				t.Errorf("%s has %q for %s:\n%s", host, got, release, p.output())
			}
		}
	}
}

// The repository in testdata was written by the first mete that had them, and must never be made anew. Every later mete reads it and adds to it.
func TestARepositoryOfFormat1StillWorks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	archive, err := filepath.Abs("testdata/repository-1.tar.gz")
	check(t, err)
	shell(t, `set -e; cd '%s'; umask 022; tar -xpzf '%s'
		for name in mon tue; do mete get ./repo --release $name --out got-$name; diff -r --no-dereference $name got-$name; done
		mete publish mon ./repo --as mon
		mete publish tue ./repo --as wed --json | grep '"uploaded":0}'
		if mete publish tue ./repo --as sun; then exit 1; fi
		for name in mon tue killed; do mete release ./repo --forget $name; done
		mete get ./repo --release current --out got; diff -r --no-dereference tue got`, dir, archive)
}
