//go:build !linux

package chmodwatch

func add(*Watch, string) error { return nil }

func remove(*Watch) {}

func drain() {}
