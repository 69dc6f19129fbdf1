package main

import (
	"crypto/ed25519"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/evidence"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/source"
	"mete/internal/wire"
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

func TestTheOverridesWorkAsWritten(t *testing.T) {
	needsProgram(t, "setfacl")
	r := newReader(t, "group=lab", "group=$(id -g)", "alice", "0")
	if exec.Command("setfacl", "-m", "u:0:rx", r.dir+"/bin").Run() != nil {
		t.Skip("needs a disk with access lists")
	}
	get := "mete publish ./ref ./vault/ --as r$((++release)); mete get ./vault/ --release current --out NAME"
	r.on("node", "mkdir -p ref/raw; (cd ref; touch notes raw/reads raw/README 'two words.txt')", get,
		"cat >"+strings.TrimPrefix(r.quote("permissions.md", ".mete/overrides"), "DIR/")+" <<END\n"+r.quote("permissions.md", "group=lab")+"\nEND")
	for _, change := range []string{":", "echo new | tee ref/notes ref/raw/* ref/two*"} {
		r.on("node", change, get, `test "$(cd NAME; stat -c %a . notes raw raw/reads raw/README | xargs)" = '750 640 700 600 640'`,
			"getfacl -n NAME/two* >acl; grep -x user:0:r-- acl; grep -x group::--- acl")
	}
}

// The test plays a liar that signs a forged piece, and the member that catches it.
func TestTheCheckOfEvidenceWorksAsWritten(t *testing.T) {
	vault := freeAddress()
	r := newReader(t, "https://vault.example", "http://"+vault, "/data/", "../")
	r.on("node", "mkdir public; printf true >public/ref.tar; printf 'liar 127.0.0.1:1 eu\\nwitness 127.0.0.1:2 eu\\nother 127.0.0.1:3 eu' | mete fleet init - --dir .",
		"mete vault public --listen "+vault+" &")
	r.sees("node", "http://"+vault)
	home, dossiers := filepath.Join(r.dir, "node"), filepath.Join(r.dir, ".ref.tar.mete-evidence")
	roster, err := fleet.Load(fleet.RosterPath(home))
	check(t, err)
	from, err := source.New(t.Context(), fmt.Sprintf("http://%s/ref.tar", vault), source.Options{})
	check(t, err)
	listing, err := from.List(t.Context())
	check(t, err)
	j, err := job.New(job.Spec{Roster: roster.ID(), Peers: 3, Files: dataset.ListOf(listing.Files), ChunkSize: chunkSize, Rule: job.Quorum,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.34, Liars: 0.34, Risk: 1e-9}})
	check(t, err)
	member := func(name string) *ledger.Notary {
		key, err := fleet.LoadKey(fleet.KeyPath(home, name))
		check(t, err)
		self, _ := roster.Find(key.Public().(ed25519.PublicKey))
		return &ledger.Notary{Job: j, Keys: make([]ed25519.PublicKey, 3), Self: self, Key: key}
	}
	forged := j.Leaves(0, []byte("fake"))
	_, err = evidence.Write(dossiers, j, "liar", &wire.Evidence{Offence: wire.Forgery, Leaf: forged[0], Proof: j.Prove(0, forged),
		Claims: []wire.Claims{*member("liar").SignClaims(0, []wire.Claim{{Root: j.RootOfLeaves(0, forged)}})}, Truth: member("witness").Testify(0, j.Leaf(0, []byte("true")))})
	check(t, err)
	check(t, exec.Command("chmod", "-R", "a+rX", dossiers).Run())
	r.on("node", r.quote("troubleshooting.md", "mete evidence check")+" >verdict", "grep '^proved *liar signed a forged piece' verdict")
}
