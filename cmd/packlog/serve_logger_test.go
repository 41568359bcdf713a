package main

import (
	"bytes"
	"log"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDefaultLoggerFollowsLoggingFlags(t *testing.T) {
	defer log.SetFlags(log.Flags())
	defer log.SetOutput(log.Writer())
	defer slog.SetDefault(slog.Default())
	var output bytes.Buffer
	(&loggingFlags{LogLevel: slog.LevelError, LogFormat: "json"}).newLogger(&output)
	slog.Warn("first")
	slog.Error("second")
	assert.Regexp(t, `^\{"time":"[^"]+","level":"ERROR","msg":"second"\}\n$`, output.String())
}
