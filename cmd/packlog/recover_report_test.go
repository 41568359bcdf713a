package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/recovery"
)

func TestRecoveryReportAsksToRepeatUndoneRemovals(t *testing.T) {
	report := recovery.Report{Repository: "acme/web", Status: "active", KeptSlot: 3, LastKnownSlot: 6}
	require.NotContains(t, formatRecoveryReport(report), "repeat")

	report.UndoneRemovals = []recovery.Removal{
		{Kind: recovery.LFSRemoval, Slot: 5, Time: time.Date(2026, time.May, 4, 3, 2, 1, 0, time.UTC), LFSObjects: []string{"ab12"}},
		{Kind: recovery.UnknownRemoval, Slot: 4},
	}

	require.Contains(t, formatRecoveryReport(report), `
  undone: slot 5 at 2026-05-04T03:02:01Z: removal of Git LFS objects ab12
  possibly undone: slot 4 or later: any purge or erasure
  purged or erased data may be back: repeat each purge`)
}
