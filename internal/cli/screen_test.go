package cli

import (
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"
)

type opaque struct{ name string }

func (o opaque) String() string { return o.name }

func TestJSONLogsLoseNothing(t *testing.T) {
	var line strings.Builder
	log := slog.New(slog.NewJSONHandler(&line, &slog.HandlerOptions{ReplaceAttr: spellOut}))
	log.Info("switched", "version", opaque{"v7"}, "for", time.Minute, "reads", 12, "err", errors.New("no"))
	want := `^\{"time":"[\d-]+T.*"version":"v7","for":"1m0s","reads":12,"err":"no"\}\n$`
	if !regexp.MustCompile(want).MatchString(line.String()) {
		t.Errorf("the line is %s", &line)
	}
}
