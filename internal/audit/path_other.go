//go:build !linux

package audit

import "errors"

const openDirect = 0

type meteredFolder struct{}

func meterFolder(*Vault, string) (*meteredFolder, error) { return nil, errors.ErrUnsupported }

func (*meteredFolder) add(*file) error { return errors.ErrUnsupported }

func (*meteredFolder) close() {}
