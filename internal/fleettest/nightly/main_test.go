// Package nightly tests agents and later nights, on the rig of fleettest.
// These tests have a package of their own because 'go test' allows each package only ten minutes.
package nightly

import (
	"testing"

	"mete/internal/fleettest"
)

func TestMain(m *testing.M) { fleettest.Main(m) }
