package checksum

import (
	"encoding/binary"
	"hash"
	"hash/crc32"

	"github.com/minio/crc64nvme"

	"mete/internal/dataset"
)

// A crcKind is a reflected CRC that starts from all ones and is inverted at the end.
type crcKind struct {
	bits       int
	polynomial uint64
	update     func(value uint64, data []byte) uint64
}

var crcs = map[string]*crcKind{
	dataset.CRC32:     crc32Kind(crc32.IEEE),
	dataset.CRC32C:    crc32Kind(crc32.Castagnoli),
	dataset.CRC64NVME: {bits: 64, polynomial: crc64nvme.NVME, update: crc64nvme.Update},
}

func crc32Kind(polynomial uint32) *crcKind {
	table := crc32.MakeTable(polynomial)
	return &crcKind{bits: 32, polynomial: uint64(polynomial), update: func(value uint64, data []byte) uint64 {
		return uint64(crc32.Update(uint32(value), table, data))
	}}
}

// times multiplies two polynomials modulo the CRC's. The top bit stands for 1.
func (k *crcKind) times(a, b uint64) (product uint64) {
	for bit := uint64(1) << (k.bits - 1); bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ k.polynomial*(b&1)
	}
	return product
}

// A crc is a hash that can also take in bytes of which it is told only the CRC.
type crc struct {
	*crcKind
	value uint64
}

// splice uses that CRC(a‖b) = CRC(a)·x^(8·len(b)) + CRC(b).
func (c *crc) splice(value uint64, size int) {
	for power := uint64(1) << (c.bits - 1 - 8); size > 0; size, power = size>>1, c.times(power, power) {
		if size&1 != 0 {
			c.value = c.times(c.value, power)
		}
	}
	c.value ^= value
}

func (c *crc) Write(data []byte) (int, error) {
	c.value = c.update(c.value, data)
	return len(data), nil
}

func (c *crc) Sum(to []byte) []byte {
	return append(to, binary.BigEndian.AppendUint64(nil, c.value)[8-c.Size():]...)
}

func (c *crc) Clone() (hash.Cloner, error) { return new(*c), nil }
func (c *crc) Reset()                      { c.value = 0 }
func (c *crc) Size() int                   { return c.bits / 8 }
func (c *crc) BlockSize() int              { return 1 }
