package spool

import "encoding/binary"

// A Coder either writes the fields that it is shown, or fills them in. One function so describes a record for both directions.
type Coder struct {
	bytes   []byte // written so far, or yet to be read
	reading bool
	damaged bool
}

// Fields shows each field of a value to a Coder, always in the same order.
type Fields[T any] func(value *T, c *Coder)

// Appending returns a Coder that writes after some bytes.
func Appending(to []byte) *Coder { return &Coder{bytes: to} }

// Take returns what has been written, and starts afresh. The bytes last until the next write. The zero Coder writes.
func (c *Coder) Take() (written []byte) {
	written, c.bytes = c.bytes, c.bytes[:0]
	return written
}

// Int codes a number.
func (c *Coder) Int(n *int64) {
	if !c.reading {
		c.bytes = binary.AppendVarint(c.bytes, *n)
	} else if value, size := binary.Varint(c.bytes); size > 0 {
		*n, c.bytes = value, c.bytes[size:]
	} else {
		c.damaged = true
	}
}

// Text codes some strings, which may hold any bytes.
func (c *Coder) Text(texts ...*string) {
	for _, text := range texts {
		size := int64(len(*text))
		switch c.Int(&size); {
		case !c.reading:
			c.bytes = append(c.bytes, *text...)
		case size < 0 || size > int64(len(c.bytes)):
			c.damaged = true
		default:
			*text, c.bytes = string(c.bytes[:size]), c.bytes[size:]
		}
	}
}

// Flags codes up to 63 booleans.
func (c *Coder) Flags(flags ...*bool) {
	var bits int64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	c.Int(&bits)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}
