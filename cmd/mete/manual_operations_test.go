package main

import (
	"os/exec"
	"strings"
	"testing"
)

// These go on from manual_test.go, with the commands of an operator.

func needsProgram(t *testing.T, name string) {
	if _, err := exec.LookPath("/usr/bin/" + name); err != nil {
		t.Skip("needs " + name)
	}
}

func writes(name, text string) string { return "cat >" + name + " <<'END'\n" + text + "\nEND" }

func makesFleet() string {
	return "echo alpha " + freeAddress() + " eu | mete fleet init - --dir fleet"
}

func TestTheRecipesForFollowersWorkAsWritten(t *testing.T) {
	needsProgram(t, "openssl")
	r := newReader(t, "s3://archive/ref/", "$HOMES/alpha/ref/")
	lines := strings.Split(r.quote("fleets.md", "mete fleet trust --secret"), "\n")
	const newKey = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes "
	r.on("alpha", makesFleet(), strings.Split(r.quote("fleets.md", "mete fleet secret"), "\n")[0],
		newKey+"-subj /CN=ca -keyout ca.key -out ca.pem",
		newKey+"-subj /CN=job -keyout tls.key -out tls.crt -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE "+
			"-addext extendedKeyUsage=clientAuth,serverAuth -addext subjectAltName=URI:spiffe://example.org/batch/job",
		lines[0], lines[1], publishes("ref", 1), "export METE_FLEET=fleet/fleet.json METE_KEY=fleet/keys/alpha.key",
		"mete agent s3://archive/ref/ --out data --faults crash --marker SHA256SUMS &")
	for _, release := range []string{":", publishes("ref", 2)} {
		r.on("alpha", release, "mete status --wait 5m")
		for host, get := range map[string]string{"by-secret": lines[2], "by-certificate": lines[3]} {
			r.on(host, "cp ../alpha/{fleet/fleet.json,secret,tls.*} .", "METE_MARKER=SHA256SUMS METE_LINGER=0s "+get, "diff -r ../alpha/ref data")
		}
	}
}

func TestTheTablesOfDatasetsWorkAsWritten(t *testing.T) {
	r := newReader(t, "s3://archive/grch38/", "./ref/", "hf://example/model@main/", "./model/", "/data/", "data/",
		`hours = "22:00-06:00"`, "") // or the test would pass only at night
	r.on("node", writes("FILE", r.quote("agents.md", "[dataset.genome]")), publishes("ref", 1), publishes("model", 1), makesFleet(),
		"export METE_FLEET=fleet/fleet.json METE_KEY=fleet/keys/alpha.key METE_MARKER=SHA256SUMS METE_FAULTS=crash", r.quote("agents.md", "mete agent --config FILE")+" &")
	for _, release := range []string{":", publishes("ref", 2) + "\n" + publishes("model", 3)} {
		r.on("node", release, "mete status --config FILE --wait 5m", "diff -r ref data/genome/current/", "diff -r model data/weights/current/")
	}
}

func TestTheSystemdUnitsCommandWorksAsWritten(t *testing.T) {
	r := newReader(t, "/etc/mete/", "", "/var/lib/mete/", "", "https://releases.example", "")
	_, command, _ := strings.Cut(r.page("../deploy/mete.service"), "\nExecStart=")
	command, _, _ = strings.Cut(command, "\n")
	r.on("alpha", writes("mete.toml", r.page("../deploy/mete.toml")), makesFleet(), "cp fleet/fleet.json .; cp fleet/keys/* peer.key", publishes("ref", 1),
		"export VAULT_URL=./ref/ METE_MARKER=SHA256SUMS METE_FAULTS=crash", command+" &")
	for _, release := range []string{":", publishes("ref", 2)} {
		r.on("alpha", release, "mete status --config mete.toml --wait 5m", "diff -r ref data/current/")
	}
}

func TestTheRecipesForSealsAndDigestsWorkAsWritten(t *testing.T) {
	needsProgram(t, "b3sum")
	r := newReader(t, "/data/ref", "ref", "s3://archive/ref/", "./ref/", "https://vault.example/ref/", "./ref/")
	seals, digests := strings.Split(r.quote("sources.md", "mete seal --from /data"), "\n"), strings.Split(r.quote("output.md", "b3sum FILE"), "\n")
	for release, seal := range seals {
		r.on("node", publishes("ref", release+1), "METE_FAULTS=crash "+r.quote("sources.md", "mete plan https"), seal,
			"mete get ./ref/ --seal ref.seal --out TREE --json >events", `grep "blake3:$( (`+digests[1]+`) | cut -c1-64)\"" events`,
			"mete get ./ref/fasta/human/notes --out FILE --json >events", `grep "blake3:$(`+digests[0]+` | cut -c1-64)\"" events`)
	}
}
