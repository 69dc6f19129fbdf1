package fleettest_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/fleettest"
)

// These tests copy part of a tree.

var selectable = []string{"a.bam", "b.vcf", "raw/c.bam", "raw/d.vcf", "z.vcf"}

const selectableChunks = 60 // in each file

func putSelectable(f *fleettest.Fleet) {
	for _, name := range selectable {
		f.Vault.Put(name, fleettest.Chunks(selectableChunks, name))
	}
}

// sealSelectable writes a seal whose table has several pages, and returns its path.
func sealSelectable(f *fleettest.Fleet, name string) string {
	path := filepath.Join(f.Dir, name)
	f.Mete("seal", f.Vault.URL("publisher"), "--out", path, "--chunk-size", fmt.Sprint(fleettest.ChunkSize), "--piece-size", fmt.Sprint(2*fleettest.ChunkSize), "--peers", "3")
	f.Vault.TakeBill()
	return path
}

const sealInTree = fleettest.DataName + "/.mete.seal"

// holdsOnly checks that a copy has exactly these files, with their first bytes.
func holdsOnly(f *fleettest.Fleet, root string, want ...string) {
	f.Helper()
	var got []string
	f.Must(fleettest.EachFile(root+"/", func(name string, data []byte) {
		if got = append(got, name); !bytes.Equal(data, fleettest.Chunks(selectableChunks, name)) {
			f.Errorf("%s has wrong bytes in %s", root, name)
		}
	}))
	if !slices.Equal(got, want) {
		f.Fatalf("%s has %q, want %q", root, got, want)
	}
}

// readOnly checks that the fleet has read these files of the data since the last bill, and no others.
func readOnly(f *fleettest.Fleet, want ...string) {
	f.Helper()
	bill := f.Vault.TakeBill()
	for _, name := range selectable {
		if (bill.ByFile[name] > 0) != slices.Contains(want, name) {
			f.Fatalf("read %v, want only %q", bill.ByFile, want)
		}
	}
}

func TestASelectionIsWidenedAndNarrowed(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fleettest.Fleet) []string{
		"crash": func(*fleettest.Fleet) []string { return nil },
		"seal found": func(f *fleettest.Fleet) []string {
			sealSelectable(f, sealInTree)
			return []string{"--faults", "byzantine", "--rule", "seal"}
		},
		"seal given": func(f *fleettest.Fleet) []string {
			return []string{"--faults", "byzantine", "--rule", "seal", "--seal", sealSelectable(f, "pin")}
		},
		"direct": func(f *fleettest.Fleet) []string {
			return []string{"--rule", "direct", "--seal", sealSelectable(f, "pin")}
		},
		"checksums": func(f *fleettest.Fleet) []string {
			var list []byte
			for _, name := range append([]string{"not-uploaded.bam"}, selectable...) {
				list = fmt.Appendf(list, "%x  %s\n", sha256.Sum256(fleettest.Chunks(selectableChunks, name)), name)
			}
			return []string{"--faults", "byzantine", "--rule", "checksum", "--checksums", f.WriteFile("sums", list)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleettest.Run(t, 3, func(f *fleettest.Fleet) {
				putSelectable(f)
				flags := prepare(f)
				get := func(selection []string, want ...string) {
					f.Helper()
					f.Peers.Get(slices.Concat(flags, selection)...)
					f.Peers.AwaitExit(0)
					for _, p := range f.Peers {
						holdsOnly(f, p.Out, want...)
					}
				}
				get([]string{"--include", "*.vcf", "--exclude", "raw/**"}, "b.vcf", "z.vcf")
				readOnly(f, "b.vcf", "z.vcf")
				get([]string{"--config", f.WriteFile("mete.toml", []byte(`include = ["*.vcf", "/a.*"]`))}, "a.bam", "b.vcf", "raw/d.vcf", "z.vcf")
				readOnly(f, "a.bam", "raw/d.vcf")
				get([]string{"--files-from", f.WriteFile("names", []byte("\ufeffraw/d.vcf\r\nz.vcf\r\n"))}, "raw/d.vcf", "z.vcf")
				readOnly(f)
			})
		})
	}
}

