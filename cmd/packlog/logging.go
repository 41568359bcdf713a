package main

import (
	"io"
	"log/slog"
)

// loggingFlags is embedded by the commands that write a structured log.
type loggingFlags struct {
	LogLevel  slog.Level `default:"info" help:"Lowest logged level: debug, info, warn or error."`
	LogFormat string     `default:"json" enum:"json,text" help:"Format of the log on standard error: json or text."`
}

// newLogger also makes its result the default logger, for the packages that are given none.
func (f *loggingFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	logger := slog.New(slog.NewJSONHandler(output, options))
	if f.LogFormat == "text" {
		logger = slog.New(slog.NewTextHandler(output, options))
	}
	slog.SetDefault(logger)
	return logger
}
