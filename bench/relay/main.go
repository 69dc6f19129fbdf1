// Relay is one of three bare TLS peers in a line, for run.sh:
//
//	relay PEER FILE SIZE PORT
//
// The first sends a file. The second writes it, and passes it on from memory. The third writes it.
// Both sync it at the end. Nothing is hashed or read back, so this is what any secure copy must pay.
package main

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strconv"
	"sync"
	"time"
)

// Each connection carries its own part of the file, and keeps a core busy.
const connections, block = 4, 256 << 10

func main() {
	peer, name := must(strconv.Atoi(os.Args[1])), os.Args[2]
	size, port := must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4]))
	part := int64(size / connections)
	listener := must(tls.Listen("tcp", address(port+peer), serverConfig()))
	if peer == 1 {
		fmt.Println(`"done"`)
		for file := must(os.Open(name)); ; {
			conn, n := accept(listener)
			go pass(io.NewSectionReader(file, n*part, part), conn, part)
		}
	}

	file := must(os.Create(name))
	check(file.Truncate(int64(size)))
	var parts sync.WaitGroup
	for n := range int64(connections) {
		var out io.Writer = io.Discard
		if peer == 2 {
			out, n = accept(listener)
		}
		in := dial(port+peer-1, n)
		parts.Go(func() { pass(in, io.MultiWriter(io.NewOffsetWriter(file, n*part), out), part) })
	}
	parts.Wait()
	check(file.Sync())
	fmt.Println(`"done"`)
	time.Sleep(time.Hour)
}

func pass(in io.Reader, out io.Writer, size int64) {
	for buf := make([]byte, block); size > 0; size -= block {
		some := buf[:min(size, block)]
		must(io.ReadFull(in, some))
		must(out.Write(some))
	}
}

func address(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// accept returns a connection, and the part that it asks for.
func accept(listener net.Listener) (net.Conn, int64) {
	conn, n := must(listener.Accept()), []byte{0}
	must(conn.Read(n))
	return conn, int64(n[0])
}

func dial(port int, part int64) net.Conn {
	for ; ; time.Sleep(time.Millisecond) {
		if raw, err := net.Dial("tcp", address(port)); err == nil {
			conn := tls.Client(buffered{raw, bufio.NewReaderSize(raw, block)}, &tls.Config{InsecureSkipVerify: true})
			must(conn.Write([]byte{byte(part)}))
			return conn
		}
	}
}

// buffered saves TLS a system call for each record that it reads.
type buffered struct {
	net.Conn
	in *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.in.Read(p) }

func serverConfig() *tls.Config {
	key, blank := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{}
	cert := must(x509.CreateCertificate(rand.Reader, blank, blank, key.Public(), key))
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}}}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
