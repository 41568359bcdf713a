package protocol_test

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
)

func TestParseVersion(t *testing.T) {
	for parameters, expected := range map[string]protocol.Version{
		"":                    protocol.Version0,
		"version=3":           protocol.Version0,
		"x=y:version=1":       protocol.Version1,
		"version=2:version=1": protocol.Version2,
	} {
		require.Equal(t, expected, protocol.ParseVersion(parameters), parameters)
	}
}

func TestCapabilitiesMatchWholeNames(t *testing.T) {
	capabilities := protocol.ParseCapabilities(" report-status-v2 object-format=sha256")
	require.False(t, capabilities.Has("report-status"))
	value, found := capabilities.GetValue("object-format")
	require.True(t, found)
	require.Equal(t, "sha256", value)
}

func TestSidebandRoundTrip(t *testing.T) {
	var stream, progress bytes.Buffer
	data := bytes.Repeat([]byte("0123456789"), 500)
	writer := protocol.NewSidebandWriter(&stream, protocol.SidebandPacketSize)
	require.NoError(t, writer.WriteKeepalive())
	require.NoError(t, writer.WriteProgress("counting\n"))
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	actual, err := io.ReadAll(protocol.NewSidebandReader(pktline.NewReader(&stream), &progress))
	require.NoError(t, err)
	require.Equal(t, data, actual)
	require.Equal(t, "counting\n", progress.String())
}

func TestSidebandReaderReportsFailures(t *testing.T) {
	for stream, expected := range map[string]string{
		"000a\x03full\n": "remote error: full",
		"000dERR full\n": "remote error: full",
		"0006\x01a":      "unexpected EOF",
		"0005\x07":       "invalid sideband number 7",
	} {
		_, err := io.ReadAll(protocol.NewSidebandReader(pktline.NewReader(strings.NewReader(stream)), io.Discard))
		require.EqualError(t, err, expected)
	}
}

func TestKeepaliveFlushesUntilStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stream bytes.Buffer
		writer := protocol.NewSidebandWriter(bufio.NewWriter(&stream), protocol.Sideband64kPacketSize)
		stop := protocol.StartKeepalive(time.Second, writer.WriteKeepalive)
		time.Sleep(2500 * time.Millisecond)
		stop()
		time.Sleep(time.Minute)
		require.Equal(t, "0005\x010005\x01", stream.String())
	})
}
