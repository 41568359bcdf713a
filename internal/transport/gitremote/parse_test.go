package gitremote

import (
	"bufio"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/process/httpclient"
)

var (
	firstID  = object.SHA1.HashObject(object.TypeBlob, []byte("first"))
	secondID = object.SHA1.HashObject(object.TypeBlob, []byte("second"))

	validAdvertisement = encodeSection("# service=git-upload-pack") + encodeSection(
		firstID.String()+" HEAD\x00side-band-64k symref=HEAD:refs/heads/trunk", firstID.String()+" refs/heads/trunk",
		secondID.String()+" refs/tags/v1", firstID.String()+" refs/tags/v1^{}",
	)
)

func encodeSection(lines ...string) string {
	var encoded []byte
	for _, line := range lines {
		encoded = pktline.AppendLine(encoded, line)
	}
	return string(encoded) + pktline.FlushPacket
}

func encodeReport(lines ...string) string {
	return string(pktline.AppendPacket(nil, "\x01"+encodeSection(lines...))) + pktline.FlushPacket
}

func isTag(name string) bool { return strings.HasPrefix(name, "refs/tags/") }

func TestAdvertisementKeepsSelectedRefsAndRejectsEveryTruncation(t *testing.T) {
	parsed, err := parseAdvertisement(t.Context(), strings.NewReader(validAdvertisement), isTag)
	require.NoError(t, err)
	require.Equal(t, map[string]Ref{"refs/tags/v1": {ID: secondID, Peeled: firstID}}, parsed.Refs)
	require.Equal(t, []object.ID{firstID, firstID}, parsed.OtherIDs)
	require.Equal(t, "refs/heads/trunk", parsed.DefaultBranch)
	for length := range len(validAdvertisement) { // A fetch with prune would delete the missing refs.
		_, err := parseAdvertisement(t.Context(), strings.NewReader(validAdvertisement[:length]), isTag)
		require.Error(t, err, "length %d", length)
	}
}

func TestReportMustCoverEveryCommand(t *testing.T) {
	commands := []Command{{Name: "refs/heads/a"}, {Name: "refs/heads/b"}}
	reasons, err := parseReport(strings.NewReader(encodeReport("unpack ok", "ok refs/heads/a", "ng refs/heads/b hook declined")), commands)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"refs/heads/b": "the remote rejected the update: hook declined"}, reasons)
	_, err = parseReport(strings.NewReader(encodeReport("unpack ok", "ok refs/heads/a")), commands)
	require.ErrorContains(t, err, "lacks the status")
}

// This test opens no connection.
func TestNewRemoteValidatesItsArgumentsWithoutQuotingThem(t *testing.T) {
	allowed := make(httpclient.AllowedHosts, 1)
	require.NoError(t, allowed[0].UnmarshalText([]byte("127.0.0.1")))
	client := NewClient(allowed)
	for _, arguments := range [][2]string{
		{"http://127.0.0.1/a?token=secret", ""}, {"http://user:secret@127.0.0.1/a", "Bearer secret"}, {"http://127.0.0.1/a", "secret"},
		{"http://127.0.0.1/a", "Bearer secret\r\nOther: header"}, {"secret@127.0.0.1:a.git", ""},
	} {
		_, err := client.NewRemote(arguments[0], arguments[1])
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.NotContains(t, err.Error(), "secret")
	}
	remote, err := client.NewRemote("http://user:secret@127.0.0.1/a", "")
	require.NoError(t, err)
	require.Equal(t, "[redacted] in Basic [redacted]", remote.sanitizeMessage("secret\x1b\nin "+remote.authorization))
}

func FuzzParseAdvertisement(f *testing.F) {
	f.Add(validAdvertisement)
	f.Fuzz(func(t *testing.T, input string) {
		if parsed, err := parseAdvertisement(t.Context(), strings.NewReader(input), isTag); err == nil {
			for name, ref := range parsed.Refs {
				require.True(t, isTag(name))
				require.Len(t, ref.ID.Bytes(), parsed.Format.Size())
			}
		}
	})
}

func FuzzParseAcknowledgments(f *testing.F) {
	f.Add(encodeSection("ACK "+firstID.String()+" common", "ACK "+secondID.String()+" common", "NAK"))
	f.Fuzz(func(t *testing.T, input string) {
		common, _ := parseAcknowledgments(bufio.NewReader(strings.NewReader(input)), object.SHA1, []object.ID{firstID})
		require.Subset(t, []object.ID{firstID}, append(common, firstID))
	})
}

func FuzzParseReport(f *testing.F) {
	f.Add(encodeReport("unpack ok", "ok refs/heads/a"))
	f.Add(encodeReport("unpack failed", "ng refs/heads/a unpacker error"))
	f.Fuzz(func(t *testing.T, input string) {
		reasons, _ := parseReport(strings.NewReader(input), []Command{{Name: "refs/heads/a"}})
		for name, reason := range reasons {
			require.Equal(t, "refs/heads/a", name)
			require.NotEmpty(t, reason)
		}
	})
}

func FuzzParseBatchResponse(f *testing.F) {
	f.Add(`{"objects": [{"oid": "a", "size": 9, "actions": {"download": {"href": "x"}}}, {"oid": "b", "error": {"code": 404}}]}`)
	f.Fuzz(func(t *testing.T, input string) {
		requested := []LFSObject{{"a", 1}, {"b", 2}}
		transfers, _ := parseBatchResponse(strings.NewReader(input), "download", requested)
		require.LessOrEqual(t, len(transfers), len(requested))
		for _, transfer := range transfers {
			require.Contains(t, requested, transfer.LFSObject)
			require.NotNil(t, transfer.action)
		}
	})
}
