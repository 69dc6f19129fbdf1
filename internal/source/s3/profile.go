package s3

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ProfileLocation returns the region and the endpoint that this machine's AWS config file gives for the profile in use.
// Each is empty if the file does not say.
func ProfileLocation(ctx context.Context, credentialsFile string) (region, endpoint string) {
	profile, err := loadProfile(ctx, credentialsFile)
	if err != nil {
		return "", ""
	}
	endpoint, _, _ = profile.GetServiceBaseEndpoint(ctx, s3.ServiceID)
	if ignored, _, _ := profile.GetIgnoreConfiguredEndpoints(ctx); ignored {
		return profile.Region, ""
	}
	return profile.Region, cmp.Or(endpoint, profile.BaseEndpoint)
}

func loadProfile(ctx context.Context, credentialsFile string) (config.SharedConfig, error) {
	return config.LoadSharedConfigProfile(ctx, cmp.Or(os.Getenv("AWS_PROFILE"), "default"), func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles = []string{cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename())}
		o.CredentialsFiles = []string{credentialsFile}
	})
}

// Roles returns the roles that this machine's AWS config file has the profile in use assume, as lines to put before those of a credentials file.
// That then signs as the same account on any machine, because it outranks the config file there, even with an empty value.
func Roles(ctx context.Context, credentialsFile string) []byte {
	profile, err := loadProfile(ctx, credentialsFile)
	if err != nil { // the profile may be defined only where it is used
		return nil
	}
	var roles bytes.Buffer
	for p, last := &profile, ""; p != nil && p.Profile != last; p, last = p.Source, p.Profile {
		writeRole(&roles, p)
	}
	return roles.Bytes()
}

func writeRole(w io.Writer, p *config.SharedConfig) {
	fmt.Fprintf(w, "[%s]\nrole_arn=%s\nsource_profile=%s\ncredential_source=%s\nweb_identity_token_file=%s\nexternal_id=%s\nrole_session_name=%s\nmfa_serial=%s\n",
		p.Profile, p.RoleARN, p.SourceProfileName, p.CredentialSource, p.WebIdentityTokenFile, p.ExternalID, p.RoleSessionName, p.MFASerial)
}
