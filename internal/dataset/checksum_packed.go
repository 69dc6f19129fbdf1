package dataset

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"mete/internal/spool"
)

// This file converts a Checksum between its packed form, which is only ever in memory, and its fields, which are stored and sent.
//
// The packed form starts with one byte: the bits below, and the algorithm's place in commonAlgorithms.
// With spelledBit, the algorithm and the parts follow, each after a length of four bytes. The rest is the sum.

const (
	presumedBit = 0x80 >> iota
	binaryBit   // the sum was hex, and is kept as its bytes
	spelledBit
	placeMask = spelledBit - 1
)

var commonAlgorithms = []string{"", SHA256, MD5, SHA256AndMD5, CRC32, CRC32C, CRC64NVME, SHA1, VaultMD5, StoreMD5}

// ChecksumFields has what the methods of a Checksum return.
type ChecksumFields struct {
	Algorithm string
	Sum       string
	Parts     string `json:",omitempty"`
	Presumed  bool   `json:",omitempty"`
}

// Pack returns the Checksum that has these fields.
func (f ChecksumFields) Pack() Checksum {
	if f == (ChecksumFields{}) {
		return Checksum{}
	}
	b := make([]byte, 1, 64)
	if place := slices.Index(commonAlgorithms, f.Algorithm); place >= 0 && f.Parts == "" {
		b[0] = byte(place)
	} else {
		b[0] = spelledBit
		for _, text := range []string{f.Algorithm, f.Parts} {
			b = append(binary.BigEndian.AppendUint32(b, uint32(len(text))), text...)
		}
	}
	if f.Presumed {
		b[0] |= presumedBit
	}
	if short, err := hex.AppendDecode(b, []byte(f.Sum)); err == nil && f.Sum == strings.ToLower(f.Sum) {
		short[0] |= binaryBit
		return Checksum{string(short)}
	}
	return Checksum{string(b) + f.Sum}
}

func (c Checksum) has(bit byte) bool { return c.packed != "" && c.packed[0]&bit != 0 }

// split allocates nothing, and so leaves the sum as it is kept.
func (c Checksum) split() (algorithm, parts, sum string) {
	if c.packed == "" {
		return "", "", ""
	} else if !c.has(spelledBit) {
		return commonAlgorithms[c.packed[0]&placeMask], "", c.packed[1:]
	}
	cut := func(s string) (text, rest string) {
		end := 4 + binary.BigEndian.Uint32([]byte(s[:4]))
		return s[4:end], s[end:]
	}
	algorithm, sum = cut(c.packed[1:])
	parts, sum = cut(sum)
	return algorithm, parts, sum
}

// Unpack undoes Pack.
func (c Checksum) Unpack() ChecksumFields {
	f := ChecksumFields{Presumed: c.has(presumedBit)}
	if f.Algorithm, f.Parts, f.Sum = c.split(); c.has(binaryBit) {
		f.Sum = hex.EncodeToString([]byte(f.Sum))
	}
	return f
}

func (c Checksum) with(change func(*ChecksumFields)) Checksum {
	f := c.Unpack()
	change(&f)
	return f.Pack()
}

// String shows the fields.
func (c Checksum) String() string { return fmt.Sprint(c.Unpack()) }

// MarshalJSON writes the fields.
func (c Checksum) MarshalJSON() ([]byte, error) { return json.Marshal(c.Unpack()) }

// UnmarshalJSON reads what MarshalJSON wrote.
func (c *Checksum) UnmarshalJSON(text []byte) error {
	var f ChecksumFields
	err := json.Unmarshal(text, &f)
	*c = f.Pack()
	return err
}

// Fields shows a spool.Coder all of a checksum.
func (c *Checksum) Fields(coder *spool.Coder) {
	was := c.Unpack()
	f := was
	coder.Text(&f.Algorithm, &f.Sum, &f.Parts)
	if coder.Flags(&f.Presumed); f != was {
		*c = f.Pack()
	}
}
