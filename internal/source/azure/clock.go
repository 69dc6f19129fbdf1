package azure

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"

	"mete/internal/source/backend"
)

// A dater dates each request before it is signed. It goes by this machine's clock until the store denies a request whose
// date was far from its own, because the clocks differ or the peer was paused. That denial passes, and the store's clock counts from then on.
type dater struct{ ahead atomic.Int64 }

// safeSkew is well within the 15 minutes that Azure allows.
const safeSkew = 10 * time.Minute

func (d *dater) now() time.Time { return time.Now().Add(time.Duration(d.ahead.Load())).UTC() }

func (d *dater) Do(req *policy.Request) (*http.Response, error) {
	signed := d.now()
	// The SDK's signer looks for this spelling, and otherwise sets a date of its own.
	req.Raw().Header["x-ms-date"] = []string{signed.Format(http.TimeFormat)}
	resp, err := req.Next()
	if err != nil || resp.StatusCode != http.StatusForbidden {
		return resp, err
	}
	answered, err := http.ParseTime(resp.Header.Get("Date"))
	if err != nil {
		answered = d.now()
	}
	if answered.Sub(signed).Abs() <= safeSkew {
		return resp, nil
	}
	resp.Body.Close()
	d.ahead.Store(int64(time.Until(answered)))
	return nil, &backend.Refusal{Status: resp.StatusCode, Code: resp.Header.Get("X-Ms-Error-Code")}
}
