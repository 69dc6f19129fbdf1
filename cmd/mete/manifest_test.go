package main

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// These tests are of a release that a manifest names, and of which the vault only supplies the bytes.

// sealOffline seals a folder of the site, with no vault, as release.seal.
func (s *webServer) sealOffline(folder string) {
	s.run("seal", "--from", folder, "--out", "release.seal", "--chunk-size", fmt.Sprint(chunkSize))
}

var bySeal = []string{"--seal", "release.seal"}

// onlyBytes fails the test on any request but a plain GET of a file's range, and counts those.
func (s *webServer) onlyBytes() *atomic.Int64 {
	var reads atomic.Int64
	s.refuse(http.StatusForbidden, func(r *http.Request) bool {
		if r.Method == http.MethodGet && r.Header.Get("Range") != "" && r.URL.RawQuery == "" && !strings.HasSuffix(r.URL.Path, "seal") {
			reads.Add(1)
			return false
		}
		s.Errorf("the vault was asked %s %s", r.Method, r.URL)
		return true
	})
	return &reads
}

// cached has a cache answer for one name with old bytes, under the ETag of the new.
func (s *webServer) cached(name string, old []byte) *atomic.Int64 {
	var reads atomic.Int64
	s.spoil.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/"+name {
			return false
		} else if r.Method == http.MethodGet {
			reads.Add(1)
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, int(1e9), len(old)))
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(old))
		return true
	}))
	return &reads
}

// Listings, the seal's name, markers, HEADs and ?mete-fresh are what caches, throttles and rules against dot names get wrong.
// None is asked for, which ends reverse-cache-mixes-tree, fresh-listing-falls-back-to-cache, passing-refusal-hides-seal,
// cached-seal-drops-new-hidden, throttled-look-never-ends, and the three bugs of servers that mind a query.
func TestWithASealTheVaultIsAskedForBytesAlone(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"seal", "direct"} {
		t.Run(rule, func(t *testing.T) {
			s := newWebServer(t, 1)
			flags := append([]string{"--rule", rule}, bySeal...)
			s.publish("private/genome", randomBytes("genome", 9*chunkSize))
			s.publish(".index", []byte("monday"))
			check(t, os.Chmod(filepath.Join(s.data, "private"), 0o700))
			check(t, os.Mkdir(filepath.Join(s.data, "empty"), 0o755))
			check(t, os.Symlink("/no/such/python3", filepath.Join(s.data, "python")))
			reads := s.onlyBytes()
			s.sealOffline("data")
			s.getAlone(0, s.url, flags...)
			s.exact(s.names)
			out := filepath.Join(s.dir, "out/p0")
			private, err := os.Stat(out + "/private")
			check(t, err)
			_, err = os.ReadDir(out + "/empty")
			if target, _ := os.Readlink(out + "/python"); target != "/no/such/python3" || private.Mode().Perm() != 0o700 || err != nil {
				t.Errorf("the link leads to %q, the private folder has the mode %v, and the empty one gives %v", target, private.Mode(), err)
			}

			s.publish(".index", []byte("friday")) // with the same size and mtime
			s.sealOffline("data")
			reads.Store(0)
			s.getAlone(0, s.url, flags...)
			if s.exact(s.names); reads.Load() != 1 {
				t.Errorf("one changed piece took %d reads", reads.Load())
			}
		})
	}
}

// The second case is cached-overwrite-blends.
func TestBytesThatFailTheSealReplaceNothingAndLoseNothing(t *testing.T) {
	t.Parallel()
	monday, tuesday := randomBytes("monday", 4*chunkSize), randomBytes("tuesday", 4*chunkSize)
	for name, stale := range map[string][]byte{"half uploaded": tuesday[:chunkSize], "half overwritten": append(bytes.Clone(tuesday[:2*chunkSize]), monday[2*chunkSize:]...)} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("genome", monday)
			s.publish("same", randomBytes("same", 20*chunkSize))
			s.sealOffline("data")
			s.getAlone(0, s.url, bySeal...)
			s.publish("genome", tuesday)
			s.sealOffline("data")
			bought := s.cached("genome", stale)
			s.getAlone(1, s.url, bySeal...).await(t, "the seal", 1)
			if s.mustHold("genome", monday); bought.Load() > 4 {
				t.Errorf("two pieces were bought %d times", bought.Load())
			}
			reads := s.onlyBytes()
			s.getAlone(0, s.url, bySeal...)
			if s.exact(s.names); reads.Load() > 2 {
				t.Errorf("two pieces took %d reads", reads.Load())
			}
		})
	}
}

