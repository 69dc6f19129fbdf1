package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
)

func TestADetachedGetKeepsSettingsThatCameThroughAPipe(t *testing.T) {
	f := serveOneFile(t)
	get := exec.Command("mete", "get", f.vault.url("p0"), "--out", "copy", "--detach", "--config", "/dev/stdin")
	get.Dir, get.Env, get.WaitDelay = f.dir, environment(t), hung
	get.Stdin = strings.NewReader("sha256 = '" + strings.Repeat("0", 64) + "'")
	if said, _ := get.CombinedOutput(); get.ProcessState.ExitCode() != 1 || !regexp.MustCompile(`(?i)sha-?256|checksum`).Match(said) {
		t.Fatalf("%v, though the settings give another hash:\n%s", get.ProcessState, said)
	}
}

func TestStageKeepsAPathThatIsNotUTF8(t *testing.T) {
	f := serveOneFile(t)
	f.stage("--hosts", "127.0.0.1", "--out", "donn\xe9es").exits(t, 0)
	f.isAt("127.0.0.1/donn\xe9es")
}

// Each case gives a host variables of its own that would outrank, or spoil, those that stage sends.
func TestAHostAsksTheStoreAsTheOperatorWould(t *testing.T) {
	t.Parallel()
	const role = "arn:aws:iam::123456789012:role/reader"
	const assumes = "role_arn=" + role + "\nsource_profile=default\nexternal_id=ours\n"
	const keys = "AWS_ACCESS_KEY_ID=SENT AWS_SECRET_ACCESS_KEY=s "
	for name, c := range map[string]struct{ operator, host, want string }{
		"endpoint":            {keys + "AWS_ENDPOINT_URL=STORE/ours", "AWS_ENDPOINT_URL_S3=STORE/theirs", "^/ours/"},
		"region":              {keys + "AWS_ENDPOINT_URL=STORE AWS_DEFAULT_REGION=eu-west-1", "AWS_REGION=us-west-2", "/eu-west-1/"},
		"session":             {keys + "AWS_ENDPOINT_URL=STORE", "AWS_SESSION_TOKEN=theirs", "=SENT/.* token=$"},
		"anonymous":           {keys + "AWS_ENDPOINT_URL=STORE", "METE_S3_ANONYMOUS=1", "=SENT/"},
		"profile":             {"METE_CREDENTIALS=credentials AWS_PROFILE=project AWS_ENDPOINT_URL=STORE", "", "=PROJECT/"},
		"default profile":     {"METE_CREDENTIALS=credentials AWS_ENDPOINT_URL=STORE", "AWS_PROFILE=project", "=DEFAULT/"},
		"profile's endpoint":  {"METE_CREDENTIALS=credentials AWS_PROFILE=project AWS_CONFIG_FILE=config", "AWS_ENDPOINT_URL=STORE/theirs", "^/ours/.*=PROJECT/.*/eu-north-1/"},
		"profile's role":      {"METE_CREDENTIALS=credentials AWS_PROFILE=reader AWS_CONFIG_FILE=config AWS_ENDPOINT_URL=STORE", "", "=ROLE/"},
		"role beside keys":    {"METE_CREDENTIALS=credentials AWS_PROFILE=project AWS_CONFIG_FILE=roles AWS_ENDPOINT_URL=STORE", "", "=ROLE/"},
		"the host's own role": {"METE_CREDENTIALS=credentials AWS_PROFILE=project AWS_CONFIG_FILE=config AWS_ENDPOINT_URL=STORE", "AWS_CONFIG_FILE=../roles", "=PROJECT/"},
		"the host's own keys": {"AWS_PROFILE=project AWS_ENDPOINT_URL=STORE", "AWS_ACCESS_KEY_ID=OWN AWS_SECRET_ACCESS_KEY=s", "=OWN/"},
	} {
		t.Run(name, func(t *testing.T) {
			f := serveOneFile(t)
			var asked atomic.Value
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.FormValue("RoleArn") == role && r.FormValue("ExternalId") == "ours" && strings.Contains(r.Header.Get("Authorization"), "=DEFAULT/") {
					io.WriteString(w, `<AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>ROLE</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
						<SessionToken>t</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`)
					return
				}
				asked.Store(r.URL.Path + " " + r.Header.Get("Authorization") + " token=" + r.Header.Get("X-Amz-Security-Token"))
				w.WriteHeader(http.StatusNotFound)
			}))
			defer store.Close()
			variables := func(list string) string {
				return strings.ReplaceAll("AWS_EC2_METADATA_DISABLED=true AWS_ENDPOINT_URL_STS=STORE "+list, "STORE", store.URL)
			}
			f.write("credentials", "[default]\naws_access_key_id=DEFAULT\naws_secret_access_key=s\n[project]\naws_access_key_id=PROJECT\naws_secret_access_key=s\n")
			f.write("config", "[profile project]\nregion=eu-north-1\nendpoint_url="+store.URL+"/ours\n[profile reader]\n"+assumes)
			f.write("roles", "[profile project]\n"+assumes)
			f.write("ssh", strings.Replace(fakeSSH, "env -i", "env -i "+variables(c.host), 1))
			p := spawnProgram(t, "sh", f.dir, "stage", "-c", `exec env -i PATH="$PATH" `+variables(c.operator)+
				" mete stage s3://bucket/data --out copy --hosts 127.0.0.1 --launcher 'sh ssh'")
			p.exits(t, 1)
			if got, _ := asked.Load().(string); !regexp.MustCompile(c.want).MatchString(got) {
				t.Errorf("the store was asked %q, want %q:\n%s", got, c.want, p.output())
			}
		})
	}
}
