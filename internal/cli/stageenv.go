package cli

import (
	"context"
	"os"
	"slices"
	"strings"

	"mete/internal/source"
	"mete/internal/source/s3"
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
		[][]string{awsRegion, awsEndpoint, {"AWS_EC2_METADATA_DISABLED"}},
	},
	"gs": {others: [][]string{{"STORAGE_EMULATOR_HOST"}, {"GOOGLE_CLOUD_PROJECT"}}},
	"az": {
		[]string{"AZURE_STORAGE_CONNECTION_STRING", "AZURE_STORAGE_KEY", "AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_ANON", "AZURE_CLIENT_SECRET"},
		[][]string{{"AZURE_STORAGE_CONNECTION_STRING", "AZURE_STORAGE_ACCOUNT"}, {"AZURE_TENANT_ID"}, {"AZURE_CLIENT_ID"}, {"AZURE_TOKEN_CREDENTIALS"}},
	},
	"hf": {[]string{"HF_TOKEN"}, [][]string{{"HF_ENDPOINT"}}},
}

var (
	awsRegion   = []string{"AWS_REGION", "AWS_DEFAULT_REGION"}
	awsEndpoint = []string{"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"}
)

// sentEnvironment returns the variables with which a host reaches these locations as this machine would. An empty one is to be unset.
func sentEnvironment(ctx context.Context, credentialsFile bool, locations ...string) map[string]string {
	sent := map[string]string{}
	isSet := func(name string) bool { return os.Getenv(name) != "" }
	send := func(group ...string) {
		for _, name := range group {
			sent[name] = os.Getenv(name)
		}
	}
	for _, location := range locations {
		scheme, _, _ := strings.Cut(strings.ToLower(location), "://")
		variables := vaultVariables[scheme]
		if credentialsFile || slices.ContainsFunc(variables.credentials, isSet) {
			send(variables.credentials...)
		}
		for _, group := range variables.others {
			if slices.ContainsFunc(group, isSet) {
				send(group...)
			}
		}
		if scheme != "s3" || !credentialsFile { // without the file, hosts use their own profiles
			continue
		}
		send("AWS_PROFILE")
		sendDefault := func(group []string, value string) {
			if value != "" && !slices.ContainsFunc(group, isSet) {
				send(group...)
				sent[group[0]] = value
			}
		}
		region, endpoint := s3.ProfileLocation(ctx)
		sendDefault(awsRegion, region)
		sendDefault(awsEndpoint, endpoint)
	}
	return sent
}

// adoptEnvironment puts what sentEnvironment returned in the place of this process's own variables.
func adoptEnvironment(sent map[string]string) {
	for name, value := range sent {
		if value == "" {
			os.Unsetenv(name)
		} else {
			os.Setenv(name, value)
		}
	}
}
