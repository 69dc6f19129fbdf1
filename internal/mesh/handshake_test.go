package mesh

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"io"
	"math/big"
	"net"
	"runtime"
	"testing"
)

// bloated returns a stranger's settings, whose certificate lists so many empty names. Each is 2 bytes, and about 150 once parsed.
func bloated(t *testing.T, names int) *tls.Config {
	public, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	list, err := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, names)})
	must(t, err)
	c := &x509.Certificate{SerialNumber: big.NewInt(1), ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: list}}}
	der, err := x509.CreateCertificate(rand.Reader, c, c, public, key)
	must(t, err)
	cert := tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
	return &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}, Certificates: []tls.Certificate{cert},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &cert, nil }}
}

func TestAStrangersLongCertificateIsNotParsed(t *testing.T) {
	victim, config := newEnds(t, 1)[0], bloated(t, 125_000)
	conn, err := net.Dial("tcp", victim.listener.Addr().String())
	must(t, err)
	defer conn.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	io.Copy(io.Discard, tls.Client(conn, config)) // until the victim hangs up
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; spent > 8<<20 {
		t.Errorf("one call took %d MiB, at both ends", spent>>20)
	}
}

func TestALongCertificateFailsTheDial(t *testing.T) {
	ends := newEnds(t, 2)
	port, err := tls.Listen("tcp", "127.0.0.1:0", bloated(t, 125_000))
	must(t, err)
	defer port.Close()
	go func() {
		if conn, err := port.Accept(); err == nil {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	ends[0].cfg.Roster.Peers[1].Addr = port.Addr().String()
	ends[0].Dial(1)
	if err := next(t, ends[0].failed); !errors.Is(err, errLongHandshake) {
		t.Errorf("the dial failed only with: %v", err)
	}
}
