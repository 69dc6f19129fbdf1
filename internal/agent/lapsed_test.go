package agent

import "testing"

func TestOnlyAnotherMachinesHookIsWaitedFor(t *testing.T) {
	own := mountID{"boot", "7", "n1:/data:fuse"}
	for noted, same := range map[string]bool{
		"boot 7 container:/mnt:fuse": true, "earlier 7 n1:/data:fuse": true, "boot 8 n1:/data:fuse": true,
		"other 7 n2:/data:fuse": false, "boot 8 n1:/second:fuse": false,
	} {
		if own.onMachineOf(parseMountID(noted)) != same {
			t.Errorf("%q passes for this machine: %t", noted, !same)
		}
	}
}
