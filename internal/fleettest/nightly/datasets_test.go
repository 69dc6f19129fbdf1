package nightly

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	. "mete/internal/fleettest"
)

// startDatasets starts an agent for some folders of the vault, each with further lines for its table. It returns the config file.
func startDatasets(p *Peer, tables map[string]string) string {
	text := fmt.Sprintf("fleet = %q\nkey = %q\nfaults = \"crash\"\nchunk-size = %d\n[agent]\nnice = 0\njson = true\nsettle = \"1s\"\nevery = \"10s\"\n",
		fleet.RosterPath(p.Fleet().Dir), p.Key(), ChunkSize)
	for name, more := range tables {
		text += fmt.Sprintf("[dataset.%s]\nurl = %q\nout = %q\n%s\n", name, p.URL()+name+"/", filepath.Join(p.Out, name), more)
	}
	config := p.Fleet().WriteFile(p.Name+".toml", []byte(text))
	p.Process = p.Fleet().Start(p.Name, []string{"agent", "--config", config})
	return config
}

func shows(p *Peer, dataset string) bool {
	want, err := TreeSum(filepath.Join(p.Fleet().Dir, DataName, dataset))
	p.Fleet().Must(err)
	got, _ := TreeSum(filepath.Join(p.Out, dataset, "current"))
	return got == want
}

func awaitDataset(peers Peers, dataset string) {
	for _, p := range peers {
		if p.Fleet().Helper(); !Until(func() bool { return shows(p, dataset) }) {
			p.Fatalf("does not show %s", dataset)
		}
	}
}

func TestADozenDatasetsShareAnAgent(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		tables := map[string]string{}
		for n := range 12 {
			tables[fmt.Sprint("Set_", n)] = ""
			f.Vault.Put(fmt.Sprintf("Set_%d/file", n), Chunks(16, fmt.Sprint(n)))
		}
		config := startDatasets(f.Peers[0], tables)
		startDatasets(f.Peers[1], tables)
		for name := range tables {
			f.Peers.Await(`"event":"switched","dataset":"` + name + `"`)
			awaitDataset(f.Peers, name)
		}
		if bill := f.Vault.TakeBill(); bill.Total > 12*16*5/4 {
			f.Errorf("the two did not share the reads: %v", bill.ByFile)
		}
		f.Vault.Put("Set_7/file", Chunks(16, "tuesday"))
		f.Mete("sync", "--config", config, "--dataset", "Set_7")
		said := f.Mete("status", "--config", config, "--wait", "1m").Output()
		for name := range tables {
			if !strings.Contains(said, name) || !shows(f.Peers[1], name) {
				f.Errorf("%s is not shown, or is behind:\n%s", name, said)
			}
		}
	})
}

func TestADatasetThatFailsOrHangsHoldsUpNoOther(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		tables := map[string]string{"denied": "", "hung": "", "sound": ""}
		for name := range tables {
			f.Vault.Put(name+"/file", Chunks(20, name))
		}
		mended := make(chan struct{})
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if strings.HasPrefix(r.URL.Path, "/denied/") {
				w.WriteHeader(http.StatusUnauthorized)
				return
			} else if strings.HasPrefix(r.URL.Path, "/hung/") && r.Header.Get("Range") != "" {
				select {
				case <-mended:
				case <-r.Context().Done():
				}
			}
			vault.ServeHTTP(w, r)
		})
		for _, p := range f.Peers {
			startDatasets(p, tables)
		}
		awaitDataset(f.Peers, "sound")
		f.Peers.Await(`"event":"failed","dataset":"denied"`)
		f.Vault.Intercept(nil)
		close(mended)
		awaitDataset(f.Peers, "denied")
		awaitDataset(f.Peers, "hung")
	})
}

