package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"
)

func fleetSeed(n uint64) string { return fmt.Sprintf("%d-%032x", time.Now().Unix(), n) }

func peerName(peer int) string { return fmt.Sprint("p", peer) }

func (s *stage) mete(env []string, args ...string) ([]byte, error) {
	cmd := exec.Command(s.program, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("mete %s: %s", args[0], failed.Stderr)
	}
	return out, err
}

// enrol makes the roster and the keys, and any secret.
func (s *stage) enrol() error {
	var hosts []byte
	for peer := range s.members() {
		hosts = fmt.Appendf(hosts, "%s %s %s\n", peerName(peer), s.network.rosterAddress(peer), region(peer))
	}
	if err := errors.Join(os.MkdirAll(s.folder, 0o755), os.WriteFile(s.path("hosts"), hosts, 0o644)); err != nil {
		return err
	}
	if _, err := s.mete(nil, "fleet", "init", s.path("hosts"), "--dir", s.folder); err != nil {
		return err
	}
	return s.shareSecret()
}

func region(peer int) string { return fmt.Sprint("region", peer%3) }

// openVault makes the data, publishes it with its seal or checksums, and fixes the terms.
func (s *stage) openVault() (err error) {
	data := s.dataset(s.Seed)
	s.Chunks, s.doors = data.Chunks(), &doors{addresses: map[string]string{}}
	s.vault = &Vault{Record: NewRecord(), Data: data, Checksum: s.Rule == "checksum" && (!data.isTree() || s.Source == fromHub)}
	var folder *meteredFolder
	if s.Source == fromPath {
		if folder, err = meterFolder(s.vault, s.at("").url); err != nil {
			s.Source = fromJSON // so the path counts as never staged
		} else {
			s.atEnd(folder.close)
		}
	}
	s.vault.Source, s.vault.Parts = s.Source, s.Parts
	for _, feature := range []string{s.Source, s.Shape, s.Form, s.kindOfUpload()} {
		if feature != "" {
			s.vault.Note(Entry{Kind: Fault, Text: feature})
		}
	}
	seal, err := s.vouch(data)
	if err == nil && seal != nil && folder != nil {
		err = folder.add(data.withSeal(seal)[0])
	}
	if err != nil {
		return err
	}
	s.vault.Seal = seal
	return s.agree()
}

// vouch makes what the rule needs beside the data: a tree's checksums, or a seal.
func (s *stage) vouch(data Dataset) (seal []byte, err error) {
	if s.Parts != nil {
		return nil, nil
	} else if s.Rule == "checksum" && !s.vault.Checksum {
		return nil, s.listChecksums(data)
	} else if s.Rule != "seal" {
		return nil, nil
	}
	twin, stop, err := s.twin(data, nil)
	if err != nil {
		return nil, err
	}
	defer stop()
	if _, err := s.mete(twin.env, "seal", twin.url, "--out", s.path("data.seal"),
		"--chunk-size", fmt.Sprint(s.ChunkSize), "--peers", fmt.Sprint(s.members())); err != nil {
		return nil, err
	}
	return os.ReadFile(s.path("data.seal"))
}

func (s *stage) key(peer int) string { return s.path("keys/" + peerName(peer) + ".key") }

// proxy returns the URL through which a peer must dial, if it is one that can be cut off.
func (s *stage) proxy(peer int) (string, error) {
	if peer >= s.Relayed {
		return "", nil
	}
	address, err := s.network.relay(peer)
	return "socks5://" + address, err
}

// declaration returns the flags that all peers share.
func (s *stage) declaration() []string {
	if s.Form == withSeats {
		return append(s.jobFlags(), "--members", fmt.Sprint(s.Seats))
	}
	return append(s.jobFlags(), "--fleet", s.path("fleet.json"))
}

func (s *stage) jobFlags() []string {
	flags := []string{"--chunk-size", fmt.Sprint(s.ChunkSize), "--beta", fmt.Sprint(s.Beta)}
	if s.Rule == "crash" || s.Form == withSeats {
		flags = append(flags, "--faults", "crash")
	} else if flags = append(flags, "--faults", "byzantine", "--liars", fmt.Sprint(s.Liars)); s.Form != byStage {
		flags = append(flags, "--seed", s.seed)
	}
	if s.Parts != nil && s.Form == withSeats { // where nobody lies, the hashes are used only on request
		flags = append(flags, "--rule", "seal")
	}
	if s.Source == fromHTML || s.second != nil && s.second.Source == fromHTML {
		flags = append(flags, "--trust-mtime")
	}
	if s.checksums != "" {
		flags = append(flags, "--checksums", s.checksums)
	}
	return flags
}

// agree fixes the terms. The bound is the ceiling that 'mete plan' quotes the operator.
func (s *stage) agree() error {
	type night struct {
		Reads int `json:"peer_reads"`
	}
	var plan struct {
		Rules []struct {
			Rule           string
			Quiet, Ceiling night
			PowerCut       int `json:"power_cut_reads"`
		}
	}
	s.vault.Throttle(100)
	vault, err := s.reach("planner")
	if err != nil {
		return err
	}
	out, err := s.mete(vault.env, append([]string{"plan", vault.url, "--json"}, s.declaration()...)...)
	if err == nil {
		err = json.Unmarshal(out, &plan)
	}
	s.terms = Terms{Rule: s.Rule, Chunks: s.Chunks, SHA256: s.vault.Data.SHA256(), Form: s.Form,
		Steady: s.vault.Data.Steady, Leaves: s.Week != nil && !s.Lingers}
	for _, forecast := range plan.Rules {
		if forecast.Rule == s.Rule {
			s.quiet, s.terms.Bound, s.terms.PowerCut = forecast.Quiet.Reads, forecast.Ceiling.Reads, forecast.PowerCut
		}
	}
	for peer, role := range s.Peers {
		if role.Behaviour == "" {
			s.terms.Honest = append(s.terms.Honest, peerName(peer))
		}
		if role.Dead || role.Latecomer {
			s.terms.Dead = append(s.terms.Dead, peerName(peer))
		}
		if role.Follower {
			s.terms.Followers = append(s.terms.Followers, peerName(peer))
		}
	}
	return err
}

// command has the peer go to the vault under the name of reader.
func (s *stage) command(peer int, reader string) ([]string, error) {
	vault, err := s.reach(reader)
	return s.get(peer, vault), err
}

func (s *stage) get(peer int, vault access) []string {
	command := slices.Concat(vault.command(s.program, "get", vault.url), s.declaration(), s.identity(peer))
	if s.Lingers {
		command = append(command, "--linger", "20m")
	}
	return command
}

// identity returns the flags by which a peer takes part in the fleet.
func (s *stage) identity(peer int) []string {
	flags := []string{"--patience", s.Patience.String(), "--listen", s.network.listenAddress(peer)}
	if s.Form == withSeats || s.Peers[peer].Follower {
		return append(flags, s.admission(peer)...)
	}
	return append(flags, "--key", s.key(peer))
}
