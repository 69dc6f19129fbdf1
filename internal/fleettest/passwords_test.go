package fleettest

import (
	"bytes"
	"path/filepath"
	"testing"
)

const urlWithPassword = "https://user:hunter2@usual.example/pub/ref/"

func TestAURLThatIsGivenForAFileIsNotEchoed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1, "a"))
		for _, flag := range []string{"--files-from", "--seed-file", "--key"} {
			run := f.Peers[0].Get(flag, urlWithPassword)
			if Until(run.Exited); run.Count("hunter2") > 0 || run.Count("must be a file on this machine") == 0 {
				f.Errorf("%s gives: %s", flag, run.Output())
			}
		}
	})
}

func TestAPasswordInCanonicalIsNotStored(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a", Chunks(3, "a"))
		p := f.Peers[0]
		p.Get("--canonical", urlWithPassword).AwaitExit(0)
		f.Must(EachFile(filepath.Dir(p.Out), func(name string, data []byte) {
			if bytes.Contains(data, []byte("hunter2")) {
				f.Errorf("%s has the password", name)
			}
		}))
	})
}
