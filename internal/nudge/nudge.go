// Package nudge carries notifications, by which agents tell each other where to look in the vault.
// It is named after their protocol, mete-nudge.
//
// A notification is a separate call to a peer's port, and no part of any job. The caller
// sends a short tag for each page of its listing, and the callee finds the first that
// differs from its own. That is all that it learns: it must ask the vault for itself.
//
//	caller: flags (1 byte), number of tags (4), hash of the tags (8), the first 4 tags (8 each, or zeros)
//	callee: 1 byte, which says whether it wants the other tags
//	caller: the other tags (8 each)
//
// The signs come first among the pages, so news of a pointer, a seal or a marker takes no round trip.
package nudge

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/source"
)

const (
	// Fanout is how many peers are told of a change. Each tells as many, so with three in
	// eight silent about one agent in 2,000 is missed, and left to the calls of idle ones.
	Fanout   = 12
	tagSize  = 8
	headTags = 4
	timeout  = 10 * time.Second
)

// Flags say why the caller calls. The receiver cannot verify them.
type Flags byte

const (
	// Started says that the caller has just begun to sync this listing.
	Started Flags = 1 << iota
	// Ordered says that an operator wants a sync now.
	Ordered
	// Operator says that the caller is that operator. It counts only where there is no roster, and so no key to show that.
	Operator
)

// Tags stand for the pages of a listing.
type Tags struct {
	each []byte
	all  [tagSize]byte
}

// TagsOf returns the tags of some pages.
func TagsOf(pages []source.Page) *Tags {
	t := new(Tags)
	for _, p := range pages {
		tag := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %s", p.Kind, p.Name, p.Last, p.Sum[:]))
		t.each = append(t.each, tag[:tagSize]...)
	}
	all := sha256.Sum256(t.each)
	t.all = [tagSize]byte(all[:])
	return t
}

// None is the page of a notification whose tags all match the receiver's, as far as both listings go.
const None = -1

type head struct {
	Flags Flags
	Count uint32
	All   [tagSize]byte
	First [headTags * tagSize]byte
}

// Receive reads a notification, and returns the index of the first page whose tag differs from mine.
// If takes is not nil and declines the flags, the caller gets no answer, and so an error.
func Receive(conn io.ReadWriter, mine *Tags, takes func(Flags) bool) (page int, flags Flags, err error) {
	var h head
	if err := binary.Read(conn, binary.BigEndian, &h); err != nil {
		return None, 0, err
	} else if takes != nil && !takes(h.Flags) {
		return None, 0, nil
	}
	common := int(min(int64(h.Count), int64(len(mine.each)/tagSize)))
	page, _ = mine.firstOther(bytes.NewReader(h.First[:]), 0, min(common, headTags)) // which cannot fail
	wanted := page == None && h.All != mine.all && common > headTags
	if err = binary.Write(conn, binary.BigEndian, wanted); err != nil {
		return None, h.Flags, err
	} else if wanted {
		page, err = mine.firstOther(bufio.NewReader(conn), headTags, common)
	}
	return page, h.Flags, err
}

// firstOther reads the tags of some pages, and returns the first page whose tag is not t's.
func (t *Tags) firstOther(in io.Reader, from, to int) (page int, err error) {
	tag := make([]byte, tagSize)
	for page := from; page < to; page++ {
		if _, err := io.ReadFull(in, tag); err != nil {
			return None, err
		} else if !bytes.Equal(tag, t.each[page*tagSize:][:tagSize]) {
			return page, nil
		}
	}
	return None, nil
}

// Send is the caller's side of Receive.
func Send(conn io.ReadWriter, mine *Tags, flags Flags) error {
	h := head{Flags: flags, Count: uint32(len(mine.each) / tagSize), All: mine.all}
	sent := copy(h.First[:], mine.each)
	if err := binary.Write(conn, binary.BigEndian, h); err != nil {
		return err
	}
	var wanted bool
	if err := binary.Read(conn, binary.BigEndian, &wanted); err != nil || !wanted {
		return err
	}
	conn.Write(mine.each[sent:]) // the callee hangs up at the first difference
	return nil
}

// A Caller notifies the peers of a roster.
type Caller struct {
	Roster    *fleet.Roster
	Identity  *fleet.Identity
	Dataset   string         // as in mesh.Host
	Proxy     string         // a socks5:// URL to dial through, or ""
	Transport mesh.Transport // nil is TCP
}

// Spread notifies so many other peers, drawn at random. Whoever does not answer is left out.
func (c Caller) Spread(ctx context.Context, count int, tags *Tags, flags Flags) {
	others := slices.DeleteFunc(rand.Perm(len(c.Roster.Peers)), func(peer int) bool { return peer == c.Identity.Self })
	var calls sync.WaitGroup
	for _, peer := range others[:min(count, len(others))] {
		calls.Go(func() { c.Call(ctx, peer, tags, flags) })
	}
	calls.Wait()
}

// Call notifies one peer.
func (c Caller) Call(ctx context.Context, peer int, tags *Tags, flags Flags) error {
	return c.call(ctx, mesh.Member(peer), tags, flags)
}

// CallAt notifies whichever node is at an address.
func (c Caller) CallAt(ctx context.Context, address string, tags *Tags, flags Flags) error {
	return c.call(ctx, mesh.At(address), tags, flags)
}

func (c Caller) call(ctx context.Context, to mesh.Target, tags *Tags, flags Flags) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	dialer, err := mesh.Network{Proxy: c.Proxy, Transport: c.Transport}.Dialer()
	if err != nil {
		return err
	}
	return mesh.NewCall(c.Identity, to, mesh.NudgeProtocol).Request(ctx, dialer, c.Dataset, func(conn *tls.Conn) error { return Send(conn, tags, flags) })
}
