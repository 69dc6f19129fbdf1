package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"mete/internal/source"
	"mete/internal/source/s3"
	"mete/internal/stage"
	"mete/internal/textfile"
)

// vaultVariables are those that a source with this scheme reads. ssh would not pass them on.
// Variables that outrank or complete each other form a group. A host that is sent one of a group is sent them all,
// the unset ones too, so that none of its own can change what they mean.
var vaultVariables = map[string]struct {
	credentials []string // the group that --credentials also belongs to
	others      [][]string
}{
	"http":  {credentials: []string{source.CredentialsEnv}},
	"https": {credentials: []string{source.CredentialsEnv}},
	"s3": {
		[]string{source.AnonymousEnv, "AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_SESSION_TOKEN"},
		[][]string{awsRegion, awsEndpoint, {"AWS_ENDPOINT_URL_STS"}, {"AWS_EC2_METADATA_DISABLED"}},
	},
	"gs": {[]string{"METE_GCS_ANONYMOUS"}, [][]string{{"STORAGE_EMULATOR_HOST"}, {"GOOGLE_CLOUD_PROJECT"}}},
	"az": {
		[]string{azureConnection, "AZURE_STORAGE_KEY", "AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_ANON", "AZURE_CLIENT_SECRET"},
		[][]string{{azureConnection, azureAccount}, {"AZURE_TENANT_ID"}, {"AZURE_CLIENT_ID"}, {"AZURE_TOKEN_CREDENTIALS"}},
	},
	"hf": {[]string{"HF_TOKEN", "HUGGING_FACE_HUB_TOKEN"}, [][]string{{"HF_ENDPOINT"}}},
}

const (
	azureConnection = "AZURE_STORAGE_CONNECTION_STRING"
	azureAccount    = "AZURE_STORAGE_ACCOUNT"
)

var (
	awsRegion   = []string{"AWS_REGION", "AWS_DEFAULT_REGION"}
	awsEndpoint = []string{"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"}
)

// sendEnvironment gives a task the variables with which a host reaches these locations as this machine would.
func sendEnvironment(ctx context.Context, task *stage.Task, locations ...string) error {
	sent := sentVariables{}
	task.Env = sent
	credentials, hasFile := task.Files["credentials"]
	var usesS3 bool
	for _, location := range locations {
		scheme, _, _ := strings.Cut(strings.ToLower(location), "://")
		variables := vaultVariables[scheme]
		if usesS3 = usesS3 || scheme == "s3"; hasFile || anySet(variables.credentials) {
			sent.add(variables.credentials...)
		}
		for _, group := range variables.others {
			if anySet(group) {
				sent.add(group...)
			}
		}
	}
	if !usesS3 || !hasFile { // without the file, hosts use their own profiles
		return nil
	}
	err := sent.addProfile(ctx, &credentials)
	task.Files["credentials"] = credentials
	return err
}

// sentVariables are a stage.Task's Env.
type sentVariables map[string]string

func (sent sentVariables) add(group ...string) {
	for _, name := range group {
		sent[name] = os.Getenv(name)
	}
}

func anySet(group []string) bool {
	return slices.ContainsFunc(group, func(name string) bool { return os.Getenv(name) != "" })
}

// addProfile completes a file of AWS credentials with what the config file says of the profile in use.
func (sent sentVariables) addProfile(ctx context.Context, credentials *stage.File) (err error) {
	if credentials.Data, err = io.ReadAll(textfile.NewReader(bytes.NewReader(credentials.Data))); err != nil {
		return fmt.Errorf("--credentials: %w", err)
	}
	file, err := credentials.Open() // its own path may be a pipe's
	if err != nil {
		return err
	}
	defer file.Close()
	path := fmt.Sprint("/dev/fd/", file.Fd())
	credentials.Data = append(s3.Roles(ctx, path), credentials.Data...)
	sent.add("AWS_PROFILE")
	addDefault := func(group []string, value string) {
		if value != "" && !anySet(group) {
			sent.add(group...)
			sent[group[0]] = value
		}
	}
	region, endpoint := s3.ProfileLocation(ctx, path)
	addDefault(awsRegion, region)
	addDefault(awsEndpoint, endpoint)
	return nil
}

// adopt puts the variables in the place of this process's own.
func (sent sentVariables) adopt() {
	keepsConnection := sent.needOwnConnection()
	for name, value := range sent {
		if value != "" {
			os.Setenv(name, value)
		} else if name != azureConnection || !keepsConnection {
			os.Unsetenv(name)
		}
	}
}

// needOwnConnection reports whether this host's Azure connection string gives what the variables lack: the account, or the key to it.
func (sent sentVariables) needOwnConnection() bool {
	account := sent[azureAccount]
	if account == "" {
		return os.Getenv(azureAccount) == ""
	}
	_, hasCredentials := sent["AZURE_STORAGE_KEY"]
	own := ";" + strings.TrimSpace(os.Getenv(azureConnection)) + ";"
	return !hasCredentials && (strings.Contains(own, ";AccountName="+account+";") || strings.Contains(own, "://"+account+"."))
}
