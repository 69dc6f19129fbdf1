//go:build full

package testsize

const tagged = true