// This ends cached-marker-outlasts-removal too: the seal is the marker.
func TestAnAgentTakesANewSealOnlyOnceItsUploadIsWhole(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", []byte("one"))
	s.publish("b", []byte("one"))
	s.sealOffline("data")
	agent := s.startAgent(bySeal...)
	agent.await(t, `"switched"`, 1)
	for name, text := range map[string]string{"a": "second", "b": "latest"} { // were they equal, the agent could take b from a
		replaceFile(t, filepath.Join(s.dir, "next"), name, []byte(text))
	}
	s.publish("a", []byte("second"))
	s.sealOffline("next")
	agent.await(t, "does not serve what the seal names", 1)
	s.mustHold("current/a", []byte("one"))
	s.publish("b", []byte("latest"))
	agent.await(t, `"event":"switched"`, 2)
	s.mustHold("current/a", []byte("second"))
	s.mustHold("current/b", []byte("latest"))
}

func TestManifestsAtAnotherOriginGetNoCredentials(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"with ranges", "plain"} {
		t.Run(kind, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("genome", randomBytes("genome", 5*chunkSize))
			s.sealOffline("data")
			s.sumUp("genome")
			s.refuse(http.StatusUnauthorized, func(r *http.Request) bool { _, given, _ := r.BasicAuth(); return given != password })
			check(t, os.WriteFile(filepath.Join(s.dir, "login"), []byte("p0:"+password), 0o600))
			elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Authorization") != "" {
					t.Errorf("%s was sent the vault's credentials", r.URL)
				}
				b, _ := os.ReadFile(filepath.Join(s.dir, r.URL.Path))
				if kind == "plain" {
					w.Write(b)
					return
				}
				w.Header().Set("ETag", `"1"`)
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(b))
			}))
			defer elsewhere.Close()
			s.getAlone(0, s.url, "--credentials", "login", "--seal", elsewhere.URL+"/release.seal", "--checksums", elsewhere.URL+"/sums").await(t, `"rule":"seal"`, 1)
			s.exact(s.names)
		})
	}
}

func TestASealThatCannotBeUsedIsAnError(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", []byte("acgt"))
	s.sealOffline("data")
	for location, says := range map[string]string{"absent": "no such file", "data": "no plain file", "hosts": "not a seal", s.url + "absent": "404", "ftp://localhost/x": "must start with"} {
		s.getAlone(1, s.url, "--trust-mtime", "--seal", location).await(t, says, 1)
	}
	s.getAlone(1, s.url+"genome", bySeal...).await(t, "a single file's", 1)
	s.getAlone(1, strings.TrimSuffix(s.url, "/"), bySeal...).await(t, "a single file's", 1)
	s.getAlone(2, s.url, "--files-from-checksums").await(t, "needs --checksums", 1)
}

