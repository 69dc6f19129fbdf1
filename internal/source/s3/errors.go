package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// explain reduces one of the SDK's errors to its status and code. The store's
// message is dropped, as it may quote the signed request.
func (s *Bucket) explain(err error) error {
	answer, ok := errors.AsType[*awshttp.ResponseError](err)
	if !ok || answer.HTTPStatusCode() < 300 {
		return rest.TransportError(err)
	}
	r := backend.Refused(answer.Response.Response)
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		r.Code = api.ErrorCode()
	}
	_, throttled := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(r.Code, "KMS.")]
	_, passing := retry.DefaultRetryableErrorCodes[r.Code]
	switch {
	case r.Throttled:
	case throttled, passing, r.Code == "RequestTimeTooSkewed":
		r.Fatal, r.Throttled = nil, throttled
	case sessionIsOver(r.Code) && s.credentials.expire():
		r.Fatal, r.Awaits = nil, "this peer's AWS session has expired, so it waits for new keys from the same file, role or program"
	case sessionIsOver(r.Code):
		r.Fatal = errSessionOver
	default:
		if r.Status <= http.StatusForbidden {
			r.Fatal = fmt.Errorf("%w; %s", backend.ErrDenied, s.advice(r, answer.Response.Response))
		}
		if errors.Is(r, backend.ErrDenied) && lapsed(answer.Response.Response) && s.credentials.expire() {
			r.Fatal = nil
		} else if errors.Is(r, backend.ErrDenied) && (s.credentials.renewedSince(answer.Response.Request) || s.skewed(answer.Response.Response)) {
			r.Fatal = nil
		}
	}
	return r
}

func sessionIsOver(code string) bool { return code == "ExpiredToken" || code == "TokenRefreshRequired" }

var errSessionOver = fmt.Errorf("%w; this peer's AWS session has expired, and keys from the environment or a pipe cannot be renewed; "+
	"run it again with new keys, or give it a profile or a file that is kept up to date", backend.ErrDenied)

// explainHead looks for the cause of a HEAD's refusal, which has no body to name one. S3 answers 400 to an expired session,
// and it checks the session before any permission. So a request for a listing shows that cause even to a peer that may not list.
func (s *Bucket) explainHead(ctx context.Context, key string, err error) error {
	if !backend.RefusedWith(err, http.StatusBadRequest) || !backend.Fatal(err) || !s.credentials.inSession() {
		return err
	}
	_, listed := call(ctx, s, (*s3.Client).ListObjectsV2, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &key, MaxKeys: new(int32(1))})
	r, ok := errors.AsType[*backend.Refusal](listed)
	if !ok || !sessionIsOver(r.Code) {
		return err
	} else if r.Fatal == nil && s.credentials.fromFile() { // which explain has just read again, to no avail
		r.Fatal = fmt.Errorf("%w; this peer's AWS session has expired, and its file of credentials has no newer one", backend.ErrDenied)
	}
	return r
}

// advice says what to do about a denial. An answer to HEAD has no code, so it gets every likely cause.
func (s *Bucket) advice(r *backend.Refusal, resp *http.Response) string {
	const inHost = "the store wants the bucket in the host name, add --bucket-in-host"
	switch code, _, _ := strings.Cut(r.Code, "."); code {
	case "InvalidObjectState":
		return archivedAdvice
	case "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken":
		return "check this peer's credentials"
	case "KMS":
		return "the object's KMS key cannot be used; ask its owner"
	case "AllAccessDisabled", "AccountProblem":
		return "the store has closed this bucket or account; ask its owner"
	case "InvalidBucketName":
		return "check the bucket's name"
	case "InvalidRequest":
		return "the store does not take this request, as when an object is encrypted with a customer's own key, which mete cannot send"
	case "SecondLevelDomainForbidden", "PathStyleDomainForbidden":
		return "as " + inHost
	}
	advice := "check this peer's credentials"
	if r.Status <= http.StatusBadRequest {
		advice = "check the credentials, and that AWS_REGION is " + cmp.Or(regionIn(resp), "the bucket's region")
	} else if !s.options.RequesterPays {
		advice += "; or if the bucket bills its readers and you accept that, add --requester-pays"
	}
	if s.client.Options().UsePathStyle && r.Code != "AccessDenied" {
		advice += "; or if " + inHost
	}
	return advice
}

// skewed reports whether a request was signed with a time that is far from the store's, which no answer to a HEAD can say.
// The SDK signs the next by the store's clock. Only some are excused, in case it does not.
func (s *Bucket) skewed(resp *http.Response) bool {
	const allowed, excuses = 4 * time.Minute, backend.Concurrency // S3 allows 15 minutes, and other stores 5
	if resp.Request == nil {
		return false
	}
	signed, errSigned := time.Parse("20060102T150405Z", resp.Request.Header.Get("X-Amz-Date"))
	answered, errAnswered := http.ParseTime(resp.Header.Get("Date"))
	return errSigned == nil && errAnswered == nil && answered.Sub(signed).Abs() > allowed && s.skews.Add(1) <= excuses
}

// haveKeys tells a peer that has no credentials from one that failed to renew them.
func (s *Bucket) haveKeys(ctx context.Context) error {
	if s.credentials == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rest.FirstPatience) // the SDK goes on asking, for the next attempt
	defer cancel()
	_, err := s.credentials.Retrieve(ctx)
	switch {
	case err == nil:
		s.hadKeys.Store(true)
		return nil
	case errors.Is(rest.TransportError(err), backend.ErrProxyDenied):
		return fmt.Errorf("%w: %w", errNoKeys, rest.TransportError(err))
	case s.hadKeys.Load() || ctx.Err() != nil || stsIsAway(err) || containerIsAway(err):
		return fmt.Errorf("%w: %v", errNoKeys, err)
	}
	return fmt.Errorf("%w: %w: %v; set AWS_ACCESS_KEY_ID or AWS_PROFILE, or %s=1 for a public bucket", backend.ErrDenied, errNoKeys, err, AnonymousEnv)
}

// stsIsAway reports whether a role could not be had for a reason that may pass. A machine with no keys at all fails elsewhere: its IMDS does not answer.
func stsIsAway(err error) bool {
	op, ok := errors.AsType[*smithy.OperationError](err)
	if !ok || op.Service() != "STS" {
		return false
	} else if _, nested := errors.AsType[*smithy.OperationError](op.Err); nested { // it is the keys for asking that are lacking
		return stsIsAway(op.Err)
	}
	answer, ok := errors.AsType[*awshttp.ResponseError](err)
	if ok && answer.HTTPStatusCode() >= 300 {
		return !backend.Fatal(backend.Refused(answer.Response.Response)) || retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err).Bool()
	}
	return ok && !backend.Fatal(rest.TransportError(err))
}

// containerIsAway is stsIsAway for the endpoint that gives a container its keys. The SDK does not export its errors.
func containerIsAway(err error) bool {
	type endpointError interface {
		smithy.APIError
		HTTPStatusCode() int
	}
	if answer, ok := errors.AsType[endpointError](err); ok {
		return !backend.Fatal(backend.Refused(&http.Response{StatusCode: answer.HTTPStatusCode()}))
	}
	_, unsent := errors.AsType[*smithyhttp.RequestSendError](err)
	_, garbled := errors.AsType[*smithy.DeserializationError](err) // which keeps no status
	_, ofService := errors.AsType[*smithy.OperationError](err)     // such as IMDS
	return !ofService && (garbled || unsent && !backend.Fatal(rest.TransportError(err)))
}

var errNoKeys = backend.Mark(errors.New("cannot get AWS credentials"), backend.ErrNotSent)
