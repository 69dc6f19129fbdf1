package main

import (
	"fmt"
	"strings"
	"testing"
)

// These tests take their commands from the manual's pages, and change only addresses, paths and sizes.

// A guideReader has the three hosts of roster.md.
type guideReader struct{ *reader }

func (r guideReader) step(words string) string { return r.quote("roster.md", words) }

func (r guideReader) everywhere(script ...string) {
	for _, host := range []string{"alpha", "beta", "gamma"} {
		r.on(host, strings.Replace(strings.Join(script, "\n"), "NAME=alpha", "NAME="+host, 1))
	}
}

// beginTheGuide takes its first three steps.
func beginTheGuide(t *testing.T) guideReader {
	vault := freeAddress()
	r := guideReader{newReader(t, "alpha:8400", vault, ":8400", vault, "alpha:7946", freeAddress(), "beta:7946", freeAddress(), "gamma:7946", freeAddress(), "200M", "1M")}
	r.on("alpha", r.step("mete fleet init"), r.step("| ssh"), r.step("mete vault public"), r.step("mete seal --from"))
	r.sees("alpha", "http://"+vault)
	r.everywhere(r.step("NAME=alpha"))
	r.on("alpha", r.step("mete plan http")+" >plan", "grep -e '"+r.step("-> seal")+"' plan", r.quote("faults.md", "mete plan --size"))
	return r
}

func TestTheGuidesAgentsWorkAsWritten(t *testing.T) {
	r := beginTheGuide(t)
	r.everywhere(r.step("mete agent http"))
	r.everywhere("until test -e data/current; do sleep 0.1; done", r.step("mete verify data/current"), "grep 'version 1' data/current/notes.txt")
	r.on("alpha", r.step("mete vault meter"), r.step("echo 'version 2'"), r.step("--wait 5m"))
	r.everywhere("grep 'version 2' data/current/notes.txt", "diff -r data/current/ ../alpha/public/release", r.step("kill '%mete agent'"))
	r.everywhere("wait $!")
}

func TestTheGuidesGetWorksAsWritten(t *testing.T) {
	r := beginTheGuide(t)
	for _, release := range []string{":", r.step("echo 'version 2'")} {
		r.on("alpha", release)
		r.everywhere(r.step("mete get http") + " &")
		r.everywhere("wait $!", "diff -r copy ../alpha/public/release")
	}
	r.on("alpha", r.step("kill '%mete vault'"), "wait")
}

func TestTheGuidesNightlySyncWorksAsWritten(t *testing.T) {
	addresses := []string{freeAddress(), freeAddress(), freeAddress(), freeAddress(), freeAddress(), freeAddress()}
	r := newReader(t, "s3://archive", "$HOMES/archive", "n1:7946", addresses[0], "n2:7946", addresses[1])
	step := func(words string) string { return r.quote("guide.md", words) }
	r.on("head", publishes("ref", 1), step("--peers 6"), step("mete fleet secret"))
	for n, address := range addresses {
		r.on(fmt.Sprint("n", n+1), "cp -p ../head/secret .", "export METE_LISTEN="+address, step("mete agent"))
	}
	for n := range addresses { // status cannot wait for a node that has yet to join
		r.on(fmt.Sprint("n", n+1), "until test -e data/current; do kill -0 $!; sleep 0.1; done")
	}
	const allHave = `for n in {1..6}; do test "$(tail -n 1 ../n$n/data/current/fasta/human/notes)" = %d; done`
	for n, change := range []string{":", publishes("ref", 2) + "\n" + step("--as 2027-01-09"), step("ref/ 2027-01-08")} {
		r.on("head", change, step("mete status"), fmt.Sprintf(allHave, 1+n%2))
	}
}

// publishes returns a script that makes a release in a folder. Only notes differs between releases.
func publishes(folder string, release int) string {
	return fmt.Sprintf(`(mkdir -p %[1]s/{fasta/human,gtf}; cd %[1]s; rm -f SHA256SUMS; test -e gtf/genes.gz || echo genes | gzip >gtf/genes.gz
		seq %[2]d >fasta/human/notes; sha256sum fasta/human/notes gtf/genes.gz >../sums; mv ../sums SHA256SUMS)`, folder, release)
}

func TestTheRecipesForStageWorkAsWritten(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ page, words, folder string }{
		{"../README.md", "mete stage s3://", "ref"},
		{"stage.md", "--out /data/ref", "ref"},
		{"stage.md", "YOUR-MACHINE", "ref"},
		{"stage.md", "--include '/fasta", "pub"},
		{"stage.md", "--seal pub.seal", "pub"},
		{"sources.md", "SHA256SUMS --files-from-checksums", "ref"},
	} {
		t.Run(c.words, func(t *testing.T) {
			vault := freeAddress()
			r := newReader(t, "YOUR-MACHINE:8400", vault, ":8400", vault, "https://mirror.example", "http://"+vault, "s3://archive/grch38", "http://"+vault+"/ref", "s3://archive", "http://"+vault,
				"n[1-5]", threeHosts, "n[1-40]", threeHosts, "/data/ref", "ref")
			serve, recipe := "mete vault . --listen :8400", r.quote(c.page, c.words)
			if own, rest, serves := strings.Cut(recipe, " &\n"); serves {
				serve, recipe = own, rest
			}
			r.on("head", publishes(c.folder, 1), serve+" &")
			r.sees("head", "http://"+vault)
			compare := fmt.Sprintf("for n in 1 2 3; do diff -r -x SHA256SUMS %[1]s ../127.0.0.$n/%[1]s; done", c.folder)
			r.on("head", recipe, compare, publishes(c.folder, 2), recipe, compare)
		})
	}
}

