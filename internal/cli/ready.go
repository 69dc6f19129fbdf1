package cli

import (
	"slices"
	"sync"

	"github.com/coreos/go-systemd/v22/daemon"
)

// tellSystemdWhenReady arranges for systemd to be told once every one of an agent's datasets has a verified copy in place.
// That has no effect unless the unit is of Type=notify.
func tellSystemdWhenReady(screens []*screen) {
	tell := sync.OnceFunc(func() {
		if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
			screens[0].log.Warn("systemd could not be told that the data is ready", "err", err)
		}
	})
	for _, s := range screens {
		s.onSuccess = func() {
			if !slices.ContainsFunc(screens, func(s *screen) bool { return !s.reporter.Ready() }) {
				tell()
			}
		}
	}
}
