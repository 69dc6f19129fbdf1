package fleet

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"
)

// certified returns a roster whose authority admits followers by a pattern, and a function that offers it a certificate with one name.
func certified(t *testing.T, pattern string) (*Roster, func(name string) (Node, error)) {
	secret, err := secretOf(t, NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	r := testRoster(1)
	r.Trust = []Authority{{Followers: []string{pattern}, Certificate: secret.authority.Raw}}
	return r, func(name string) (Node, error) {
		template := lasting("mete")
		if u, err := url.Parse(name); err == nil && u.Scheme != "" {
			template.URIs = []*url.URL{u}
		} else {
			template.DNSNames = []string{name}
		}
		der, unmade := x509.CreateCertificate(rand.Reader, template, secret.authority, testKey(9).Public(), secret.key)
		leaf, err := x509.ParseCertificate(der)
		if err != nil {
			t.Fatal(unmade, err)
		}
		return r.admit([]*x509.Certificate{leaf}, x509.ExtKeyUsageClientAuth, time.Now())
	}
}

func TestAFollowersNameIsPlainTextThatDenyTakes(t *testing.T) {
	t.Parallel()
	r, admit := certified(t, "*")
	plain, long := regexp.MustCompile(`^[\w.:/%~-]{1,200}$`), strings.Repeat("a", 240)
	for _, name := range []string{"n1.batch.test", "spiffe://lab/ns/mete", "a\x1b[2J\x07\r\nHeld\t100%", "a $(reboot);`id`", long + ".x", long + ".y", strings.Repeat("\x1b", 150)} {
		n, err := admit(name) // no earlier denial covers it
		if err != nil || !plain.MatchString(n.Name) || plain.MatchString(name) && n.Name != name {
			t.Errorf("%q is shown as %q (%v)", name, n.Name, err)
		}
		r.Deny = append(r.Deny, n.Name)
		if _, err := admit(name); !errors.Is(err, errDenied) {
			t.Errorf("denying %q does not shut out %q: %v", n.Name, name, err)
		}
	}
}

func TestAPatternForHostsAdmitsNoURI(t *testing.T) {
	t.Parallel()
	const uri = "spiffe://elsewhere/x.batch.test"
	for pattern, want := range map[string]bool{"*.batch.test": false, "*x*.test": false, "spiffe*": true, "*batch*": true, "*": true, "spiffe://elsewhere/*": true, "*/x.batch.test": true} {
		_, admit := certified(t, pattern)
		if _, err := admit(uri); (err == nil) != want {
			t.Errorf("%q should admit %s: %t (%v)", pattern, uri, want, err)
		}
	}
}

// A get moves to the new roster when a new member calls. Everybody knows that member's public key.
func TestOnlyANewMembersOwnKeyShowsThatItHasCalled(t *testing.T) {
	t.Parallel()
	old, next := testRoster(2), testRoster(3)
	access, _ := NewAccess(Files{Roster: func() (*Roster, error) { return next, nil }})
	callee, _ := access.Identity(old, testKey(0))
	newcomer := testIdentity(t, next, 2)
	impostor := *newcomer
	impostor.cert.PrivateKey = testKey(7)
	for _, caller := range []*Identity{&impostor, newcomer} {
		_, _, valid := callee.VerifyToken(caller.Token(0, "swarm", 1), "swarm")
		_, accepted := handshake(caller.Client(0), callee.Server())
		if valid || accepted.err == nil || access.HeardNewcomer(next) != (caller == newcomer) {
			t.Errorf("with its own key: %t; heard: %t; token valid: %t; handshake: %v", caller == newcomer, access.HeardNewcomer(next), valid, accepted.err)
		}
	}
}
