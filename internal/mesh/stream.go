package mesh

// This file has the calls that belong to no job, and yet carry data. They keep to the operator's limits as links do.

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
)

// A Stream is a secure connection that counts towards the Host's bandwidth limits.
type Stream struct {
	net.Conn
	ctx    context.Context
	limits *process
	dialed bool
}

func (s Stream) Read(b []byte) (int, error) {
	limit := s.limits.network.Download
	n, err := s.Conn.Read(b[:min(len(b), limit.Step())])
	if stopped := limit.Wait(s.ctx, n, s.dialed); stopped != nil {
		return 0, stopped
	}
	return n, err
}

func (s Stream) Write(b []byte) (int, error) {
	if err := s.limits.network.Upload.Wait(s.ctx, len(b), s.dialed); err != nil {
		return 0, err
	}
	return s.Conn.Write(b)
}

// Stream lets a Service keep its call until ctx ends. The Service must bound such calls itself, as admission control no longer does.
func (h *Host) Stream(ctx context.Context, from Remote, conn net.Conn) Stream {
	raw := from.detach()
	context.AfterFunc(ctx, func() { raw.Close() })
	return Stream{conn, ctx, h.process, false}
}

// CallStream calls a Service, runs talk, and hangs up. The call goes to the dataset with this Host's name, or else to the one that answers to subject.
func (h *Host) CallStream(ctx context.Context, id *fleet.Identity, to Target, purpose string, subject dataset.Hash, talk func(Stream) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(handshakeTimeout, cancel)
	defer limit.Stop()
	call := NewCall(id, to, purpose)
	if call.job = subject; purpose == SectionProtocol {
		call = meetingCall(id, to, purpose, h.name, subject)
	}
	return h.request(ctx, call, func(conn *tls.Conn) error {
		if limit.Stop(); call.hearsay && id.Is(*call.Callee) {
			return ErrSelf
		} else if !id.WhileAdmitted(ctx, *call.Callee, cancel) {
			return errors.New("the roster no longer admits it")
		}
		return talk(Stream{conn, ctx, h.process, true})
	})
}

// AnswerTo replaces the subjects, besides its job, by which a call that names no dataset finds this Host.
func (h *Host) AnswerTo(subjects []dataset.Hash) {
	labels := make([]string, len(subjects))
	for n, subject := range subjects {
		labels[n] = jobLabel(subject)
	}
	h.subjects.Store(&labels)
}

func (h *Host) answersTo(label string) bool {
	labels := h.subjects.Load()
	return labels != nil && slices.Contains(*labels, label)
}
