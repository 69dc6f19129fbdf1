package fleet

// This file has the part of an Identity that deals with nodes that are not on the roster.

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// trusted returns the roster whose authorities count now.
func (id *Identity) trusted() *Roster {
	if id.access != nil {
		return id.access.Roster()
	}
	return id.roster
}

// AdmitsOthers reports whether any node that is not on the roster may connect.
func (id *Identity) AdmitsOthers() bool { return len(id.trusted().Trust) > 0 }

// Member returns the Node with an index in the roster.
func (id *Identity) Member(index int) Node {
	p := id.roster.Peers[index]
	return Node{Index: index, Name: p.Name, Key: p.Key}
}

// OpenServer is Server, but also admits followers and viewers. from is the caller's address, for the log.
// Once the handshake has succeeded, and not before, caller says who it is.
func (id *Identity) OpenServer(from string) (c *tls.Config, caller *Node) {
	c, caller = id.config(), new(Node)
	c.ClientAuth = tls.RequireAnyClientCert
	c.VerifyConnection = func(s tls.ConnectionState) (err error) {
		if *caller, err = id.recognise(s, x509.ExtKeyUsageClientAuth); err != nil && id.access != nil {
			id.access.warn("refused a caller", err, "from", from)
		}
		return err
	}
	return c, caller
}

// OpenClient returns fresh settings that accept any member or follower as the server at addr.
// Once the handshake has succeeded, and not before, callee says who it is.
func (id *Identity) OpenClient(addr string) (c *tls.Config, callee *Node) {
	c, callee = id.config(), new(Node)
	c.InsecureSkipVerify = true // of the host's name, which no certificate need have; recognise checks the chain
	c.VerifyConnection = func(s tls.ConnectionState) (err error) {
		if *callee, err = id.recognise(s, x509.ExtKeyUsageServerAuth); callee.Viewer {
			err = fmt.Errorf("its certificate %w", errViewer)
		}
		if err != nil && id.access != nil {
			id.access.warn("refused a node that this one called", err, "at", addr)
			id.access.setTrouble(fmt.Errorf("the node at %s was refused: %w", addr, err))
		}
		return err
	}
	return c, callee
}

// recognise knows a member by its key alone. No name in a certificate makes one, since a holder of a secret picks its own.
func (id *Identity) recognise(s tls.ConnectionState, usage x509.ExtKeyUsage) (Node, error) {
	if index, ok := id.roster.Find(presented(s)); ok {
		return id.Member(index), nil
	}
	r := id.trusted()
	n, err := r.admit(s.PeerCertificates, usage, time.Now())
	if err != nil {
		return Node{Index: NoMember}, fmt.Errorf("its certificate %w", err)
	}
	n.Name, n.admittedBy = n.Name+"#"+instanceTag(n.chain[0], s.SignedCertificateTimestamps), r
	return n, nil
}

// WasRefused tells the operator that the node at addr has turned down this one's certificate. TLS does not say why.
func (id *Identity) WasRefused(addr string) {
	if id.Self != NoMember {
		return
	}
	c := id.access.credential.Load()
	why := c.check(id.trusted(), id.access.files.OnlyViews)
	if why == nil && c.chain[0].Issuer.CommonName == secretIssuer {
		why = errors.New("its fleet.json does not trust the authority of this secret; give every node the same fleet.json and secret")
	} else if why == nil {
		why = errors.New("its fleet.json does not trust this certificate's authority or name, or by its clock the certificate has expired; give every node the same fleet.json")
	}
	id.access.warn("another node refuses this one", why, "at", addr)
	id.access.setTrouble(fmt.Errorf("the node at %s refuses this one: %w", addr, why))
}

// WhileAdmitted calls end if n loses its admission before ctx ends. It reports false if n has lost it already.
func (id *Identity) WhileAdmitted(ctx context.Context, n Node, end func()) bool {
	a := id.access
	if a == nil {
		return true
	}
	s := &session{node: n, judged: n.admittedBy, end: end}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.stillAdmits(s) {
		return false
	}
	a.sessions[s] = struct{}{}
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.sessions, s)
	})
	return true
}

// Is reports whether n is this node itself.
func (id *Identity) Is(n Node) bool {
	if id.Self != NoMember || n.Index != NoMember {
		return n.Index == id.Self
	}
	return strings.HasSuffix(n.Name, "#"+instanceTag(id.access.credential.Load().chain[0], id.access.instance))
}

// FollowerName returns the name, without its tag, under which other nodes admit this one. It is empty at a member, or if they would refuse it.
func (id *Identity) FollowerName() string {
	if id.Self != NoMember {
		return ""
	}
	n, _ := id.trusted().admit(id.access.credential.Load().chain, x509.ExtKeyUsageClientAuth, time.Now())
	return n.Name
}

// Members is how many peers the roster has.
func (id *Identity) Members() int { return len(id.roster.Peers) }

// ShutsOut reports whether the operator has denied a node that was once admitted, or no longer trusts its authority.
// It takes a Node's Name without the tag, and its Issuer.
func (r *Roster) ShutsOut(name string, issuer uint64) bool {
	i := slices.IndexFunc(r.Trust, func(a Authority) bool { return a.issuer() == issuer })
	return i < 0 || !r.Trust[i].Secret && slices.ContainsFunc(r.Deny, func(pattern string) bool { return denies(pattern, name, !strings.Contains(name, "/")) })
}

// IsDenied reports whether a call has failed because the operator has shut the callee out.
func IsDenied(err error) bool { return errors.Is(err, errDenied) }

// IsForeign reports whether a call has failed because the callee's certificate is none of this fleet's.
func IsForeign(err error) bool { return errors.Is(err, errAuthority) || errors.Is(err, errSecret) }

// certificate returns what a node that is no member presents. Many nodes may share one certificate and key, as the pods of a
// DaemonSet do. So each adds a random number, in the field for timestamps, which TLS 1.3 carries both ways and signs.
func (a *Access) certificate() tls.Certificate {
	pair := a.credential.Load().pair
	pair.SignedCertificateTimestamps = a.instance
	return pair
}

// instanceTag tells one running node from all others. It covers the key, so only a holder of that can take another's tag.
func instanceTag(leaf *x509.Certificate, instance [][]byte) string {
	sum := sha256.Sum256(slices.Concat(leaf.RawSubjectPublicKeyInfo, slices.Concat(instance...)))
	return hex.EncodeToString(sum[:8])
}
