// Package sample makes data for the tests of recipes.
package sample

import "math/rand/v2"

// Noise does not compress.
func Noise(seed byte, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// Letters are like a genome's, with two bits in each byte.
func Letters(seed byte, size int) []byte {
	data := Noise(seed, size)
	for i := range data {
		data[i] = "ACGT"[data[i]&3]
	}
	return data
}