// newSlurmUser returns a reader in a job of one node, with a stand-in for srun.
func newSlurmUser(t *testing.T) *reader {
	r := newReader(t, "s3://archive", "$HOME/shared", "/shared", "$HOME/shared", "/scratch", "$HOME/scratch")
	r.on("head", "export METE_HOSTS=127.0.0.1", `printf '#!/bin/sh\nexec sh "$@"' >srun; chmod +x srun; PATH=$HOME:$PATH`)
	return r
}

func TestTheRecipeForAnEnvironmentWorksAsWritten(t *testing.T) {
	r := newSlurmUser(t)
	r.on("head", `micromamba() { mkdir -p /shared/env/bin; echo "echo $RELEASE >\$0.pyc" >/shared/env/bin/python; }`)
	for _, release := range []string{"first", "second"} {
		r.on("head", "RELEASE="+release, r.quote("stage.md", "micromamba create"), "grep $RELEASE /scratch/env/bin/python.pyc", `test "$(ls /scratch)" = env`)
	}
}

func TestTheRecipeForSlurmWorksAsWritten(t *testing.T) {
	r := newSlurmUser(t)
	r.on("head", publishes("shared/grch38", 1), `echo 'test -e "$1/SHA256SUMS" && touch analysed' >analyse`, r.quote("stage.md", "#SBATCH"), "test -e analysed")
}

func TestACopyOfAPlainFolderWorksAsWritten(t *testing.T) {
	r := newReader(t, "/shared/ref/", "./ref/")
	for release := 1; release <= 2; release++ {
		r.on("head", publishes("ref", release), r.quote("first-copy.md", "mete verify plain"), "diff -r ref plain")
	}
}

func TestAFleetWithNoRosterWorksAsWritten(t *testing.T) {
	r := newReader(t, "s3://archive/ref/", "./ref/", "mete.internal:7946", freeAddress(), "--members 50", "--members 1")
	secret, _, _ := strings.Cut(r.quote("fleets.md", "mete fleet secret"), "\n")
	r.on("node", publishes("ref", 1), secret, r.quote("fleets.md", "--marker SHA256SUMS")+" &")
	for _, release := range []string{":", publishes("ref", 2)} {
		r.on("node", release, "mete status --join mete.internal:7946 --secret secret --wait 5m", "diff -r ref data/current/")
	}
}

func TestTheFirstCopyWorksAsWritten(t *testing.T) {
	vault, first := freeAddress(), freeAddress()
	r := newReader(t, "https://mirror.example", "http://"+vault, "s3://archive/grch38/", "./public/ref/", "s3://archive/ref/", "../head/vault/", "n1:7946", first)
	step := func(words string) string { return r.quote("first-copy.md", words) }
	r.on("head", step("mkdir ref"), step("mete verify copy"), "diff -r ref copy",
		"echo more >ref/more; mete publish ./ref ./vault/ --as second", step("mete verify copy"), "diff -r ref copy",
		step("mete fleet secret"), publishes("public/ref", 1), step("--out grch38"), "diff -r public/ref grch38", "mete vault public --listen "+vault+" &")
	r.sees("head", "http://"+vault)
	r.on("head", step("--out mirrored"), "diff -r -x SHA256SUMS public/ref mirrored")
	hosts := map[string]string{"n1": first, "n2": freeAddress(), "n3": freeAddress()}
	for _, host := range []string{"n3", "n2", "n1"} { // the others meet only through n1, so none can finish and leave before all have begun
		r.on(host, "cp -p ../head/secret .", step("--members 3")+" --listen "+hosts[host]+" &")
		r.sees(host, "msg=starting")
	}
	for host := range hosts {
		r.on(host, "wait $!", "diff -r ../head/ref ref")
	}
}

func TestTheNightlySyncOfTheReadmeWorksAsWritten(t *testing.T) {
	first := freeAddress()
	r := newReader(t, "s3://archive", "$HOMES/archive", "/data/ref", "data", "n1:7946", first, "--members 6", "--members 2 --every 1s")
	step := func(words string) string { return r.quote("../README.md", words) }
	publish := step("mete publish")
	r.on("head", step("mete fleet secret"), publishes("ref", 1), strings.Replace(publish, "01-09", "01-08", 1))
	hosts := map[string]string{"n1": first, "n2": freeAddress()}
	for host, address := range hosts {
		r.on(host, "cp -p ../head/secret .", step("mete agent")+" --listen "+address+" &")
	}
	for n, change := range []string{":", publishes("ref", 2) + "\n" + publish, step("mete release")} {
		r.on("head", change, step("mete status"))
		for host := range hosts {
			r.on(host, fmt.Sprintf(`test "$(tail -n 1 data/current/fasta/human/notes)" = %d`, 1+n%2))
		}
	}
	for host := range hosts {
		r.on(host, "mete verify data/current", "kill $!", "wait $!")
	}
}

// The packed file never changes, so from the second release on it is a read-only hard link. The fourth prunes a version with the hook's file in it.
func TestTheHookWorksAsWritten(t *testing.T) {
	r := newReader(t)
	hook := strings.Split(r.quote("agents.md", "--hook 'gunzip"), "'")[1] + ` && echo unpacked $(cat "$1/gtf/genes") $(wc -l <"$1/fasta/human/notes")`
	r.on("node", publishes("ref", 1), "mete agent ./ref/ --out data --marker SHA256SUMS --hook '"+hook+"' &")
	r.sees("node", "unpacked genes 1")
	for release := 2; release <= 4; release++ {
		r.on("node", publishes("ref", release), "kill -USR1 $!")
		r.sees("node", fmt.Sprint("unpacked genes ", release))
	}
	r.on("node", `test "$(stat -c %h data/current/gtf/genes.gz)" -gt 1`, "diff -r -x genes ref data/current/", "kill $!", "wait $!")
}