func TestASealJudgesTheBytesOfASelection(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		putSelectable(f)
		pin := sealSelectable(f, "pin")
		f.Vault.Put("z.vcf", fleettest.Chunks(selectableChunks, "a.bam")) // which the table starts with
		for _, rule := range []string{"seal", "direct"} {
			f.Peers.Get("--seal", pin, "--rule", rule, "--include", "z.vcf", "--linger", "0s")
			f.Peers.AwaitFailure("does not match the seal")
		}
	})
}

func TestASelectionLosesNothingByMistake(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		putSelectable(f)
		p := f.Peers[0]
		p.Get().AwaitExit(0)
		for why, flags := range map[string][]string{
			"select no file":   {"--include", "raw"},
			`lacks 1 .*y\.vcf`: {"--files-from", f.WriteFile("typo", []byte("b.vcf\ny.vcf\n"))},
			"names no file":    {"--files-from", f.WriteFile("empty", nil)},
		} {
			p.Get(flags...).AwaitExit(1)
			p.Await(why)
			holdsOnly(f, p.Out, selectable...)
		}
		f.Must(os.WriteFile(filepath.Join(p.Out, "raw/notes"), fleettest.Chunks(selectableChunks, "raw/notes"), 0o600))
		p.Get("--exclude", "raw/").AwaitExit(1)
		p.Await("did not put .*raw/notes")
		holdsOnly(f, p.Out, "a.bam", "b.vcf", "raw/c.bam", "raw/d.vcf", "raw/notes", "z.vcf")
	})
}

func TestFoldersOutsideASelectionAreNotListed(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		putSelectable(f)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if strings.Contains(r.URL.Path, "/raw") {
				f.Errorf("asked for %s", r.URL.Path)
			}
			vault.ServeHTTP(w, r)
		})
		for _, flags := range [][]string{{"--exclude", "{raw/,a.}**"}, {"--include", "/b**", "--include", "/*.vcf"}, {"--files-from", f.WriteFile("names", []byte("b.vcf\nz.vcf"))}} {
			f.Peers[0].Get(flags...).AwaitExit(0)
			holdsOnly(f, f.Peers[0].Out, "b.vcf", "z.vcf")
		}
	})
}

func TestAnAgentIgnoresAChangeOutsideItsSelection(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			fleettest.Run(t, 2, func(f *fleettest.Fleet) {
				publish := func(marker string) {
					if sealed {
						sealSelectable(f, sealInTree)
					}
					f.Vault.Put("READY", []byte(marker))
				}
				putSelectable(f)
				publish("monday")
				p := f.Peers[0]
				f.Peers.Agent("--include", "*.vcf", "--marker", "READY", "--every", "2s")
				f.Peers.Await(`"event":"switched"`)
				readOnly(f, "b.vcf", "raw/d.vcf", "z.vcf")
				shown, err := os.Readlink(p.Out + "/current")
				f.Must(err)
				before, _ := filepath.Glob(p.Out + "/versions/*")

				f.Must(os.Remove(filepath.Join(f.Dir, fleettest.DataName, "READY")))
				f.Vault.Put("a.bam", fleettest.Chunks(7, "friday"))
				publish("friday")
				if sealed { // the new seal is a new job of the same files, which gets a standby
					p.AwaitCount(fleettest.DoneEvent, 2)
				} else {
					p.Await("nothing has changed")
				}
				readOnly(f)
				holdsOnly(f, p.Out+"/current", "b.vcf", "raw/d.vcf", "z.vcf")
				if now, _ := os.Readlink(p.Out + "/current"); now != shown {
					f.Fatalf("current moved from %s to %s", shown, now)
				}
				if after, _ := filepath.Glob(p.Out + "/versions/*"); len(before) == 0 || !sealed && !slices.Equal(before, after) {
					f.Fatalf("the versions were %q, and are %q", before, after)
				}
			})
		})
	}
}

func TestPlanListsASelection(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		putSelectable(f)
		sealSelectable(f, sealInTree)
		plan := f.Mete("plan", f.Vault.URL("operator"), "--peers", "3", "--faults", "byzantine", "--chunk-size", fmt.Sprint(fleettest.ChunkSize), "--include", "*.bam")
		plan.Await(`Selected +60 kB  a.bam\nSelected +60 kB  raw/c.bam\nDataset  120 kB`)
		plan.Await(`Rule +seal`)
	})
}
