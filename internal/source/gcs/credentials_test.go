package gcs_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"mete/internal/source"
	"mete/internal/source/gcs"
	. "mete/internal/source/sourcetest"
)

// google issues tokens that are their own scopes, and impersonates an account only for a token that may do that. It has one object.
func google(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	switch token := r.Header.Get("Authorization"); {
	case r.URL.Path == "/token":
		var claims struct{ Scope string }
		text, _ := base64.RawURLEncoding.DecodeString(strings.Split(r.FormValue("assertion"), ".")[1])
		json.Unmarshal(text, &claims)
		fmt.Fprintf(w, `{"access_token":%q,"expires_in":3600}`, claims.Scope)
	case r.URL.Path == "/impersonate" && strings.HasSuffix(token, "/cloud-platform"):
		fmt.Fprintf(w, `{"accessToken":"/devstorage.read_only","expireTime":%q}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	case r.URL.Path == "/garbled":
		fmt.Fprint(w, "<html>Back soon")
	case r.URL.Path != "/impersonate" && strings.HasSuffix(token, "/devstorage.read_only"):
		fmt.Fprint(w, `{"name":"a","size":"1","generation":"1"}`)
	default:
		w.WriteHeader(http.StatusForbidden)
	}
}

func TestCredentialsThatCannotWorkAreFinal(t *testing.T) {
	t.Parallel()
	endpoint := Listen(t, http.HandlerFunc(google))
	private, err := rsa.GenerateKey(rand.Reader, 1024)
	Must(t, err)
	key := string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(private)}))
	broken := strings.ReplaceAll(key, "\n", `\n`)
	type fields = map[string]any
	account := func(key, issuer string) fields {
		return fields{"type": "service_account", "client_email": "node@project.example", "private_key": key, "token_uri": issuer}
	}
	impersonating := func(from fields) fields {
		return fields{"type": "impersonated_service_account", "source_credentials": from, "service_account_impersonation_url": endpoint + "/impersonate"}
	}
	const works, waits, stops = "works", "waits", "stops"
	for what, c := range map[string]struct {
		file fields
		want string
	}{
		"a key":                       {account(key, endpoint+"/token"), works},
		"impersonation":               {impersonating(account(key, endpoint+"/token")), works},
		"a broken key":                {account(broken, endpoint+"/token"), stops},
		"a broken key to impersonate": {impersonating(account(broken, endpoint+"/token")), stops},
		"a refused key":               {impersonating(account(key, endpoint+"/refuse")), stops},
		"a login with no token":       {fields{"type": "authorized_user", "token_uri": endpoint + "/token"}, stops},
		"a missing subject token": {fields{"type": "external_account", "audience": "a", "subject_token_type": "b", "token_url": endpoint + "/token",
			"credential_source": fields{"file": t.TempDir() + "/missing"}}, stops},
		"an issuer that is down": {impersonating(account(key, "http://127.0.0.1:1")), waits},
		"a garbled answer":       {account(key, endpoint+"/garbled"), waits},
	} {
		text, _ := json.Marshal(c.file)
		_, err := MustNew(t, "gs://bucket/a", source.Options{Endpoint: endpoint, Dial: OnlyLoopback(t), CredentialsFile: TempFile(t, string(text))}).List(t.Context())
		got := waits
		if err == nil {
			got = works
		} else if errors.Is(err, source.ErrDenied) {
			got = stops
		}
		if got != c.want || strings.Contains(fmt.Sprint(err), key[40:60]) {
			t.Errorf("with %s the peer %s: %v", what, got, err)
		}
	}
}

func TestAPublicBucketCanBeReadDespiteBrokenCredentials(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	os.Setenv(gcs.AnonymousEnv, "1")
	MustList(t, MustNew(t, "gs://bucket/a", source.Options{Dial: OnlyLoopback(t), CredentialsFile: TempFile(t, "broken"),
		Endpoint: Listen(t, Canned(200, `{"name":"a","size":"1","generation":"1"}`))}))
}

func TestGooglesOwnFilesOfCredentialsAreWatchedToo(t *testing.T) {
	t.Parallel()
	if !InChild(t) {
		return
	}
	os.Unsetenv("STORAGE_EMULATOR_HOST") // nothing here makes a client
	os.Setenv("HOME", "/home/ada")
	for variable, want := range map[string]string{"/key.json": "/key.json", "": "/home/ada/.config/gcloud/application_default_credentials.json"} {
		os.Setenv("GOOGLE_APPLICATION_CREDENTIALS", variable)
		if got := gcs.CredentialsFile(source.Options{}); got != want {
			t.Errorf("the file is %q, and not %q", got, want)
		} else if got := gcs.CredentialsFile(source.Options{Endpoint: "127.0.0.1:1"}); got != "" {
			t.Errorf("another server would get %q", got)
		}
	}
}
