package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// These go on from manual_test.go, with deployment.md and the files in deploy/. Stand-ins play systemd and Kubernetes.

// newDeployer returns a reader on whose host "alpha" the system's folders are below the home folder, and the vault is the folder ref.
func newDeployer(t *testing.T, names ...string) *reader {
	r := newReader(t)
	home := r.dir + "/alpha"
	for _, folder := range []string{"/etc/", "/usr/local/", "/var/lib/", "/secret/", "/roster/", "/key/", "/state", "/mete/data"} {
		names = append(names, folder, home+folder)
	}
	r.names = strings.NewReplacer(append(names, "s3://archive/ref/", home+"/vault/", "s3://archive/grch38/", home+"/ref/", "https://releases.example", "")...)
	r.on("alpha", publishes("ref", 1), "mkdir deploy")
	return r
}

// matches returns what a pattern's groups find in a file of deploy/.
func (r *reader) matches(file, pattern string) (groups [][]string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(r.page("../deploy/"+file), -1) {
		groups = append(groups, match[1:])
	}
	if groups == nil {
		r.Fatalf("deploy/%s has no %s", file, pattern)
	}
	return groups
}

// answers returns a command that succeeds if a page's answer has some text.
func answers(address, path, text string) string {
	return fmt.Sprintf(`(exec 3<>/dev/tcp/%s; printf 'GET %s HTTP/1.0\r\nHost: localhost\r\n\r\n' >&3; grep '%s' <&3)`, strings.Replace(address, ":", "/", 1), path, text)
}

func TestTheStepsForSystemdWorkAsWritten(t *testing.T) {
	first := freeAddress()
	r := newDeployer(t, "n1:7946", first, "n2:7946", first, "members = 6", "members = 1", "-o mete", "-o $EUID")
	unit := func(key string) string { return r.matches("mete.service", `(?m)^`+key+`=(.*)`)[0][0] }
	_, wait, _ := strings.Cut(r.quote("deployment.md", "--config /etc/mete/mete.toml &"), "\n")
	r.on("alpha", "mkdir -p /usr/local/bin /etc/systemd/system; touch deploy/mete.service; echo 'exec "+r.dir+`/bin/mete "$@"' >mete`, "useradd() { :; }",
		fmt.Sprintf(`systemctl() { (set -a; . %s; PATH=/usr/local/bin:$PATH METE_LISTEN=%s; exec %s) & }`, unit("EnvironmentFile"), first, unit("ExecStart")),
		writes("mete.toml", r.quote("deployment.md", "members = 6")), r.quote("guide.md", "--peers 6"), r.quote("guide.md", "mete fleet secret"),
		r.quote("deployment.md", "systemctl enable"), wait, "diff -r ref "+r.quote("deployment.md", "/var/lib/mete/data/current")+"/")
}

// containers returns a command for each container of a DaemonSet, with the variables that the agent's container gets.
func (r *reader) containers(file string) (commands []string) {
	variables := "export METE_MARKER=SHA256SUMS" // so that the agent need not wait for the vault to settle
	for _, pair := range append(r.matches(file, `(?m)^  ([A-Z_]+): (\S+)`), r.matches(file, `(?m)^ *- \{name: ([A-Z_]+), value: (\S+)\}`)...) {
		variables += fmt.Sprintf(" %s=%s", pair[0], pair[1])
	}
	for _, args := range r.matches(file, `args: \[(.*)\]`) {
		commands = append(commands, "mete "+strings.NewReplacer(",", "", "(", "{", ")", "}").Replace(args[0]))
	}
	last := len(commands) - 1
	commands[last] = fmt.Sprintf("(%s; exec %s) &", variables, commands[last])
	return commands
}

// readsAsAPod waits for the DaemonSet's probe, and then runs the containers of reader-pod.yaml.
func (r *reader) readsAsAPod(file, metrics string) {
	r.on("alpha", untilShell(answers(metrics, r.matches(file, `httpGet: \{path: (\S+),`)[0][0], " 200 ")), "diff -r ref /var/lib/mete/data/current/", "ln -s var/lib/mete .")
	for _, script := range r.matches("reader-pod.yaml", `command: \[sh, -c, "(.*)"\]`) {
		r.on("alpha", "sh -c '"+script[0]+"' >listed")
	}
	r.on("alpha", "grep -x notes listed")
}

// podAddress returns a free port, and an address at which a kubelet would probe it. A port that listens only on 127.0.0.1 refuses that.
func podAddress() (port, address string) {
	port = freeAddress()
	port = port[strings.LastIndex(port, ":"):]
	return port, "127.0.0.2" + port
}

func TestTheDaemonSetWorksAsWritten(t *testing.T) {
	needsProgram(t, "flock")
	port, metrics := podAddress()
	r := newDeployer(t, ":7948", port, "mete:7946", freeAddress(), `MEMBERS="8"`, "MEMBERS=1")
	r.on("alpha", `kubectl() { test "$1" = apply || install -D -m 400 /dev/stdin /secret/secret; }`, r.quote("deployment.md", "kubectl create secret"), r.containers("daemonset.yaml")[0])
	r.readsAsAPod("daemonset.yaml", metrics)
}

func TestTheDaemonSetWithARosterWorksAsWritten(t *testing.T) {
	needsProgram(t, "flock")
	port, metrics := podAddress()
	r := newDeployer(t, ":7948", port)
	pod := r.containers("daemonset-roster.yaml")
	r.on("alpha", "mkdir /key/ /roster/; echo alpha "+freeAddress()+" eu >hosts.txt",
		`kubectl() { case $1 in apply) `+pod[0]+` >log 2>&1;; get) echo mete-x alpha;; logs) cat log;; create) cp "${4#*=}" /roster/;; esac; }`,
		r.quote("deployment.md", "mete fleet rekey"), "export METE_FAULTS=crash", pod[1])
	r.readsAsAPod("daemonset-roster.yaml", metrics)
}