func TestEachDatasetKeepsItsOwnHours(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		opens := time.Now().UTC().Truncate(time.Minute).Add(2 * time.Minute)
		tables := map[string]string{"always": "", "nightly": fmt.Sprintf(`hours = "%s-%s"`, opens.Format("15:04"), opens.Add(time.Minute).Format("15:04"))}
		for name := range tables {
			f.Vault.Put(name+"/file", Chunks(20, name))
		}
		for _, p := range f.Peers {
			startDatasets(p, tables)
		}
		awaitDataset(f.Peers, "always")
		f.Peers.Await(`"postponed","dataset":"nightly".*--hours`)
		if time.Sleep(time.Until(opens) - time.Second); f.Vault.TakeBill().ByFile["nightly/file"] > 0 {
			f.Fatal("it was read before its hours")
		}
		awaitDataset(f.Peers, "nightly")

		time.Sleep(time.Until(opens.Add(time.Minute)))
		f.Peers[0].Stop()
		startDatasets(f.Peers[0], tables)
		f.Peers[0].Await(`"event":"done","dataset":"nightly"`) // what it has is served at any hour

		f.Vault.Put("nightly/file", Chunks(20, "urgent"))
		f.Peers[0].Await(`"postponed","dataset":"nightly".*--hours`)
		f.Peers[1].AwaitCount(`"postponed","dataset":"nightly".*--hours`, 2)
		f.Peers[0].Signal(syscall.SIGUSR1) // an order starts the whole fleet at any hour
		awaitDataset(f.Peers, "nightly")
		if failures := f.Peers[0].Events(event.Failed); len(failures) > 0 {
			f.Errorf("%+v", failures)
		}
	})
}

func TestMistakesInDatasetsAreRefusedBeforeAnyBegins(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		f.Vault.Put("a/file", Chunks(1, "a"))
		out := filepath.Join(f.Dir, "copies")
		f.Must(os.Symlink(".", filepath.Join(f.Dir, "link")))
		table := func(name, out string) string {
			return fmt.Sprintf("[dataset.%s]\nurl = %q\nout = %q\n", name, f.Peers[0].URL()+"a/", out)
		}
		for second, want := range map[string]string{
			table("b", out+"/a"):                      "overlap",
			table("b", out+"/a/b"):                    "overlap",
			table("b", out):                           "overlap",
			table("b", f.Dir+"/link/copies/a/"):       "overlap",
			table(`"b.c"`, out+"/b"):                  "no name for a dataset",
			table("b", out+"/b") + `key = "k"`:        "all datasets share",
			table("b", out+"/b") + `fault = "crash"`:  "not a flag",
			table("b", out+"/b") + `hours = "late"`:   `dataset.b.*22:00-06:00`,
			table("b", out+"/b") + `faults = "maybe"`: "dataset b: .*--faults",
			table("b", out+"/b") + `keep = 0`:         "dataset.b.: .*--keep",
			"[dataset.b]\nout = 'b'":                  `"url" is needed`,
		} {
			p := f.Start("p0", []string{"agent", "--nice", "0", "--config", f.WriteFile("bad.toml", []byte(table("a", out+"/a")+second))})
			p.AwaitExit(2)
			p.Await(want)
		}
		if _, err := os.Stat(out); err == nil {
			f.Error("a dataset was begun")
		}
	})
}

func TestADatasetOfAHigherPriorityComesFirst(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		tables := map[string]string{"a": "", "b": "", "c": "priority = 1"}
		for name := range tables {
			f.Vault.Put(name+"/file", Chunks(8000, name))
		}
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.Header.Get("Range") != "" {
				time.Sleep(100 * time.Millisecond)
			}
			vault.ServeHTTP(w, r)
		})
		startDatasets(f.Peers[0], tables)
		startDatasets(f.Peers[1], tables)
		for name := range tables {
			awaitDataset(f.Peers, name)
		}
		for _, p := range f.Peers {
			var order string
			for _, e := range p.Events(event.Start) {
				order += e.Dataset
			}
			if order[0] != 'c' {
				t.Errorf("%s began in the order %s", p.Name, order)
			}
		}
		if bill := f.Vault.TakeBill(); bill.Total > 3*8000*21/20 {
			f.Errorf("the two did not share the reads: %v", bill.ByReader)
		}
	})
}
