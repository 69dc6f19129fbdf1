package web

import (
	"context"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

const Crowd = crowd

var ObjectAt, SumIn = objectAt, webSum

func (s *Server) Options() *backend.Options { return &s.options }

func (s *Server) Lists(ctx context.Context, folder string) (bool, error) {
	files, err := s.lists(ctx, s.at(folder))
	return files != nil, err
}

func (s *Server) ConfirmListed(ctx context.Context, f dataset.File) error {
	return s.confirmListed(ctx, f, s.locate(f), time.Now())
}
