package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyASoleKeepLastOfOneReplacesTheConfiguredPolicy(t *testing.T) {
	t.Setenv("PACKLOG_KEEP_DAILY", "30")
	for _, testCase := range []struct {
		flags             string
		expectedKeepDaily int
		isPrinted         bool
	}{{"", 30, false}, {"--keep-last 1", 0, false}, {"--keep-last 2", 30, true}, {"--keep-last 1 --keep-within 1h", 30, true}, {"--keep-daily 7", 7, false}} {
		command, stderr := parseWithStderr[*backupPruneCommand](t, strings.TrimSpace("backup prune --backup-store s3://backup "+testCase.flags))
		assert.Equal(t, testCase.expectedKeepDaily, command.KeepDaily, testCase.flags)
		assert.Equal(t, testCase.isPrinted, stderr != "", testCase.flags)
	}
}
