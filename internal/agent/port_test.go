package agent

import "mete/internal/mesh"

// newPort and setLent are the old names that night_test.go still uses.
func newPort(any) *notifier {
	host, _ := mesh.NewHost(mesh.Network{})
	return newNotifier(host)
}

func (n *notifier) setLent(bool) { n.host.Close() }
