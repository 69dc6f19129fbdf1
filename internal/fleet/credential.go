package fleet

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"mete/internal/textfile"
)

// A Credential is the certificate and key of a node that is not on the roster.
type Credential struct {
	pair  tls.Certificate
	chain []*x509.Certificate
}

// LoadCredential reads a chain of certificates, leaf first, and the leaf's key. Both are PEM.
func LoadCredential(certPath, keyPath string) (*Credential, error) {
	chain, err := readPEM(certPath)
	if err != nil {
		return nil, fmt.Errorf("--cert: %w", err)
	}
	key, err := readPEM(keyPath)
	if err != nil {
		return nil, fmt.Errorf("--key: %w", err)
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, fmt.Errorf("%s and %s are not a PEM certificate, leaf first, and its key: %w", certPath, keyPath, err)
	}
	return newCredential(pair)
}

// readPEM drops every byte order mark. PEM files are often joined, and the decoder would skip a block that follows one.
func readPEM(path string) ([]byte, error) {
	text, err := textfile.Read(path)
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), err
}

func newCredential(pair tls.Certificate) (*Credential, error) {
	c := &Credential{pair: pair}
	for _, der := range pair.Certificate {
		parsed, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("--cert: %w", err)
		}
		c.chain = append(c.chain, parsed)
	}
	return c, nil
}

// check says why the peers of a roster would refuse this credential, if they would.
func (c *Credential) check(r *Roster, onlyViews bool) error {
	self, err := r.admit(c.chain, x509.ExtKeyUsageClientAuth, time.Now())
	if err == nil && !onlyViews {
		if _, err = r.admit(c.chain, x509.ExtKeyUsageServerAuth, time.Now()); self.Viewer {
			err = errViewer
		}
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errSecret):
		return errors.New("the roster does not trust the authority of this secret; give the fleet's secret, or run 'mete fleet trust --secret' and copy fleet.json to every node")
	case errors.Is(err, errAuthority), errors.Is(err, errName), errors.Is(err, errViewer):
		return fmt.Errorf("this node's certificate %w; see 'mete fleet trust'", err)
	}
	return fmt.Errorf("this node's certificate %w", err)
}
