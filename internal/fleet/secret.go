package fleet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"strings"
	"time"

	"mete/internal/textfile"
)

const (
	secretPrefix = "mete-secret-"
	secretIssuer = "mete secret" // the subject of a secret's authority
	// minSecret keeps out passwords. The authority's key is public, so guesses can be tried offline.
	minSecret = 20
)

// never is the expiry of a certificate that has none, by RFC 5280.
var never = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// A Secret lets in every node that has it. It seeds the key of an authority,
// with which each node signs its own certificate, so admission has one path.
type Secret struct {
	key       ed25519.PrivateKey
	authority *x509.Certificate
}

// NewSecret returns the text of a new secret.
func NewSecret() string { return secretPrefix + rand.Text() }

// LoadSecret reads a file that has a secret on its only line.
func LoadSecret(path string) (*Secret, error) {
	const remedy = "it should hold the line that 'mete fleet secret' prints"
	text, err := textfile.Read(path)
	if err != nil {
		if strings.HasPrefix(path, secretPrefix) { // the error would show it
			return nil, fmt.Errorf("--secret takes a file, not the secret itself; %s", remedy)
		}
		return nil, fmt.Errorf("%w; %s", err, remedy)
	}
	if text = bytes.TrimSpace(text); len(text) < minSecret || bytes.ContainsAny(text, "\r\n") {
		return nil, fmt.Errorf("%s is not a secret, which is one line of at least %d characters; %s", path, minSecret, remedy)
	}
	seed, err := hkdf.Key(sha256.New, text, nil, "mete authority", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	s := &Secret{key: ed25519.NewKeyFromSeed(seed)}
	template := lasting(secretIssuer)
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero, template.KeyUsage = true, true, true, x509.KeyUsageCertSign
	template.SubjectKeyId = s.key.Public().(ed25519.PublicKey)[:8]
	der, err := x509.CreateCertificate(rand.Reader, template, template, s.key.Public(), s.key)
	if err == nil {
		s.authority, err = x509.ParseCertificate(der)
	}
	return s, err
}

// lasting returns the template of a certificate that never expires.
func lasting(subject string) *x509.Certificate {
	return &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, NotBefore: time.Unix(0, 0), NotAfter: never}
}

// Authority returns the secret's public half, which as yet admits nobody.
func (s *Secret) Authority() Authority { return Authority{Secret: true, Certificate: s.authority.Raw} }

// Issue makes a new key, and a certificate for it. The name is only a label, such as the host's.
func (s *Secret) Issue(name string) (*Credential, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if !isWord(name, maxName) {
		name = "node"
	}
	template := lasting("mete")
	template.DNSNames = []string{name}
	der, err := x509.CreateCertificate(rand.Reader, template, s.authority, public, s.key)
	if err != nil {
		return nil, err
	}
	return newCredential(tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key})
}

// Roster returns the roster of a fleet that has only this secret. It has no peers, and its ID covers the secret's public key.
func (s *Secret) Roster(seats int) *Roster {
	a := s.Authority()
	a.Followers = []string{"*"}
	return &Roster{Seed: fmt.Sprintf("%x", s.key.Public()), Trust: []Authority{a}, Seats: seats}
}