func TestASealBesideTheDataNeedsNoListing(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("sub/genome", []byte("acgt"))
	s.seal("--from", "data")
	s.refuse(http.StatusForbidden, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/") })
	s.getAlone(0, s.url)
	s.exact(s.names)
}

func TestChecksumsNameTheWholeReleaseOnlyIfTheyAreSaidTo(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("sub/summed", []byte("acgt"))
	s.publish("other", []byte("tgca"))
	s.sumUp("sub/summed")
	s.getAlone(0, s.url, "--checksums", "sums", "--trust-mtime")
	s.exact(s.names)
	s.refuse(http.StatusForbidden, func(r *http.Request) bool { return r.URL.Path != "/sub/summed" })
	s.getAlone(0, s.url, "--checksums", "sums", "--files-from-checksums")
	if s.mustHold("sub/summed", []byte("acgt")); s.holds("p0/other", []byte("tgca")) {
		t.Error("the copy has a file that the checksums do not name")
	}
}

func TestAStaleSealStopsATreeButNotASingleFile(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", []byte("monday"))
	s.run("seal", s.url+"genome", "--out", "data/genome.seal", "--chunk-size", fmt.Sprint(chunkSize))
	s.seal()
	s.getAlone(0, s.url)
	s.publish("genome", []byte("tuesday"))
	refused := s.getAlone(1, s.url, "--trust-mtime")
	if refused.await(t, "half an upload.*--skip-unfit-seal", 1); bytes.Contains(refused.output(), []byte("going on")) {
		t.Errorf("a run that was refused says that it goes on:\n%s", refused.output())
	}
	s.mustHold("genome", []byte("monday"))
	s.getAlone(0, s.url, "--trust-mtime", "--skip-unfit-seal")
	s.mustHold("genome", []byte("tuesday"))
	s.getAlone(0, s.url+"genome", "--trust-mtime", "--out", "single").await(t, "as if there were no seal", 1)
}

func TestSealFromHashesThePublishersFilesAndNotACaches(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", []byte("friday"))
	reads := s.cached("genome", []byte("monday"))
	if s.seal("--from", "data"); reads.Load() != 0 {
		t.Errorf("it read the vault %d times", reads.Load())
	}
	s.getAlone(1, s.url).await(t, "does not match the seal", 1)
	s.mend()
	s.getAlone(0, s.url)
	s.mustHold("genome", []byte("friday"))
}

func TestGetRefusesATreeThatLacksItsMarker(t *testing.T) {
	t.Parallel()
	for _, marker := range []string{"READY", ".done"} {
		t.Run(marker, func(t *testing.T) {
			s := newWebServer(t, 1)
			flags := []string{"--trust-mtime", "--marker", marker}
			s.publish("genome", []byte("monday"))
			s.publish(marker, nil)
			s.getAlone(0, s.url, flags...)
			check(t, os.Remove(filepath.Join(s.data, marker)))
			s.publish("genome", []byte("tuesday"))
			s.getAlone(1, s.url, flags...).await(t, "lacks its marker", 1)
			s.mustHold("genome", []byte("monday"))
			s.publish(marker, nil)
			s.getAlone(0, s.url, flags...)
			s.mustHold("genome", []byte("tuesday"))
		})
	}
}

func TestAVaultThatFailsOnTheSealsNameIsNotAskedForEver(t *testing.T) {
	t.Parallel()
	data := []byte("acgt")
	for flags, status := range map[string]int{fmt.Sprintf("--sha256 %x", sha256.Sum256(data)): 0, "--trust-mtime": 1, "--trust-mtime --skip-unfit-seal": 0} {
		t.Run(flags, func(t *testing.T) {
			s := newWebServer(t, 1)
			s.publish("genome", data)
			s.refuse(http.StatusInternalServerError, func(r *http.Request) bool { return r.URL.Path != "/genome" })
			if get := s.getAlone(status, s.url+"genome", strings.Fields(flags)...); status != 0 {
				get.await(t, "whether there is a seal.*--skip-unfit-seal", 1)
			} else if !s.holds("p0", data) {
				t.Error("the copy is wrong")
			}
		})
	}
}

func (s *webServer) getWithoutFaults(name string, flags ...string) *process {
	s.peers[name] = spawnProgram(s, "env", s.dir, name, append([]string{"METE_FAULTS=", "mete", "get", s.url, "--json", "--trust-mtime", fmt.Sprint("--chunk-size=", chunkSize),
		"--fleet=fleet.json", "--key=keys/" + name + ".key", "--out=out/" + name}, flags...)...)
	return s.peers[name]
}

func TestAFleetWithNoHashMustSayWhatPeersMayDo(t *testing.T) {
	s := newWebServer(t, 4)
	s.publish("genome", randomBytes("genome", 5*chunkSize))
	refused := s.getWithoutFaults("p0")
	refused.exits(t, 2)
	refused.await(t, `--faults crash.*one copy.*5\.0 kB.*--faults byzantine.*2 copies.*10 kB`, 1)
	s.sumUp("genome")
	s.sealOffline("data")
	for _, manifest := range []string{"--checksums=sums", "--seal=release.seal"} {
		for _, name := range s.names {
			s.getWithoutFaults(name, manifest)
		}
		for _, name := range s.names {
			s.peers[name].exits(t, 0)
		}
	}
	s.exact(s.names)
}

func TestASingleNodeNeedNotSayWhatPeersMayDo(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", []byte("acgt"))
	s.getWithoutFaults("p0").exits(t, 0)
}

func TestPlanSaysWhatMD5DoesNotStopAndTakesASeal(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", []byte("acgt"))
	check(t, os.WriteFile(filepath.Join(s.dir, "md5"), fmt.Appendf(nil, "%x  genome\n", md5.Sum([]byte("acgt"))), 0o644))
	plan := func(flags ...string) *process {
		p := spawn(t, s.dir, "plan", append([]string{"plan", s.url, "--peers=12", "--faults=byzantine", fmt.Sprint("--chunk-size=", chunkSize)}, flags...)...)
		p.exits(t, 0)
		return p
	}
	plan("--checksums=md5").await(t, `Risk .*\n +MD5 is the only hash of 1 file`, 1)
	s.sealOffline("data")
	s.onlyBytes()
	plan(bySeal...).await(t, "Rule +seal", 1)
}

func TestASeedFileMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	seed := fmt.Sprintf("\ufeff%d-%032x\r\n", time.Now().Unix(), 7)
	check(t, os.WriteFile(filepath.Join(dir, "seed"), []byte(seed), 0o644))
	spawn(t, dir, "plan", "plan", "--size=1MB", "--peers=800", "--faults=byzantine", "--seed-file=seed").await(t, "Seed +fresh", 1)
}

