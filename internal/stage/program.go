package stage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// openSelf opens the running program, even if an upgrade has replaced its file.
func openSelf() (*os.File, error) {
	if self, err := os.Open("/proc/self/exe"); err == nil {
		return self, nil
	}
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

// buildOf returns a name that two programs share only if they have the same code. That is the version,
// which holds across platforms, unless the build is of no known commit.
func buildOf(version string) (string, error) {
	if version != "devel" && !strings.HasSuffix(version, "dirty") {
		return version, nil
	}
	self, err := openSelf()
	if err != nil {
		return "", err
	}
	defer self.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, self)
	return fmt.Sprintf("%s-%x", version, sum.Sum(nil)), err
}

// packedSelf is the running program under gzip, whose CRC also shows whether all of it has arrived.
var packedSelf = sync.OnceValues(func() ([]byte, error) {
	self, err := openSelf()
	if err != nil {
		return nil, err
	}
	defer self.Close()
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the host counts as silent meanwhile
	if _, err = io.Copy(packer, self); err == nil {
		err = packer.Close()
	}
	return packed.Bytes(), err
})

// receiver is the script that reports the host's platform, reads a line with the size of packedSelf and then its
// bytes, and runs them. It looks for a folder that allows programs. It is one compound command, so that the shell
// has read the whole script before the script reads any input. The peer removes the program as soon as it runs,
// so the script first tries whether it can, and sends an empty report if not.
const receiver = `{
umask=$(umask); umask 077; dir=
trap 'rm -rf ${dir:+"$dir"}' EXIT; trap 'exit 1' HUP INT PIPE TERM
for base in "${TMPDIR:-/tmp}" /var/tmp "${HOME:-.}" /dev/shm; do
	dir=$(mktemp -d "$base/mete-stage.XXXXXXXX" 2>/dev/null) || continue
	echo '#!/bin/sh' >"$dir/mete" && chmod 700 "$dir/mete" && "$dir/mete" 2>/dev/null && break
	rm -rf "$dir"; dir=
done
[ -n "$dir" ] || { echo 'no temporary folder lets a program run; install this version of mete there' >&2; exit 1; }
echo "` + marker + `{\"Platform\": \"$(uname -sm)\"}"
read -r size && head -c "$size" | gzip -dc >"$dir/mete" || exit 1
"$dir/mete" --version </dev/null >/dev/null || { echo "` + marker + `{}"; exit 1; }
umask "$umask"
exec "$dir/mete" ` + PeerCommand + ` "$dir"
}
`

// removeUnpacked removes what receiver has made, and leaves any other folder alone.
func removeUnpacked(dir string) {
	if strings.HasPrefix(filepath.Base(dir), "mete-stage.") {
		os.Remove(filepath.Join(dir, "mete"))
		os.Remove(dir)
	}
}

// runsOn reports whether this program suits a machine, given what 'uname -sm' prints there.
func runsOn(platform string) bool {
	system, machine, _ := strings.Cut(strings.ToLower(platform), " ")
	goNames := map[string]string{"x86_64": "amd64", "aarch64": "arm64", "i686": "386", "armv7l": "arm", "loongarch64": "loong64"}
	return system == runtime.GOOS && (machine == runtime.GOARCH || goNames[machine] == runtime.GOARCH)
}
