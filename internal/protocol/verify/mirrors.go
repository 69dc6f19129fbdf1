package verify

import "mete/internal/wire"

// In a united job the members read several mirrors, and a file may fail its checksum because one of those is behind. So the readers
// of each mirror make their second try by themselves. To them the others count as crashed, until somebody's copy has matched.

// TrustedMirror names the mirror whose readers may vouch to this peer in a second try. 0 stands for any.
func (v *View) TrustedMirror() int64 {
	if v.anyMirror {
		return 0
	}
	return v.Job.Mirror()
}

// HoldingFor is Holding for a visitor with this TrustedMirror.
func (v *View) HoldingFor(i int, mirror int64) wire.Holding {
	h := v.Holding(i)
	h.Sure = h.Sure && (mirror == 0 || mirror == v.Job.Mirror() || v.fileOf(i).rootsMatched())
	return h
}

// trustAnyMirror is for a standstill, when this peer's mirror has too few readers for a second try. It reports whether that changes anything.
func (s *State) trustAnyMirror() bool {
	if s.TrustedMirror() == 0 || !s.InSecondTry() {
		return false
	}
	s.anyMirror = true
	return true
}
