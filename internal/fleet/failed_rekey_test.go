package fleet

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// It runs in a process of its own, as it limits the size of every file that the process writes.
func TestAChangeThatFindsNoRoomRetiresNoKey(t *testing.T) {
	t.Parallel()
	if os.Getenv("TEST_ALONE") == "" {
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "TEST_ALONE=1")
		if output, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(dir string) (*Roster, error){
		"rekey":  func(dir string) (*Roster, error) { return Rekey(dir, "a", nil) },
		"remove": func(dir string) (*Roster, error) { return Remove(dir, "a") },
	} {
		for _, room := range []uint64{0, 150} { // for nothing, and for a key but no roster
			dir := t.TempDir()
			r, err := Init(strings.NewReader("a a:1 here\nb b:1 here\nc c:1 here\n"), dir)
			if err != nil {
				t.Fatal(err)
			}
			syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: usual.Max})
			_, err = change(dir)
			if syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual); err == nil {
				t.Fatalf("%s needs no more than %d bytes", name, room)
			}
			if key, err := LoadKey(KeyPath(dir, "a")); err != nil || !r.Peers[0].Key.Equal(key.Public()) {
				t.Errorf("%s with room for %d bytes has taken away the key that the roster names (%v)", name, room, err)
			}
		}
	}
}
