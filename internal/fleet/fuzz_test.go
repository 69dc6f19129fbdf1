package fleet

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func FuzzCertificate(f *testing.F) {
	path := filepath.Join(f.TempDir(), "secret")
	if err := os.WriteFile(path, []byte("the same secret in every worker"), 0o600); err != nil {
		f.Fatal(err)
	}
	secret, err := LoadSecret(path)
	if err != nil {
		f.Fatal(err)
	}
	issued, _ := secret.Issue("a.example")
	f.Add(issued.chain[0].Raw, true)
	f.Add(append(issued.chain[0].Raw, secret.authority.Raw...), false)
	f.Fuzz(func(t *testing.T, der []byte, asSecret bool) {
		chain, err := x509.ParseCertificates(der)
		if err != nil {
			return
		}
		r := secret.Roster(1)
		r.Trust[0].Secret = asSecret
		if node, err := r.admit(chain, x509.ExtKeyUsageClientAuth, time.Now()); err == nil && chain[0].CheckSignatureFrom(secret.authority) != nil {
			t.Fatalf("admitted %+v, which the authority did not sign", node)
		}
		for _, c := range chain {
			r.Trust = append(r.Trust, Authority{Certificate: c.Raw, Followers: []string{"*.example"}, Viewers: []string{"*"}})
		}
		if r.checkTrust() == nil {
			r.admit(chain, x509.ExtKeyUsageServerAuth, time.Now())
		}
	})
}

// FuzzKeyFiles gives one file to every flag that takes keys, certificates or a secret.
func FuzzKeyFiles(f *testing.F) {
	key := testKey(1)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	certificate, _ := x509.CreateCertificate(nil, lasting("a"), lasting("a"), key.Public(), key)
	f.Add(append(pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: private}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...))
	f.Fuzz(func(t *testing.T, text []byte) {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		LoadKey(path)
		LoadSecret(path)
		LoadAuthorities(path)
		if c, err := LoadCredential(path, path); err == nil && c.check(testRoster(1), false) == nil {
			t.Fatal("a roster that trusts nobody admits it")
		}
	})
}
