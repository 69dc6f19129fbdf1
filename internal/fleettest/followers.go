package fleettest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"time"
)

// NewSecret writes a new secret to a file below Dir, and returns the flags that use it.
func (f *Fleet) NewSecret(name string) []string {
	return []string{"--secret", f.WriteFile(name, []byte(f.Mete("fleet", "secret").Output()))}
}

// Edit runs a subcommand of 'mete fleet', such as trust, on the fleet's roster.
func (f *Fleet) Edit(command string, args ...string) {
	f.Helper()
	f.Mete(append([]string{"fleet", command, "--dir", f.Dir}, args...)...)
}

// Follower returns an idle machine that is not on the roster. proof has its flags from NewSecret or Issue, and any others.
func (f *Fleet) Follower(name string, proof ...string) *Peer {
	return &Peer{fleet: f, Name: name, Out: filepath.Join(f.Dir, "out", name), proof: proof}
}

// Followers makes the roster trust a new secret, and returns so many idle holders of it. They are named f0, f1 and so on, in three regions.
func (f *Fleet) Followers(count int) (followers Peers) {
	secret := f.NewSecret("secret")
	f.Edit("trust", secret...)
	for i := range count {
		followers = append(followers, f.Follower(fmt.Sprint("f", i), append(secret, "--region", fmt.Sprint("region", i%3))...))
	}
	return followers
}

// JoinName stands for the addresses of all Joiners.
const JoinName = "mete.svc:7946"

// Joiners returns so many idle nodes that have --join and --secret, in a fleet of no peers. They are named n0, n1 and so on.
func (f *Fleet) Joiners(count int) (nodes Peers) {
	proof := append(f.NewSecret("secret"), "--join", JoinName)
	for i := range count {
		nodes = append(nodes, f.Follower(fmt.Sprint("n", i), proof...))
	}
	f.Net.Alias("mete.svc", nodes.Names()...)
	return nodes
}

// An Authority issues certificates.
type Authority struct {
	File string // has its own certificate

	fleet *Fleet
	cert  *x509.Certificate
	key   *ecdsa.PrivateKey
}

// NewAuthority returns an authority that the roster does not trust yet.
func (f *Fleet) NewAuthority(name string) *Authority {
	a := &Authority{fleet: f}
	a.cert = &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	a.key = a.newKey()
	a.File = a.sign(name, a.cert, a.key, 365*24*time.Hour)
	return a
}

// Issue writes a new key and a certificate for a DNS name, in place of any that it had. It returns the flags that use them.
func (a *Authority) Issue(name string, life time.Duration) []string {
	key := a.newKey()
	der, err := x509.MarshalPKCS8PrivateKey(key)
	a.fleet.Must(err)
	return []string{"--key", a.fleet.WriteFile(name+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})),
		"--cert", a.sign(name, &x509.Certificate{DNSNames: []string{name}}, key, life)}
}

func (a *Authority) newKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	a.fleet.Must(err)
	return key
}

func (a *Authority) sign(name string, c *x509.Certificate, key *ecdsa.PrivateKey, life time.Duration) (path string) {
	c.NotBefore, c.NotAfter = time.Now().Add(-24*time.Hour), time.Now().Add(life)
	der, err := x509.CreateCertificate(rand.Reader, c, a.cert, key.Public(), a.key)
	a.fleet.Must(err)
	return a.fleet.WriteFile(name+".pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}
