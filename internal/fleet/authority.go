package fleet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// An Authority issues the certificates of nodes that are not on the roster.
// Followers and Viewers are patterns for a certificate's DNS and URI names, in which * matches any text.
type Authority struct {
	Followers []string `json:"followers,omitempty"` // may take and pass on data, and ask for status
	Viewers   []string `json:"viewers,omitempty"`   // may only ask for status
	// Secret marks an authority whose key comes from a shared secret. Its nodes choose their own names, so Deny does not apply.
	Secret      bool   `json:"secret,omitempty"`
	Certificate []byte `json:"certificate"` // DER
}

// id identifies the set of followers that the authority admits.
func (a Authority) id() uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %q", a.Certificate, a.Followers))
	return binary.BigEndian.Uint64(sum[:])
}

// issuer is id without the patterns, which the operator may change.
func (a Authority) issuer() uint64 { return Authority{Certificate: a.Certificate}.id() }

// NoMember is the Index of a node that is not on the roster.
const NoMember = -1

// A Node is the other end of a connection, as its handshake has proved it.
type Node struct {
	Index int // in the roster, or NoMember
	// Name is a member's name, or else the shownName of the certificate's name, a # and its instanceTag.
	Name string
	Key  ed25519.PublicKey // of a member only

	// These describe a node that is no member.
	Viewer     bool   // it may only ask for status
	Authority  uint64 // that admits it, as in Roster.Entitled
	Issuer     uint64 // likewise, for Roster.ShutsOut
	chain      []*x509.Certificate
	usage      x509.ExtKeyUsage
	expires    time.Time
	admittedBy *Roster
}

// The reasons for refusing a certificate. An error from admit wraps one of them.
var (
	errAuthority = errors.New("is of an authority that the roster does not trust")
	errSecret    = errors.New("comes from a secret whose authority this fleet does not trust")
	errExpired   = errors.New("has expired")
	errEarly     = errors.New("is not valid yet")
	errName      = errors.New("has no name that the roster admits")
	errDenied    = errors.New("has a name that the roster denies")
	errViewer    = errors.New("may only view")
	errUnusable  = errors.New("cannot be used")
)

var refusals = []error{errAuthority, errSecret, errExpired, errEarly, errName, errDenied, errViewer, errUnusable}

// Limits on a chain of certificates. TLS keeps it, parsed, for as long as the connection, and two bytes of a name become 150.
const (
	MaxChainBytes = 8 << 10
	maxChainDepth = 5
	maxChainNames = 100
)

// admit decides what the holder of a chain, leaf first, may do now. Its error completes the words "the certificate".
func (r *Roster) admit(chain []*x509.Certificate, usage x509.ExtKeyUsage, now time.Time) (Node, error) {
	if err := checkChainSize(chain); err != nil {
		return Node{}, err
	}
	leaf, refusal := chain[0], errAuthority
	if leaf.Issuer.CommonName == secretIssuer {
		refusal = errSecret
	}
	var viewer *Node
	for _, a := range r.Trust {
		expires, err := a.verify(chain, usage, now)
		if errors.Is(err, errAuthority) {
			continue
		} else if err != nil {
			refusal = err
			continue
		}
		if name, denied := firstMatch(r.Deny, leaf, denies); denied && !a.Secret {
			return Node{}, fmt.Errorf("%w, %q", errDenied, name)
		}
		name, follows := firstMatch(a.Followers, leaf, admits)
		if !follows {
			var views bool
			if name, views = firstMatch(a.Viewers, leaf, admits); !views {
				refusal = fmt.Errorf("%w, among %.200q", errName, namesOf(leaf))
				continue
			}
		}
		n := Node{Index: NoMember, Name: shownName(name), Viewer: !follows, Authority: a.id(), Issuer: a.issuer(), chain: chain, usage: usage, expires: expires}
		if follows {
			return n, nil
		}
		viewer = &n
	}
	if viewer != nil {
		return *viewer, nil
	}
	return Node{}, refusal
}

func checkChainSize(chain []*x509.Certificate) error {
	size, names := 0, 0
	for _, c := range chain {
		size += len(c.Raw)
		names += len(c.DNSNames) + len(c.URIs) + len(c.EmailAddresses) + len(c.IPAddresses)
	}
	if len(chain) == 0 || len(chain) > maxChainDepth || size > MaxChainBytes || names > maxChainNames {
		return fmt.Errorf("%w: a chain may have 1 to %d certificates, %d bytes and %d names", errUnusable, maxChainDepth, MaxChainBytes, maxChainNames)
	}
	return nil
}

// verify checks that a chain leads to this authority, and returns when the first of its certificates expires.
func (a Authority) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage, now time.Time) (expires time.Time, err error) {
	root, err := x509.ParseCertificate(a.Certificate)
	if err != nil {
		return expires, errAuthority
	}
	leaf := chain[0]
	if a.Secret { // its holders can sign any dates, so a wrong clock need not cut one off
		now = leaf.NotBefore
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{usage}}
	options.Roots.AddCert(root)
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	paths, err := leaf.Verify(options)
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	switch {
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return expires, errAuthority
	case isInvalid && invalid.Reason == x509.Expired && now.Before(invalid.Cert.NotBefore):
		return expires, fmt.Errorf("%w: it begins at %v, so a clock may be wrong", errEarly, invalid.Cert.NotBefore)
	case isInvalid && invalid.Reason == x509.Expired:
		return expires, fmt.Errorf("%w: %.100q ended at %v", errExpired, invalid.Cert.Subject, invalid.Cert.NotAfter)
	case isInvalid && invalid.Reason == x509.IncompatibleUsage:
		return expires, fmt.Errorf("%w: it must be for both client and server use", errUnusable)
	case err != nil:
		return expires, fmt.Errorf("%w: %.200s", errUnusable, err)
	case a.Secret:
		return never, nil
	}
	return slices.MinFunc(paths[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter, nil
}

// Entitled identifies who may have the data: the first 8 bytes of each member's key, in order.
// If there may be followers too, a 0 comes next. A number for each of their authorities comes last.
func (r *Roster) Entitled() (ids []uint64) {
	for _, p := range r.Peers {
		ids = append(ids, binary.BigEndian.Uint64(p.Key))
	}
	if r.AdmitsFollowers() && len(r.Peers) > 0 {
		ids = append(ids, 0)
	}
	for _, a := range r.Trust {
		if len(a.Followers) > 0 {
			ids = append(ids, a.id())
		}
	}
	return ids
}

func (r *Roster) checkTrust() error {
	for _, a := range r.Trust {
		c, err := x509.ParseCertificate(a.Certificate)
		if err != nil {
			return fmt.Errorf("a trusted certificate is damaged (%w); copy the roster again from where 'mete fleet trust' wrote it", err)
		}
		if !c.IsCA {
			return fmt.Errorf("%q is not the certificate of an authority; name the one that signed it", c.Subject)
		}
		if slices.Contains(a.Followers, "") || slices.Contains(a.Viewers, "") {
			return errors.New("a pattern for followers or viewers is empty; * matches every name")
		}
	}
	if slices.Contains(r.Deny, "") {
		return errors.New("a denied name is empty")
	}
	return nil
}

// AdmitsFollowers reports whether any authority's nodes may follow.
func (r *Roster) AdmitsFollowers() bool {
	return slices.ContainsFunc(r.Trust, func(a Authority) bool { return len(a.Followers) > 0 })
}
