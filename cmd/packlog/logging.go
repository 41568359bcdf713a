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

func (f *loggingFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "text" {
		return slog.New(slog.NewTextHandler(output, options))
	}
	return slog.New(slog.NewJSONHandler(output, options))
}
