package gitclient_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
)

func TestPossibleResendHasItsOwnOutcome(t *testing.T) {
	for report, expected := range map[string]gitclient.Outcome{
		"\x01000eunpack ok\n0019ng refs/tags/a stale\n0000": gitclient.OutcomeRejected,
		"\x03git may have sent them twice":                  gitclient.OutcomePossibleResend,
		"\x03the outcome of this push is unknown":           gitclient.OutcomeUnknown,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = response.Write(append(pktline.AppendPacket(nil, report), pktline.FlushPacket...))
		}))
		client := gitclient.New(gitclient.Options{URLs: []string{server.URL}})
		update := gitclient.RefUpdate{Name: "refs/tags/a", New: object.SHA1.HashObject(object.TypeBlob, nil)}
		assert.Equal(t, expected, client.SendPush(t.Context(), "team/app", gitclient.PushRequest{Updates: []gitclient.RefUpdate{update}}).Outcome, "%q", report)
		client.Close()
		server.Close()
	}
}
