package fleet

// This file matches the names in a certificate against the roster's patterns, and makes them safe to show.

import (
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
)

// maxShownName is the longest result of shownName.
const maxShownName = 200

// shownName is how a certificate's name appears in status, logs and events. Its holder may have chosen it, so any byte
// that could steer a terminal or a shell is written as %XX. A long name is cut, and ends in a hash that tells it from others.
func shownName(name string) string {
	var shown strings.Builder
	for _, c := range []byte(name) {
		if 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.IndexByte("._-:/@*+=,%~", c) >= 0 {
			shown.WriteByte(c)
		} else {
			fmt.Fprintf(&shown, "%%%02X", c)
		}
	}
	if shown.Len() <= maxShownName {
		return shown.String()
	}
	sum := sha256.Sum256([]byte(name))
	end := fmt.Sprintf("~%x", sum[:8])
	return shown.String()[:maxShownName-len(end)] + end
}

func namesOf(c *x509.Certificate) []string {
	names := slices.Clone(c.DNSNames)
	for _, u := range c.URIs {
		names = append(names, u.String())
	}
	return names
}

// firstMatch returns the first of a certificate's names that fits one of the patterns. fits is admits or denies.
func firstMatch(patterns []string, c *x509.Certificate, fits func(pattern, name string, isHost bool) bool) (name string, ok bool) {
	for i, name := range namesOf(c) {
		for _, pattern := range patterns {
			if fits(pattern, name, i < len(c.DNSNames)) {
				return name, true
			}
		}
	}
	return "", false
}

// admits reports whether a pattern for followers or viewers covers a name. Case does not count in a host's name.
// A pattern for hosts covers no URI, since whoever may have some URI can end its path in any host's name.
// One that ends in * fixes no domain, so it is not just for hosts.
func admits(pattern, name string, isHost bool) bool {
	if isHost {
		return matches(strings.ToLower(pattern), strings.ToLower(name))
	}
	return (strings.HasSuffix(pattern, "*") || strings.ContainsAny(pattern, ":/")) && matches(pattern, name)
}

// denies reports whether an entry of Roster.Deny covers a name. The entry may be the name as status shows it.
func denies(pattern, name string, isHost bool) bool {
	return admits(pattern, name, isHost) || matches(pattern, name) || pattern == shownName(name)
}

// matches reports whether name fits a pattern in which * stands for any text, dots and slashes included.
func matches(pattern, name string) bool {
	parts := strings.Split(pattern, "*")
	rest, ok := strings.CutPrefix(name, parts[0])
	if len(parts) == 1 {
		return ok && rest == ""
	}
	for _, part := range parts[1 : len(parts)-1] {
		if ok {
			_, rest, ok = strings.Cut(rest, part)
		}
	}
	return ok && strings.HasSuffix(rest, parts[len(parts)-1])
}
