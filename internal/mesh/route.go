package mesh

// A caller says which dataset it wants in the server name of its TLS hello, since that decides the roster by which it is
// judged. The name is "JOB.DATASET.mete", where each label is the start of a hash, or "any".

import (
	"crypto/sha256"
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

// route chooses the Host for a call, and counts the call among its own. It returns nil if there is none.
// A node with one dataset, which has no name, finds it by its job at a node with several. No call goes to a dataset of
// another name: a job's ID covers no host, so two datasets may have one job and different bytes.
func (p *process) route(serverName string) (*Host, routes) {
	job, name := anyLabel, anyLabel
	if labels := strings.Split(serverName, "."); len(labels) == 3 && labels[2] == "mete" {
		job, name = labels[0], labels[1]
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, fits := range []func(*Host) bool{
		func(h *Host) bool { // two datasets may have the same job
			return h.routes.job != nil && jobLabel(h.routes.job.cfg.Job) == job && datasetLabel(h.name) == name
		},
		func(h *Host) bool {
			return name == anyLabel && job != anyLabel && h.routes.job != nil && jobLabel(h.routes.job.cfg.Job) == job
		},
		func(h *Host) bool { return datasetLabel(h.name) == name },
		func(h *Host) bool { return h.name == "" || name == anyLabel },
	} {
		if i := slices.IndexFunc(p.hosts, func(h *Host) bool { return h.answers() && fits(h) }); i >= 0 {
			p.hosts[i].calls.Add(1)
			return p.hosts[i], p.hosts[i].routes
		}
	}
	return nil, routes{}
}
