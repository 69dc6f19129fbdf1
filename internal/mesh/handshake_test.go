package mesh

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/big"
	"net"
	"net/url"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"mete/internal/wire"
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
	conn, err := net.Dial("tcp", victim.addr().String())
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

func TestAMembersEnvelopeMustBePlainToo(t *testing.T) {
	ends := newEnds(t, 2)
	config := ends[1].cfg.Identity.Client(0)
	key := config.Certificates[0].PrivateKey.(ed25519.PrivateKey)
	for _, c := range []*x509.Certificate{{URIs: []*url.URL{{Path: "a"}}}, {DNSNames: slices.Repeat([]string{"a"}, 200)}} {
		c.SerialNumber = big.NewInt(1)
		der, err := x509.CreateCertificate(rand.Reader, c, c, key.Public(), key)
		must(t, err)
		config.Certificates[0].Certificate = [][]byte{der}
		if halfway(t, ends[0], config.Clone())() {
			t.Errorf("a certificate of %d bytes with %d URIs was taken", len(der), len(c.URIs))
		}
	}
}

func TestAHostTakesNoLongRecordFromAVisitor(t *testing.T) {
	ends := newEnds(t, 2)
	secure, err := tls.Dial("tcp", ends[0].addr().String(), Client(ends[1].cfg.Identity, 0, VisitProtocol))
	must(t, err)
	defer secure.Close()
	secure.NetConn().Write([]byte{23, 3, 3, 0x40, 0})
	next(t, ends[0].down)
}

func TestNoCertificateIsGatheredAfterTheHandshake(t *testing.T) {
	ends := newEnds(t, 2)
	var keyLog bytes.Buffer
	config := Client(ends[1].cfg.Identity, 0, SwarmProtocol)
	config.KeyLogWriter = &keyLog
	secure, err := tls.Dial("tcp", ends[0].addr().String(), config)
	must(t, err)
	defer secure.Close()
	if secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("it makes records with AES only")
	}
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog.String())[1])
	must(t, err)
	derive := func(label string, size byte) []byte { // RFC 8446, section 7.1
		label = "tls13 " + label
		b, err := hkdf.Expand(sha256.New, secret, string([]byte{0, size, byte(len(label))})+label+"\x00", int(size))
		must(t, err)
		return b
	}
	block, _ := aes.NewCipher(derive("key", 16))
	gcm, _ := cipher.NewGCM(block)
	send := func(sequence, kind byte, content []byte) {
		nonce, head := derive("iv", 12), binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+1+gcm.Overhead()))
		nonce[11] ^= sequence
		secure.NetConn().Write(append(head, gcm.Seal(nil, nonce, append(content, kind), head)...))
	}
	send(0, 23, wire.AppendFrame(nil, &wire.Widen{}))
	next(t, ends[0].messages)              // so the records are well made
	send(1, 22, []byte{11, 3, 0xff, 0xff}) // a certificate of 256 KiB begins
	for i := range byte(4) {
		send(2+i, 22, make([]byte, 16_000))
	}
	next(t, ends[0].down)
}
