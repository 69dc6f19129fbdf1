package fleet

// This file changes whom a roster admits beside its members. No such change alters the roster's ID, and so none starts a new job.

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// LoadAuthorities reads the certificates in a PEM file. As yet they admit nobody.
func LoadAuthorities(path string) (found []Authority, err error) {
	text, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		if _, err := x509.ParseCertificate(block.Bytes); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		found = append(found, Authority{Certificate: block.Bytes})
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%s has no PEM certificate; if it is a secret, give it as --secret", path)
	}
	return found, nil
}

// String names an authority for the operator.
func (a Authority) String() string {
	c, err := x509.ParseCertificate(a.Certificate)
	switch {
	case err != nil:
		return "a damaged certificate"
	case a.Secret:
		return fmt.Sprintf("secret %x", c.SubjectKeyId)
	}
	key := sha256.Sum256(c.RawSubjectPublicKeyInfo)
	return fmt.Sprintf("%q (key %x)", c.Subject, key[:4])
}

// signer returns what a chain is checked against. A renewal changes the rest of the certificate, and every chain holds under both.
func (a Authority) signer() (s struct{ key, subject string }) {
	if c, err := x509.ParseCertificate(a.Certificate); err == nil { // checkTrust refuses any other
		s.key, s.subject = string(c.RawSubjectPublicKeyInfo), c.Subject.String()
	}
	return s
}

// Trust makes dir's roster admit the authorities' followers and viewers. The certificates take the place of
// any with the same key and subject. A list that is not empty replaces the one that an authority had.
// If it then has neither, every name may follow.
func Trust(dir string, authorities []Authority, followers, viewers []string) (*Roster, error) {
	return edit(dir, func(r *Roster) error {
		kept, given := slices.Clone(r.Trust), slices.Clone(authorities)
		for i := range given {
			a := &given[i]
			renews := func(old Authority) bool { return old.signer() == a.signer() }
			if at := slices.IndexFunc(r.Trust, renews); at >= 0 {
				a.Followers, a.Viewers = r.Trust[at].Followers, r.Trust[at].Viewers
			}
			kept = slices.DeleteFunc(kept, renews)
			if len(followers) > 0 {
				a.Followers = followers
			}
			if len(viewers) > 0 {
				a.Viewers = viewers
			}
			if len(a.Followers)+len(a.Viewers) == 0 {
				a.Followers = []string{"*"}
			}
		}
		r.Trust = append(kept, given...)
		return nil
	})
}

// Distrust undoes Trust, for every certificate that has the key of one of the authorities.
func Distrust(dir string, authorities []Authority) (*Roster, error) {
	return edit(dir, func(r *Roster) error {
		had := len(r.Trust)
		for _, gone := range authorities {
			r.Trust = slices.DeleteFunc(r.Trust, func(a Authority) bool { return a.signer().key == gone.signer().key })
		}
		if len(r.Trust) == had {
			return errors.New("the roster does not trust that authority; 'mete fleet list' shows those that it does")
		}
		return nil
	})
}

// shownTag ends a follower's name in status and in logs. It is no part of the certificate's name; see instanceTag.
var shownTag = regexp.MustCompile(`#[0-9a-f]{16}$`)

// Deny makes dir's roster refuse every certificate that has a name.
func Deny(dir, name string) (*Roster, error) {
	name = shownTag.ReplaceAllString(name, "")
	return edit(dir, func(r *Roster) error {
		if _, err := r.named(name); err == nil {
			return fmt.Errorf("%s is a member, which is known by its key; run 'mete fleet remove %[1]s' first", name)
		}
		if !slices.ContainsFunc(r.Trust, func(a Authority) bool { return !a.Secret }) && len(r.Trust) > 0 {
			return errors.New("the roster trusts only secrets, whose holders choose their own names; to shut one out, trust a new secret and remove the old with 'mete fleet trust --remove'")
		}
		if !slices.Contains(r.Deny, name) {
			r.Deny = append(r.Deny, name)
		}
		return nil
	})
}

// Undeny undoes Deny.
func Undeny(dir, name string) (*Roster, error) {
	name = shownTag.ReplaceAllString(name, "")
	return edit(dir, func(r *Roster) error {
		i := slices.Index(r.Deny, name)
		if i < 0 {
			return fmt.Errorf("the roster does not deny %q; 'mete fleet list' shows the names that it does", name)
		}
		r.Deny = slices.Delete(r.Deny, i, i+1)
		return nil
	})
}
