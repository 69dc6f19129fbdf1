package s3

import (
	"context"
	"errors"
	"net/http"
	"regexp"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// call makes one request, and explains its error. If the store refuses it and names another region, call asks once more
// for that region, and keeps to it if that helps. The host comes from the configuration or the SDK, never from the answer.
func call[In, Out any](ctx context.Context, s *Bucket, request func(*s3.Client, context.Context, In, ...func(*s3.Options)) (Out, error), in In, options ...func(*s3.Options)) (Out, error) {
	send := func(region string) (Out, error) {
		return request(s.client, ctx, in, append(options, func(o *s3.Options) { o.Region = region })...)
	}
	region := *s.region.Load()
	out, err := send(region)
	if answer, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		if named := regionIn(answer.Response.Response); named != "" && named != region {
			out, err = send(named)
			if err = s.explain(err); err == nil || backend.Absent(err) || backend.Busy(err) {
				s.region.Store(&named)
			}
			return out, err
		}
	}
	return out, s.explain(err)
}

var regionName = regexp.MustCompile(`^[a-z][a-z0-9-]{1,31}$`)

// regionIn returns the bucket's region, if an answer names that and may have been caused by asking for another.
func regionIn(resp *http.Response) string {
	if resp == nil || resp.StatusCode < http.StatusMultipleChoices || resp.StatusCode > http.StatusForbidden {
		return ""
	}
	return regionName.FindString(resp.Header.Get("X-Amz-Bucket-Region"))
}

// checkRedirect follows only 307 and 308, as the SDK does. It leaves a redirect to another region to call, as that needs a new signature.
func checkRedirect(req *http.Request, via []*http.Request) error {
	status, region := req.Response.StatusCode, regionIn(req.Response)
	if status != http.StatusTemporaryRedirect && status != http.StatusPermanentRedirect || region != "" && region != awsmiddleware.GetRegion(req.Context()) {
		return http.ErrUseLastResponse
	}
	return rest.CheckRedirect(req, via)
}
