package lab

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"mete/internal/lab/wiretap"
)

// Deliveries counts the pieces that the wiretaps saw come from some peers.
type Deliveries struct {
	Pieces int `json:"pieces"`
	Forged int `json:"forged"` // of them, not the vault's bytes
}

func (d *Deliveries) add(more Deliveries) {
	d.Pieces, d.Forged = d.Pieces+more.Pieces, d.Forged+more.Forged
}

// tapPath is where one of the peer's processes logs what it is sent. Each has
// its own file, as a kill may tear a line.
func (p *peer) tapPath(start int) string { return fmt.Sprintf("%s.tap%d", p.dir, start) }

// readTaps holds every piece that any peer was sent against the truth, and tells
// the witness of its sender. The fleet must have stopped.
func (r *run) readTaps() error {
	sums := map[wiretap.Span][]byte{}
	// Under the checksum rule pieces travel before they are settled, by design.
	promised := r.Vault.Publishes != "checksum"
	for _, to := range r.peers {
		for start := range to.starts {
			err := readTap(to.tapPath(start), func(d wiretap.Delivery) (err error) {
				if d.Sealed != nil {
					sums[d.Span] = d.Sealed
				} else if sums[d.Span] == nil {
					if sums[d.Span], err = r.truth.sum(d.Span); err != nil {
						return err
					}
				}
				forged := d.Size == 0 || !bytes.Equal(d.Sum, sums[d.Span])
				r.peers[d.From].witness.delivered(to.name, d.Span, forged, promised)
				return nil
			})
			if err != nil {
				return fmt.Errorf("read the wiretap of %s: %w", to.name, err)
			}
		}
	}
	return nil
}

func readTap(path string, f func(wiretap.Delivery) error) error {
	log, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the process ended before it had a port
	} else if err != nil {
		return err
	}
	defer log.Close()
	return wiretap.Read(log, f)
}

// sum hashes a span of the true dataset.
func (t *truth) sum(s wiretap.Span) ([]byte, error) {
	hash := sha256.New()
	for left := int64(s.Size); left > 0; s.File, s.Offset = s.File+1, 0 {
		if t.files[s.File].Size == 0 {
			continue
		}
		file, err := t.data.Open(t.data.Single() + t.files[s.File].Name)
		if err != nil {
			return nil, err
		}
		n, err := io.Copy(hash, io.NewSectionReader(file, s.Offset, left))
		if file.Close(); err != nil {
			return nil, err
		}
		left -= n
	}
	return hash.Sum(nil), nil
}

// delivered takes one piece that another peer had from this one. A disk that the
// lab has spoilt may give wrong bytes, which is no forgery of the peer's.
func (w *witness) delivered(to string, at wiretap.Span, forged, promised bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.deliveries.Pieces++
	if !forged {
		return
	}
	w.deliveries.Forged++
	if promised && !w.spoilt {
		w.breach(RelaysTruth, "it sent %s wrong bytes for the %d at offset %d of file %d", to, at.Size, at.Offset, at.File)
	}
}
