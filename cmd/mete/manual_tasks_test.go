package main

import (
	"fmt"
	"strings"
	"testing"
)

// These go on from manual_test.go, with the tasks of somebody who has published a release.

// newPublisher returns a reader whose host "head" has published the release 2027-01-08, and has made a secret.
// A short --every only makes the agents notice a release sooner.
func newPublisher(t *testing.T, names ...string) *reader {
	r := newReader(t, append(names, "s3://archive", "$HOMES/archive", "/data/ref", "$HOME/data/ref", "mete agent ", "METE_EVERY=1s mete agent ")...)
	r.on("head", publishes("ref", 1), "echo '>chr1' >ref/genome.fa", r.quote("guide.md", "--peers 6"), r.quote("guide.md", "mete fleet secret"))
	return r
}

// untilShell returns a script that waits for a test to pass, and fails if the last command in the background has exited.
func untilShell(test string) string {
	return "until " + test + "; do kill -0 $!; sleep 0.05; done 2>/dev/null"
}

func showsRelease(release string) string {
	return fmt.Sprintf(`test "$(readlink data/ref/current)" = releases/%s`, release)
}

func TestMovingFromRsyncWorksAsWritten(t *testing.T) {
	r := newPublisher(t, "n1:7946", freeAddress(), "--members 40", "--members 1")
	step := func(words string) string { return r.quote("rsync.md", words) }
	r.on("head", "head -c 3M /dev/urandom >ref/large", "mkdir data; cp -a ref data/ref-rsync; echo stale >data/ref-rsync/genome.fa", "rm -rf ../archive",
		step("mete publish"), step("--reuse /data"), step("mete status"), `grep 'msg=done.* reused="3.1 MB"' agent.log`, step("rm -rf"), "diff -r ref data/ref-rsync/",
		publishes("ref", 2), r.quote("guide.md", "--as 2027-01-09"), step("mete status"), "diff -r ref data/ref-rsync/")
}

func TestTheRecipesForAgentsWorkAsWritten(t *testing.T) {
	r := newPublisher(t, "mete agent ...", "METE_EVERY=1s mete agent $HOMES/archive/ref/ --release current --out data/ref --keep 2")
	step := func(words string) string { return r.quote("agents.md", words) }
	publish := func(day int) string {
		return fmt.Sprintf("%s\nmete publish ./ref s3://archive/ref/ --as 2027-01-%d", publishes("ref", day), day)
	}
	r.on("head", `printf '#!/bin/sh\ngrep chr "$2" >"$2.fai"' >samtools; printf '#!/bin/sh\ntest -e "${2%%/nt}/genome.fa.fai"' >blastn; chmod +x samtools blastn; PATH=$HOME:$PATH`,
		step("--prepare 'samtools")+strings.TrimPrefix(step("--fresh 24h"), "mete agent ...")+" 2>log &", untilShell(showsRelease("2027-01-08")), step("mete run /data"), step("flock -s"))
	r.on("head", publish(10), untilShell(showsRelease("2027-01-10")), step("ln -s releases"), untilShell("grep 'does not lead to the latest' log"), showsRelease("2027-01-08"),
		"rm data/ref/current", untilShell(showsRelease("2027-01-10")), publish(11), untilShell(showsRelease("2027-01-11")), publish(12), untilShell(showsRelease("2027-01-12")))
	r.on("head", `test -e "$version/genome.fa"; exec 9<&-`, untilShell(`! test -e "$version"`),
		"echo broken >ref/genome.fa", publish(13), untilShell("grep rejected log"), showsRelease("2027-01-12"), "grep 2027-01-12 data/ref/history.jsonl")
}

func TestAddingAndWatchingNodesWithASecretWorksAsWritten(t *testing.T) {
	first, page := freeAddress(), freeAddress()
	r := newPublisher(t, "mete.internal:7946", first, "n1:7946", first, "n2:7946", first, "--members 50", "--members 1", "members = 6", "members = 1",
		"--web 7947", "--web "+page, "/etc/mete/", "", "/var/lib/mete/", "")
	_, agent, _ := strings.Cut(r.quote("fleets.md", "--members 50"), "\n")
	start, wait, _ := strings.Cut(r.quote("deployment.md", "--config /etc/mete/mete.toml &"), "\n")
	counts := func(nodes int) string {
		return fmt.Sprintf("%s | grep 'Nodes  *%d current, 0 behind, 0 rejected, 0 down'", r.quote("monitoring.md", "--tolerate 1%"), nodes)
	}
	r.on("head", writes("mete.toml", r.quote("deployment.md", "members = 6")), "METE_LISTEN="+first+" "+start, wait)
	r.on("added", "cp -p ../head/secret .", agent+" --listen "+freeAddress()+" &", untilShell("test -e data/current"), untilShell(counts(2)), r.quote("troubleshooting.md", "--all"), "kill $!; wait $!")
	r.on("head", publishes("ref", 2), r.quote("guide.md", "--as 2027-01-09"), counts(1), "diff -r ref data/current/", r.quote("monitoring.md", "--web 7947"),
		untilShell(answers(page, "/metrics", `standing="current"} 1`)))
}

func TestChangingARosterWorksAsWritten(t *testing.T) {
	r := newPublisher(t, "alpha:7946", freeAddress(), "beta:7946", freeAddress(), "gamma:7946", freeAddress(), "delta:7946", freeAddress())
	start := func(host string) {
		r.on(host, "mete agent s3://archive/ref/ --release current --out data --fleet ../head/fleet/fleet.json --key ../head/fleet/keys/"+host+".key &")
	}
	const wait = "mete status --fleet fleet/fleet.json --key fleet/keys/alpha.key --wait 5m"
	r.on("head", r.quote("roster.md", "mete fleet init"))
	for _, host := range []string{"alpha", "beta", "gamma"} {
		start(host)
	}
	r.on("head", wait, r.quote("fleets.md", "mete fleet add"))
	start("delta")
	r.on("head", wait, "diff -r ref ../delta/data/current/")
}
