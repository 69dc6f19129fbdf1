package audit

import (
	"net/http"
	"slices"
	"sync"
)

// An access is what a process needs to reach a vault.
type access struct {
	url string
	env []string
}

// command puts the environment before a command.
func (a access) command(words ...string) []string {
	return slices.Concat([]string{"env"}, a.env, words)
}

// readerEnv names a process to the meter of a folder.
const readerEnv = "AUDIT_READER="

// doors are a vault's ports. Each reader has its own, since some stores take no name from their callers.
type doors struct {
	mu        sync.Mutex
	addresses map[string]string
}

func (s *stage) serve(h http.HandlerFunc) (address string, stop func() error, err error) {
	listener, err := listen(s.network.host + ":0")
	if err != nil {
		return "", nil, err
	}
	server := NewServer(h)
	go server.Serve(listener)
	return listener.Addr().String(), server.Close, nil
}

func (s *stage) door(reader string) (string, error) {
	s.doors.mu.Lock()
	defer s.doors.mu.Unlock()
	if s.doors.addresses[reader] == "" {
		handle := s.vault.ServeHTTP
		if reader != "" {
			handle = func(w http.ResponseWriter, r *http.Request) { s.vault.serve(w, r, reader) }
		}
		address, stop, err := s.serve(handle)
		if err != nil {
			return "", err
		}
		s.atEnd(func() { stop() })
		s.doors.addresses[reader] = address
	}
	return s.doors.addresses[reader], nil
}

// reach returns a reader's way to the vault.
func (s *stage) reach(reader string) (access, error) {
	switch s.Source {
	case fromPath:
		return access{s.at("").url, []string{readerEnv + reader}}, nil
	case "", fromJSON, fromHTML: // a peer that moves to another port may have to be told that it is a mirror
		address, err := s.door("")
		return s.at(reader + ":secret@" + address), err
	}
	address, err := s.door(reader)
	return s.at(address), err
}

// at returns the way to a vault that listens at an address. Each store is given its
// endpoint and credentials, so that no library looks for them elsewhere.
func (s *stage) at(address string) access {
	endpoint, top := "http://"+address, s.top
	if s.vault.Data.isTree() {
		top += "/"
	}
	switch s.Source {
	case fromPath:
		return access{url: s.path("vault") + "/" + top}
	case fromS3:
		return access{"s3://bucket/" + top, []string{"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_REGION=us-east-1",
			"AWS_ACCESS_KEY_ID=audit", "AWS_SECRET_ACCESS_KEY=secret", "AWS_EC2_METADATA_DISABLED=true"}}
	case fromGCS:
		return access{"gs://bucket/" + top, []string{"STORAGE_EMULATOR_HOST=" + endpoint}}
	case fromAzure:
		return access{"az://bucket/" + top, []string{"AZURE_STORAGE_CONNECTION_STRING=BlobEndpoint=" + endpoint + "/account;SharedAccessSignature=sig=secret"}}
	case fromHub:
		return access{"hf://datasets/org/repo/" + top, []string{"HF_ENDPOINT=" + endpoint, "HF_TOKEN=secret"}}
	}
	return access{url: endpoint + "/" + top}
}

// twin serves as the vault does, but is not throttled and keeps its own record. A folder is its own twin, for a process with no name.
func (s *stage) twin(data Dataset, seal []byte) (a access, stop func() error, err error) {
	twin := &Vault{Record: NewRecord(), Data: data, Seal: seal, Checksum: s.vault.Checksum, Source: s.Source, Parts: s.Parts}
	twin.Throttle(1e9)
	address, stop, err := s.serve(twin.ServeHTTP)
	return s.at(address), stop, err
}
