package fleet

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"mete/internal/place"
	"mete/internal/textfile"
)

// NewPeer makes a peer, as yet without a key, from the fields of a hosts line.
func NewPeer(name, addr, where string) (Peer, error) {
	at := place.Parse(where)
	p := Peer{Name: name, Addr: addr, Region: at.Region, Zone: at.Zone, Rack: at.Rack}
	_, err := p.check()
	return p, err
}

// parseHosts reads a line per peer: "name host:port region". A # starts a comment.
func parseHosts(hosts io.Reader) ([]Peer, error) {
	var peers []Peer
	text, err := io.ReadAll(textfile.NewReader(hosts))
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(strings.NewReader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text))))
	for n := 1; lines.Scan(); n++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) != 3 {
			return nil, fmt.Errorf("line %d has %d fields; write 'name host:port region'", n, len(fields))
		}
		p, err := NewPeer(fields[0], fields[1], fields[2])
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", n, err)
		}
		peers = append(peers, p)
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	return peers, checkPeers(peers)
}
