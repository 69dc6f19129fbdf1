package fleet

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"
	"time"
)

func TestAnAuthorityIsTheSameOnceRenewed(t *testing.T) {
	t.Parallel()
	sign := func(c, parent *x509.Certificate, key ed25519.PrivateKey) *x509.Certificate {
		c.NotAfter = time.Now().Add(time.Hour)
		der, err := x509.CreateCertificate(rand.Reader, c, parent, key.Public(), key)
		if err == nil {
			c, err = x509.ParseCertificate(der)
		}
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	root := func(name string, key int) *x509.Certificate {
		c := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true}
		return sign(c, c, testKey(key))
	}
	old, renewed, renamed, rekeyed := root("ca", 1), root("ca", 1), root("other", 1), root("ca", 2)
	type change func(dir string) (*Roster, error)
	trust := func(c *x509.Certificate, followers ...string) change {
		return func(dir string) (*Roster, error) {
			return Trust(dir, []Authority{{Certificate: c.Raw}}, followers, nil)
		}
	}
	remove := func(c *x509.Certificate) change {
		return func(dir string) (*Roster, error) { return Distrust(dir, []Authority{{Certificate: c.Raw}}) }
	}
	listTwice := func(dir string) (*Roster, error) { // as dea0d410 did at a renewal
		return edit(dir, func(r *Roster) error {
			r.Trust = append(r.Trust, Authority{Certificate: renewed.Raw, Followers: []string{"*"}})
			return nil
		})
	}
	for name, c := range map[string]struct {
		changes  []change
		admitted string
	}{
		"renewed":                        {[]change{trust(renewed)}, "ab"},
		"renewed and narrowed":           {[]change{trust(renewed, "a")}, "a"},
		"renewed and removed":            {[]change{trust(renewed), remove(renewed)}, ""},
		"removed by the old certificate": {[]change{trust(renewed), remove(old)}, ""},
		"removed by the new certificate": {[]change{remove(renewed)}, ""},
		"renamed and removed":            {[]change{trust(renamed), remove(renamed)}, ""},
		"listed twice and removed":       {[]change{listTwice, remove(renewed)}, ""},
		"listed twice and narrowed":      {[]change{listTwice, trust(old, "a")}, "a"},
		"another key is another":         {[]change{trust(rekeyed), remove(rekeyed)}, "ab"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			r, err := Init(strings.NewReader("m m:1 here\n"), dir)
			for _, change := range append([]change{trust(old, "a", "b")}, c.changes...) {
				if err == nil {
					r, err = change(dir)
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			admitted := ""
			for _, name := range []string{"a", "b", "c"} {
				leaf := sign(&x509.Certificate{DNSNames: []string{name}}, old, testKey(1))
				if _, err := r.admit([]*x509.Certificate{leaf}, x509.ExtKeyUsageClientAuth, time.Now()); err == nil {
					admitted += name
				}
			}
			if admitted != c.admitted {
				t.Errorf("the roster admits %q, want %q", admitted, c.admitted)
			}
		})
	}
}
