package azure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/textfile"
)

const (
	connectionEnv = "AZURE_STORAGE_CONNECTION_STRING"
	accountEnv    = "AZURE_STORAGE_ACCOUNT"
	federatedEnv  = "AZURE_FEDERATED_TOKEN_FILE"
	// anonymousEnv, set to 1, reads a public container. It gains no speed. It is off so that
	// missing credentials are an error that says so. See journal/cloud-sources.md.
	anonymousEnv = "AZURE_STORAGE_ANON"
)

var (
	accountName   = regexp.MustCompile(`^[a-z0-9]{3,24}$`)
	errConnection = fmt.Errorf("%w: the Azure key or connection string is malformed; the string needs AccountName and AccountKey, or BlobEndpoint and SharedAccessSignature", backend.ErrUnsupported)
)

// connect uses a connection string, from the credentials file or the environment. With none it
// uses the account that the environment names: with its key, a signature, or else Azure's default credentials.
func connect(name string, o backend.Options, client *objects.Client, options *container.ClientOptions) (*container.Client, error) {
	options.PerCallPolicies = []policy.Policy{new(dater)}
	fromString := func(connection string) (*container.Client, error) {
		connection = strings.TrimSpace(connection)
		c, err := container.NewClientFromConnectionString(connection, name, options)
		if err != nil || strings.ContainsFunc(connection, unicode.IsControl) {
			return nil, errConnection
		}
		return c, nil
	}
	if o.CredentialsFile != "" {
		text, err := textfile.Read(o.CredentialsFile)
		if err != nil {
			return nil, backend.UnreadableCredentials(err)
		}
		return fromString(string(text))
	} else if connection := os.Getenv(connectionEnv); connection != "" {
		return fromString(connection)
	}
	account, key, signature := os.Getenv(accountEnv), os.Getenv("AZURE_STORAGE_KEY"), os.Getenv("AZURE_STORAGE_SAS_TOKEN")
	endpoint := cmp.Or(o.Endpoint, "https://"+account+".blob.core.windows.net")
	switch anonymous, _ := strconv.ParseBool(os.Getenv(anonymousEnv)); {
	case !accountName.MatchString(account):
		return nil, fmt.Errorf("%w: set %s to the storage account's name, or set %s", backend.ErrUnsupported, accountEnv, connectionEnv)
	case anonymous:
		return container.NewClientWithNoCredential(endpoint+"/"+name, options)
	case key != "":
		return fromString("BlobEndpoint=" + endpoint + ";AccountName=" + account + ";AccountKey=" + key)
	case signature != "":
		return fromString("BlobEndpoint=" + endpoint + ";SharedAccessSignature=" + strings.TrimPrefix(signature, "?"))
	}
	chain, err := azidentity.NewDefaultAzureCredential(&azidentity.DefaultAzureCredentialOptions{ClientOptions: azcore.ClientOptions{Transport: client.ForTokens()}})
	if err != nil {
		return nil, fmt.Errorf("loading Azure's default credentials: %w", err)
	}
	return container.NewClient(endpoint+"/"+name, &identity{issuer: chain}, options)
}

// An identity gets tokens, and tells a peer that has no credentials from one that failed to renew them.
type identity struct {
	issuer   azcore.TokenCredential
	hadToken atomic.Bool
}

func (id *identity) GetToken(ctx context.Context, o policy.TokenRequestOptions) (azcore.AccessToken, error) {
	untraced, cancel := context.WithCancel(context.Background()) // the meter would take a request under ctx for the read itself
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	token, err := id.issuer.GetToken(untraced, o)
	switch failed, asked := errors.AsType[*azidentity.AuthenticationFailedError](err); {
	case err == nil:
		id.hadToken.Store(true)
		return token, nil
	case asked && failed.RawResponse != nil:
		err = objects.IssuerRefused(failed.RawResponse.StatusCode)
	case !id.hadToken.Load() && lacksFederatedToken():
		err = fmt.Errorf("%w: the file in %s cannot be read; check the pod's workload identity", backend.ErrDenied, federatedEnv)
	case !asked && !id.hadToken.Load() && ctx.Err() == nil:
		err = fmt.Errorf("%w: %v; run 'az login', or set %s, or %s=1 for a public container", backend.ErrDenied, err, connectionEnv, anonymousEnv)
	}
	return token, backend.Mark(fmt.Errorf("cannot get an Azure token: %w", err), backend.ErrNotSent)
}

// lacksFederatedToken reports a fault that the SDK does not tell from an outage of the issuer.
func lacksFederatedToken() bool {
	file := os.Getenv(federatedEnv)
	_, err := os.ReadFile(file)
	return file != "" && err != nil
}
