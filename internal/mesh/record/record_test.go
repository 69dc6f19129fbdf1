package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"math/big"
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"testing/iotest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func random(size int) []byte {
	b := make([]byte, size)
	rand.Read(b)
	return b
}

// connected returns one end that has been taken over, and one that crypto/tls keeps.
func connected(t *testing.T, client bool) (*Reader, *Sealer, net.Conn, *tls.Conn) {
	public, key, err := ed25519.GenerateKey(nil)
	must(t, err)
	c := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, c, c, public, key)
	must(t, err)
	server := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
	caller := &tls.Config{InsecureSkipVerify: true, ServerName: "a", ClientSessionCache: tls.NewLRUClientSessionCache(1)} // it asks for a ticket

	var secrets Secrets
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	ours, theirs := tls.Client(near, secrets.Capture(caller)), tls.Server(far, server)
	if !client {
		choosy := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return server, nil }}
		ours, theirs = tls.Server(near, secrets.Capture(choosy)), tls.Client(far, caller)
	}
	go theirs.Handshake()
	must(t, ours.Handshake())
	suite := ours.ConnectionState().CipherSuite
	t.Log(tls.CipherSuiteName(suite))
	r, s, err := secrets.TakeOver(suite, client)
	must(t, err)
	if _, _, err := secrets.TakeOver(suite, client); err == nil {
		t.Error("the same keys were given out twice")
	}
	r.From(near, 2*MaxBytes)
	return r, s, near, theirs
}

func TestCryptoTLSUnderstandsEitherEnd(t *testing.T) {
	for _, client := range []bool{true, false} {
		r, s, conn, theirs := connected(t, client)
		sizes := []int{1, 999, 1000, 1001, MaxContent, MaxContent + 1, 300_000}
		go func() {
			for _, size := range slices.Concat(sizes, sizes) {
				io.CopyN(theirs, theirs, int64(size))
			}
			theirs.Close()
		}()
		for _, most := range []int{1000, 1 << 20} {
			for _, size := range sizes {
				data, echo := random(size), make([]byte, size)
				go conn.Write(s.Append(nil, data, most))
				if _, err := io.ReadFull(r, echo); err != nil || !bytes.Equal(echo, data) {
					t.Fatalf("client: %t; %d bytes in records of %d came back otherwise: %v", client, size, most, err)
				}
			}
		}
		if _, err := r.Read(make([]byte, 10)); err != io.EOF {
			t.Errorf("a closed connection ended with %v", err)
		}
	}
}

// crypto/tls chooses ChaCha20 only on a processor that lacks AES.
func TestCryptoTLSUnderstandsChaCha20(t *testing.T) {
	again := exec.Command(os.Args[0], "-test.run=TestCryptoTLSUnderstandsEitherEnd", "-test.v")
	again.Env = append(os.Environ(), "GODEBUG=cpu.aes=off")
	if out, err := again.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("CHACHA20")) {
		t.Errorf("%v: %s", err, out)
	}
}

// pair returns a Sealer, and a function that reads a stream of its records.
func pair(t testing.TB) (*Sealer, func(from io.Reader, ahead int) *Reader) {
	s, secret := new(Sealer), make([]byte, 32)
	must(t, s.derive(tls.TLS_AES_128_GCM_SHA256, secret))
	return s, func(from io.Reader, ahead int) *Reader {
		r := new(Reader)
		must(t, r.derive(tls.TLS_AES_128_GCM_SHA256, secret))
		r.From(from, ahead)
		return r
	}
}

// raw seals a record with any plaintext.
func (s *Sealer) raw(plaintext ...byte) []byte {
	head := binary.BigEndian.AppendUint16([]byte{typeData, 3, 3}, uint16(len(plaintext)+tagBytes))
	return s.aead.Seal(slices.Clone(head), s.nextNonce(), plaintext, head)
}

func TestAStreamEndsAtItsFirstBadRecord(t *testing.T) {
	for name, c := range map[string]struct {
		next func(s *Sealer, first []byte) []byte
		want error
	}{
		"repeated":     {func(_ *Sealer, first []byte) []byte { return first }, errForged},
		"one left out": {func(s *Sealer, _ []byte) []byte { return s.raw('x', typeData)[:0] }, errForged},
		"no tag":       {func(*Sealer, []byte) []byte { return []byte{typeData, 3, 3, 0, 0} }, errForged},
		"empty":        {func(s *Sealer, _ []byte) []byte { return s.raw(typeData) }, errNotData},
		"all padding":  {func(s *Sealer, _ []byte) []byte { return s.raw(0, 0, 0) }, errNotData},
		"a key update": {func(s *Sealer, _ []byte) []byte { return s.raw(24, 0, 0, 1, 1, 22) }, errNotData},
		"too long":     {func(s *Sealer, _ []byte) []byte { return s.raw(append(random(MaxContent+1), typeData)...) }, errLong},
		"an alert":     {func(s *Sealer, _ []byte) []byte { return s.raw(2, 42, typeAlert) }, tls.AlertError(42)},
		"cut short":    {func(*Sealer, []byte) []byte { return []byte{typeData, 3, 3, 1, 0} }, io.ErrUnexpectedEOF},
	} {
		s, reader := pair(t)
		first := s.raw('o', 'k', 0, typeData, 0, 0)
		stream := slices.Concat(first, c.next(s, first))
		r := reader(bytes.NewReader(s.Append(stream, []byte("more"), MaxContent)), 2*MaxBytes)
		if got, err := io.ReadAll(r); string(got) != "ok\x00" || !errors.Is(err, c.want) {
			t.Errorf("%s: read %q, and then %v", name, got, err)
		}
		if n, err := r.Read(make([]byte, 10)); n > 0 || !errors.Is(err, c.want) {
			t.Errorf("%s: a further read gave %d bytes and %v", name, n, err)
		}
	}
}

// FuzzReader changes one byte of a stream, or none, and cuts it up in any way. Exactly the records before the change must come out.
func FuzzReader(f *testing.F) {
	for at := range uint16(70) {
		f.Add([]byte("each record has ten bytes\x00\x00"), uint8(9), uint8(at), at, uint8(1)<<(at%9))
	}
	f.Fuzz(func(t *testing.T, data []byte, most, atOnce uint8, at uint16, flip uint8) {
		s, reader := pair(t)
		want, each := slices.Clone(data), int(most)+1
		size := HeadBytes + each + 1 + tagBytes
		stream := s.Append(nil, slices.Clone(data), each)
		changed := int(at) < len(stream) && flip != 0
		if changed {
			stream[at] ^= flip
			want = want[:int(at)/size*each]
		}
		from := iotest.DataErrReader(bytes.NewReader(stream))
		if atOnce%2 == 0 {
			from = iotest.OneByteReader(from)
		}
		var got bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&got}, reader(from, size+int(atOnce)), make([]byte, int(atOnce)+1))
		if !bytes.Equal(got.Bytes(), want) || changed != (err != nil) {
			t.Errorf("read %q and then %v; want %q", got.Bytes(), err, want)
		}
	})
}
