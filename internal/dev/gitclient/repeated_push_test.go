package gitclient_test

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
)

func TestPossibleResendIsARejectionOnlyAfterAnEqualPush(t *testing.T) {
	const accepted, rejected = "\x01000eunpack ok\n0013ok refs/tags/a\n0000", "\x01000eunpack ok\n0019ng refs/tags/a stale\n0000"
	const possibleResend = "\x03git may have sent them twice"
	reports := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = response.Write(append(pktline.AppendPacket(nil, <-reports), pktline.FlushPacket...))
	}))
	defer server.Close()
	client, repository := gitclient.New(gitclient.Options{URLs: []string{server.URL}}), "team/"+rand.Text()
	defer client.Close()
	for index, step := range []struct {
		content, report string
		expected        gitclient.Outcome
	}{
		{"first", accepted, gitclient.OutcomeOK},
		{"first", possibleResend, gitclient.OutcomeRejected},
		{"second", possibleResend, gitclient.OutcomePartial},
		{"third", rejected, gitclient.OutcomeRejected},
		{"third", possibleResend, gitclient.OutcomePartial},
	} {
		reports <- step.report
		update := gitclient.RefUpdate{Name: "refs/tags/a", New: object.SHA1.HashObject(object.TypeBlob, []byte(step.content))}
		assert.Equal(t, step.expected, client.SendPush(t.Context(), repository, gitclient.PushRequest{Updates: []gitclient.RefUpdate{update}}).Outcome, "step %d", index)
	}
}
