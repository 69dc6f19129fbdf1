package sections

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"

	"mete/internal/dataset"
	"mete/internal/mesh"
)

// Protocol is the ALPN name of a call for a section. The caller sends one request, and the callee one answer. Numbers are big-endian.
//
//	request  the section's ID (32 bytes), a purpose (1), a search (8), the size (8) and the length (8) of what the caller has of it,
//	         a number of regions (1), its address, its region
//	answer   a verdict (1). After coming, another answer follows. After sending, the size (8), an offset (8), and the bytes from there on.
//	         After lacking or busy, the caller's place (1), a count (1) and so many referrals, each a member's index (4), a search (8) and an address
//
// An address or a region is its length (1) and its text.
const Protocol = mesh.SectionProtocol

// A purpose says why a node calls. Those from firstCircle on ask the callee, as the meeting point of that circle, who else wants the section.
type purpose byte

const (
	polling     purpose = iota // the caller wants the section only if the callee has it now
	following                  // a meeting point has referred the caller to the callee, whose search is named
	firstCircle                // see circles.go
)

type verdict byte

const (
	lacking verdict = iota
	busy            // the callee has the section, and too many callers
	coming          // the callee is getting the section, and the caller that follows it may wait
	sending
)

type request struct {
	requestHead
	address, region string // the address is empty if nobody can call the caller
}

type requestHead struct {
	Section    dataset.Hash
	Purpose    purpose
	Search     uint64 // the callee's when following, and otherwise the caller's own
	Size, Have int64
	// Regions is how many regions may each have a queue to themselves. The nodes of any further ones wait for any region's.
	Regions uint8
}

// A span follows the verdict sending.
type span struct{ Size, Offset int64 }

// A referral names a node that has asked a meeting point for the same section earlier.
type referral struct {
	referralHead
	address string // of a follower
}

type referralHead struct {
	Member int32 // or fleet.NoMember, or callee
	Search uint64
}

// callee is the Member of a referral to the meeting point itself, which may not know its own address.
const callee = math.MinInt32

// mostReferrals is how many an answer has at most.
const mostReferrals = 3

func (r request) encode() []byte {
	return appendText(appendText(appendFixed(nil, r.requestHead), r.address), r.region)
}

func readRequest(in *bufio.Reader) (r request, err error) {
	if err = binary.Read(in, binary.BigEndian, &r.requestHead); err == nil {
		r.address, err = readText(in)
	}
	if err == nil {
		r.region, err = readText(in)
	}
	return r, err
}

// A refusal follows the verdicts lacking and busy.
type refusal struct {
	place     int // how many nodes are before the caller in its queue
	referrals []referral
}

func (r refusal) encode(v verdict) []byte {
	b := []byte{byte(v), byte(min(r.place, math.MaxUint8)), byte(len(r.referrals))}
	for _, to := range r.referrals {
		b = appendText(appendFixed(b, to.referralHead), to.address)
	}
	return b
}

func readRefusal(in *bufio.Reader) (refusal, error) {
	var head [2]byte
	_, err := io.ReadFull(in, head[:])
	referrals := make([]referral, min(head[1], mostReferrals))
	for n := 0; n < len(referrals) && err == nil; n++ {
		if err = binary.Read(in, binary.BigEndian, &referrals[n].referralHead); err == nil {
			referrals[n].address, err = readText(in)
		}
	}
	if err != nil {
		return refusal{}, err
	}
	return refusal{int(head[0]), referrals}, nil
}

func appendFixed(b []byte, value any) []byte {
	b, _ = binary.Append(b, binary.BigEndian, value) // which has a fixed size
	return b
}

func appendText(b []byte, text string) []byte {
	if len(text) > math.MaxUint8 {
		text = ""
	}
	return append(append(b, byte(len(text))), text...)
}

func readText(in *bufio.Reader) (string, error) {
	size, err := in.ReadByte()
	if err != nil {
		return "", err
	}
	text := make([]byte, size)
	_, err = io.ReadFull(in, text)
	return string(text), err
}
