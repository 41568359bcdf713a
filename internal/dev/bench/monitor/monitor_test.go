package monitor_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/monitor"
	"github.com/veltrane/packlog/internal/process/trace"
)

func TestRecordingHasOnlyTheCompleteLinesOfTheRequestedPrefix(t *testing.T) {
	const log = `{"msg":"listening"}
{"msg":"request","request_id":"other-1","operation":"push"}
{"msg":"store request","request_id":"run-1"}
{"msg":"request","request_id":"run-1","operation":"push","duration_ms":9,"phases_ms":{"commit":8},"slot":3,"upload":"ab"}
{"msg":"request","request_id":"run-2","opera`
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "instance-4.log"), []byte(log), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = monitor.Serve(t.Context(), listener, monitor.Options{Role: "instances", Logs: directory}) }()
	client := monitor.Client{URL: "http://" + listener.Addr().String() + "/"}

	recording, err := client.ReadRecording(t.Context(), time.Minute, "run-")
	require.NoError(t, err)
	assert.Equal(t, []monitor.RequestLine{{
		Instance: "instance-4", RequestID: "run-1", Operation: "push", Duration: 9, Phases: map[trace.Phase]float64{trace.PhaseCommit: 8}, Slot: 3, Upload: "ab",
	}}, recording.Requests)
	_, err = client.ReadRecording(t.Context(), time.Minute, "")
	assert.ErrorContains(t, err, "request_id_prefix")
}

func TestUsageCoversTheSamplesThatEncloseTheInterval(t *testing.T) {
	recording := monitor.Recording{Samples: []monitor.Sample{
		{Time: time.Unix(0, 0)},
		{Time: time.Unix(1, 0), User: 4},
		{Time: time.Unix(3, 0), User: 5, System: 2, Stolen: 1, Idle: 4, DiskBusy: 1, SentBytes: 10},
		{Time: time.Unix(4, 0), User: 9, System: 2, Stolen: 1, Idle: 4, DiskBusy: 2, SentBytes: 90},
	}}
	usage, isKnown := recording.GetUsage(time.UnixMilli(1500), time.UnixMilli(2500))
	require.True(t, isKnown)
	assert.Equal(t, monitor.Usage{User: 0.125, System: 0.25, Stolen: 0.125, Idle: 0.5, DiskBusy: 0.5, SendRate: 5}, usage)
	_, isKnown = recording.GetUsage(time.Unix(5, 0), time.Unix(6, 0))
	assert.False(t, isKnown)
}
