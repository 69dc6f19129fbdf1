package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"mete/internal/audit"
)

// On real machines, which can lose power and whose clocks can jump, one host runs
// 'audit serve' and is left in peace. Each of the others runs its peer under
// 'audit watch', which sends what it sees there. Entries are dated on arrival, by a
// monotonic clock, and no check looks at the time of day on any host.

func datasetFlags(f *pflag.FlagSet) func() audit.Dataset {
	chunks := f.Int("chunks", 4000, "the dataset's length")
	size := f.Int("chunk-size", 10000, "in `bytes`")
	return func() audit.Dataset { return audit.NewDataset(1, *chunks, *size) }
}

func serveCommand() *cobra.Command {
	var terms audit.Terms
	cmd := &cobra.Command{
		Use:   "serve ADDRESS",
		Short: "Be the vault (/data) and keep the record (/record) for peers on other hosts; /verdict checks it",
		Args:  cobra.ExactArgs(1),
	}
	f := cmd.Flags()
	dataset := datasetFlags(f)
	pace := f.Float64("rate", 10, "`chunks` a second for each reader")
	f.StringVar(&terms.Rule, "rule", "crash", "the rule to expect: crash, seal, checksum, quorum or direct")
	f.IntVar(&terms.Bound, "bound", 0, "the most `chunks` that a peer may read: the ceiling from 'mete plan'")
	f.StringSliceVar(&terms.Honest, "honest", nil, "the `names` of the honest peers")
	seal := f.String("seal", "", "a `file` that 'mete seal' wrote for the dataset")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		vault := &audit.Vault{Record: audit.NewRecord(), Data: dataset(), Checksum: terms.Rule == "checksum"}
		if *seal != "" {
			if vault.Seal, err = os.ReadFile(*seal); err != nil {
				return err
			}
		}
		vault.Throttle(*pace)
		terms.Chunks, terms.SHA256 = vault.Data.Chunks(), vault.Data.SHA256()
		mux := http.NewServeMux()
		mux.Handle("/data", vault)
		mux.Handle("/data.seal", vault)
		mux.HandleFunc("POST /record", func(_ http.ResponseWriter, r *http.Request) {
			var e audit.Entry
			if json.NewDecoder(r.Body).Decode(&e) == nil {
				vault.Note(e)
			}
		})
		mux.HandleFunc("GET /record", func(w http.ResponseWriter, _ *http.Request) { vault.Record.Write(w) })
		mux.HandleFunc("GET /record/unsaid/{peer}", func(w http.ResponseWriter, r *http.Request) {
			json.NewEncoder(w).Encode(vault.Record.Unsaid(r.PathValue("peer")))
		})
		mux.HandleFunc("GET /verdict", func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(audit.Check(terms, append(vault.Record.Entries(), audit.Entry{Kind: audit.Deadline})))
		})
		server := audit.NewServer(mux)
		server.Addr = args[0]
		go func() {
			<-cmd.Context().Done()
			server.Close()
		}()
		return server.ListenAndServe()
	}
	return cmd
}

func watchCommand() *cobra.Command {
	var w audit.Watcher
	cmd := &cobra.Command{
		Use:   "watch RECORD-URL NAME FOLDER -- mete get ...",
		Short: "Look at what a peer's disk has kept, then run the peer and report on it",
		Args:  cobra.MinimumNArgs(4),
	}
	f := cmd.Flags()
	dataset := datasetFlags(f)
	ask := f.Bool("ask", false, "first run the peer alone, to hear what it has kept")
	lives := f.DurationSlice("kill-after", nil, "kill and restart the peer after each of these `times`")
	after := f.String("after", "", "a `fault` that came before this run, such as power-cut, for the record to count")
	f.StringVar(&w.Log, "log", "/dev/stderr", "a `file` for the peer's log")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w.Name, w.Folder, w.Command, w.Data = args[1], args[2], args[3:], dataset()
		w.Note = func(e audit.Entry) {
			line, _ := json.Marshal(e)
			for post(args[0], line) != nil {
				time.Sleep(time.Second)
			}
		}
		w.Unsaid = func() (chunks int) {
			for get(args[0]+"/unsaid/"+w.Name, &chunks) != nil {
				time.Sleep(time.Second)
			}
			return chunks
		}
		if err := os.MkdirAll(w.Folder, 0o755); err != nil {
			return err
		}
		note := func(fault string) { w.Note(audit.Entry{Peer: w.Name, Kind: audit.Fault, Text: fault}) }
		if *after != "" {
			note(*after)
		}
		go watchClock(func() { note("clock-jump") })
		w.Inspect()
		if *ask {
			if err := w.LaunchAlone(); err != nil {
				return err
			}
		}
		for _, life := range *lives {
			if err := w.Launch(); err != nil {
				return err
			}
			time.Sleep(life)
			w.Stop(syscall.SIGKILL)
		}
		if err := w.Launch(); err != nil {
			return err
		}
		w.Wait()
		return nil
	}
	return cmd
}

// watchClock calls jumped whenever the time of day has been set, either way.
func watchClock(jumped func()) {
	for last := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		now := time.Now()
		if byTheWall := now.Round(0).Sub(last.Round(0)); (byTheWall - now.Sub(last)).Abs() > time.Second {
			jumped()
		}
		last = now
	}
}

func post(url string, line []byte) error {
	resp, err := http.Post(url, "application/json", bytes.NewReader(line))
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

func get(url string, answer any) error {
	resp, err := http.Get(url)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(resp.Body).Decode(answer)
}
