package s3

import (
	"cmp"
	"context"
	"os"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ProfileLocation returns the region and the endpoint that this machine's AWS config file gives for the profile in use.
// Each is empty if the file does not say.
func ProfileLocation(ctx context.Context) (region, endpoint string) {
	profile, err := config.LoadSharedConfigProfile(ctx, cmp.Or(os.Getenv("AWS_PROFILE"), "default"), func(o *config.LoadSharedConfigOptions) {
		o.ConfigFiles = []string{cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename())}
	})
	if err != nil {
		return "", ""
	}
	endpoint, _, _ = profile.GetServiceBaseEndpoint(ctx, s3.ServiceID)
	if ignored, _, _ := profile.GetIgnoreConfiguredEndpoints(ctx); ignored {
		return profile.Region, ""
	}
	return profile.Region, cmp.Or(endpoint, profile.BaseEndpoint)
}