func TestASealThatIsGivenInMidSyncCostsNoSavedChunk(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", randomBytes("genome", 128*chunkSize))
	billed := s.meter()
	s.start("p0", "get", s.url, "--trust-mtime", "--max-reads=64")
	first := s.peers["p0"]
	first.await(t, "raise --max-reads", 1)
	first.await(t, `"event":"saved"`, 1)
	first.signal(syscall.SIGTERM)
	first.exits(t, 1)
	var saved int64
	for line := range bytes.Lines(first.output()) {
		var e struct{ Ranges [][2]int64 }
		json.Unmarshal(line, &e) // other lines have none
		for _, r := range e.Ranges {
			saved += r[1] - r[0]
		}
	}
	s.sealOffline("data")
	billed.Store(0)
	s.getAlone(0, s.url, bySeal...)
	if s.exact(s.names); saved == 0 || billed.Load() > 128-saved {
		t.Errorf("%d of 128 chunks were saved, and then %d were read", saved, billed.Load())
	}
}

// New bytes of the same size would fit such a seal's listing.
func TestASealMadeWithoutAURLServesOnlyWhereItJudgesEveryByte(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("genome", []byte("monday"))
	s.sealOffline("data")
	s.getAlone(0, s.url, append([]string{"--skip-unfit-seal"}, bySeal...)...).await(t, `"rule":"seal"`, 1)
	s.publish("genome", []byte("friday"))
	s.getAlone(1, s.url, append([]string{"--trust-mtime", "--rule=crash"}, bySeal...)...).await(t, "made without a URL", 1)
	check(t, os.Rename(filepath.Join(s.dir, "release.seal"), filepath.Join(s.data, ".mete.seal")))
	s.getAlone(1, s.url, "--trust-mtime").await(t, "made without a URL", 1)
}
