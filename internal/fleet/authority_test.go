package fleet

import (
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func secretOf(t *testing.T, text string) (*Secret, error) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadSecret(path)
}

// trusting returns a roster of three that admits the holders of a new secret, and a function that makes one.
func trusting(t *testing.T) (*Roster, func(name string) *Identity) {
	secret, err := secretOf(t, NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	r := testRoster(3)
	r.Trust = secret.Roster(0).Trust
	return r, func(name string) *Identity {
		a, err := NewAccess(Files{Roster: func() (*Roster, error) { return r, nil }, Credential: func() (*Credential, error) { return secret.Issue(name) }})
		if err != nil {
			t.Fatal(err)
		}
		id, _ := a.Identity(r, nil)
		return id
	}
}

func TestAMemberIsKnownByItsKeyAtBothEnds(t *testing.T) {
	t.Parallel()
	r, follower := trusting(t)
	impostor, member := follower("p1"), testIdentity(t, r, 0)
	client, callee := member.OpenClient("there")
	server, caller := impostor.OpenServer("here")
	dialled, accepted := handshake(client, server)
	if err := errors.Join(dialled.err, accepted.err); err != nil || callee.Index != NoMember || caller.Index != 0 {
		t.Errorf("the member sees %+v, and is seen as %+v: %v", callee, caller, err)
	}
	server, caller = member.OpenServer("there")
	if _, accepted = handshake(impostor.Client(0), server); accepted.err != nil || caller.Index != NoMember || caller.Name != callee.Name {
		t.Errorf("the follower answers as %+v, and calls as %+v: %v", callee, caller, accepted.err)
	}
	if !impostor.Is(*caller) || follower("p1").Is(*caller) {
		t.Error("a follower cannot tell itself from another of its name")
	}
	server, _ = impostor.OpenServer("here")
	dialled, _ = handshake(member.Client(1), server)
	wantError(t, dialled.err, "does not have the key of p1")
}

func TestFollowersAreRefused(t *testing.T) {
	t.Parallel()
	r, follower := trusting(t)
	_, foreign := trusting(t)
	for refusal, spoil := range map[string]func(*tls.Certificate){
		"whose authority":   func(c *tls.Certificate) { *c = foreign("a").config().Certificates[0] },
		"invalid signature": func(c *tls.Certificate) { c.PrivateKey = testKey(7) },
		"a chain may have":  func(c *tls.Certificate) { c.Certificate = slices.Repeat(c.Certificate, maxChainDepth+1) },
	} {
		client := follower("a").Client(0)
		spoil(&client.Certificates[0])
		server, _ := testIdentity(t, r, 0).OpenServer("there")
		_, accepted := handshake(client, server)
		wantError(t, accepted.err, refusal)
	}
}

func TestASecretIsItsLineHoweverTheFileIsWritten(t *testing.T) {
	t.Parallel()
	const line, public = "mete-secret-AAAAAAAAAAAAAAAAAAAAAAAAAA", "secret 98de81d1b1cfc530"
	for _, text := range []string{line, line + "\n", "\ufeff" + line + "\r\n"} {
		if s, err := secretOf(t, text); err != nil {
			t.Error(err)
		} else if got := s.Authority().String(); got != public { // a change would shut every follower out of its roster
			t.Errorf("%q gives %s", text, got)
		}
	}
	for _, text := range []string{"", "hunter2", string(testRoster(3).encode())} {
		_, err := secretOf(t, text)
		wantError(t, err, "is not a secret")
	}
	if _, err := LoadSecret(line); err == nil || strings.Contains(err.Error(), line) {
		t.Errorf("a secret in the place of its file gives: %v", err)
	}
}

func TestTrustChangesNoJobAndOutlastsInit(t *testing.T) {
	t.Parallel()
	dir, hosts := t.TempDir(), "a a:1 here\n"
	trusted, _ := trusting(t)
	before, err1 := Init(strings.NewReader(hosts), dir)
	_, err2 := Deny(dir, "b")
	_, err3 := Trust(dir, trusted.Trust, nil, nil)
	_, err4 := Init(strings.NewReader(hosts), dir)
	after, err := Load(RosterPath(dir))
	if err := errors.Join(err1, err2, err3, err4, err); err != nil {
		t.Fatal(err)
	}
	if after.ID() != before.ID() || !after.SameMembers(before) || !after.AdmitsFollowers() || len(after.Deny) != 1 {
		t.Errorf("the roster went from %s to %s", before.encode(), after.encode())
	}
	_, err = Deny(dir, "c")
	wantError(t, err, "choose their own names")
	_, err = Trust(dir, []Authority{{Certificate: testIdentity(t, trusted, 0).cert.Certificate[0]}}, nil, nil)
	wantError(t, err, "not the certificate of an authority")
}

func TestPatternsMatchAsRegularExpressionsWould(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	text := func(letters string) (s string) {
		for range random.IntN(6) {
			s += string(letters[random.IntN(len(letters))])
		}
		return s
	}
	for range 5000 {
		pattern, name := text("a./**"), text("a./")
		if want := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$").MatchString(name); matches(pattern, name) != want {
			t.Fatalf("%q should match %q: %t", pattern, name, want)
		}
	}
}
