package mesh

// A caller says which dataset it wants in the server name of its TLS hello, since that decides the roster by which it is
// judged. The name is "JOB.DATASET.mete", where each label is the start of a hash, or "any".

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"slices"
	"strings"

	"mete/internal/dataset"
)

const anyLabel = "any"

func jobLabel(job dataset.Hash) string {
	if job == (dataset.Hash{}) {
		return anyLabel
	}
	return hex.EncodeToString(job[:8])
}

func datasetLabel(name string) string {
	if name == "" {
		return anyLabel
	}
	return jobLabel(sha256.Sum256([]byte(name)))
}

func serverName(job dataset.Hash, name string) string {
	return jobLabel(job) + "." + datasetLabel(name) + ".mete"
}

// A Route says how well a call's dataset fits the one that it asked for.
type Route int

const (
	ByName    Route = iota // the names are equal, or the call gave none and the process has one dataset
	ByJob                  // the call gave no name, and the dataset works on its job
	Unnamed                // the call gave a name, and the process's one dataset has none
	Ambiguous              // the call gave no name, and got any of several datasets
)

// routeTo says how well a Host fits the labels of a call. The lock is held.
func (p *process) routeTo(h *Host, job, name string) Route {
	switch {
	case datasetLabel(h.name) == name:
		return ByName
	case name != anyLabel:
		return Unnamed
	case !slices.ContainsFunc(p.hosts, func(other *Host) bool { return other.name != "" && other.name != h.name }):
		return ByName
	case h.routes.job != nil && jobLabel(h.routes.job.cfg.Job) == job:
		return ByJob
	}
	return Ambiguous
}

// route chooses the Host for a call, and counts the call among its own. It returns nil if there is none.
// A node with one dataset, which has no name, finds it by its job at a node with several. No call goes to a dataset of
// another name: a job's ID covers no host, so two datasets may have one job and different bytes.
// A call that only seeks other nodes is answered for any dataset; see rendezvous.go.
func (p *process) route(hello *tls.ClientHelloInfo) (*Host, routes, Route) {
	job, name := anyLabel, anyLabel
	if labels := strings.Split(hello.ServerName, "."); len(labels) == 3 && labels[2] == "mete" {
		job, name = labels[0], labels[1]
	}
	seeks := len(hello.SupportedProtos) > 0 && slices.Contains([]string{introduceProtocol, DirectoryProtocol, SectionProtocol}, hello.SupportedProtos[0])
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, fits := range []func(*Host) bool{
		func(h *Host) bool { // two datasets may have the same job
			return h.routes.job != nil && jobLabel(h.routes.job.cfg.Job) == job && datasetLabel(h.name) == name
		},
		func(h *Host) bool {
			return name == anyLabel && job != anyLabel && (h.routes.job != nil && jobLabel(h.routes.job.cfg.Job) == job || h.answersTo(job))
		},
		func(h *Host) bool { return datasetLabel(h.name) == name },
		func(h *Host) bool { return h.name == "" || name == anyLabel },
		func(h *Host) bool {
			return seeks && h.routes.identity().HasSeats() && jobLabel(h.routes.identity().RosterID()) == job
		},
	} {
		i := slices.IndexFunc(p.hosts, func(h *Host) bool { return h.answers() && fits(h) })
		if i < 0 {
			continue
		}
		h := p.hosts[i]
		h.calls.Add(1)
		id, route := h.routes.identity(), p.routeTo(h, job, name)
		if seeks && id.HasSeats() && (route == Ambiguous || route == Unnamed && h.name != "") {
			services := h.others.services(name)
			if meet := h.routes.services[SectionProtocol]; meet != nil {
				services[SectionProtocol] = meet
			}
			return h, routes{services: services, standby: id}, route
		}
		return h, h.routes, route
	}
	return nil, routes{}, Ambiguous
}
