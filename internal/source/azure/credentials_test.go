package azure

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"mete/internal/source/backend"
)

type failingIssuer struct{ err error }

func (f failingIssuer) GetToken(context.Context, policy.TokenRequestOptions) (azcore.AccessToken, error) {
	return azcore.AccessToken{}, f.err
}

func TestReadWithoutAToken(t *testing.T) {
	t.Parallel()
	for i, c := range []struct {
		err             error
		hadToken, final bool
	}{
		{errors.New("no credentials"), false, true},
		{errors.New("no credentials"), true, false},
		{&azidentity.AuthenticationFailedError{}, false, false},
		{&azidentity.AuthenticationFailedError{RawResponse: &http.Response{StatusCode: 503}}, false, false},
		{&azidentity.AuthenticationFailedError{RawResponse: &http.Response{StatusCode: 401}}, true, true},
	} {
		id := &identity{issuer: failingIssuer{c.err}}
		id.hadToken.Store(c.hadToken)
		client, err := container.NewClient("https://127.0.0.1:1/box", id, nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, _, err := (store{client}).Get(t.Context(), "a", "", 0, 1); !backend.Unbilled(err) || backend.Fatal(err) != c.final {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestAMissingFederatedTokenIsFinal(t *testing.T) {
	t.Setenv(federatedEnv, t.TempDir()+"/missing")
	id := &identity{issuer: failingIssuer{&azidentity.AuthenticationFailedError{}}}
	if _, err := id.GetToken(t.Context(), policy.TokenRequestOptions{}); !errors.Is(err, backend.ErrDenied) {
		t.Error(err)
	}
}
