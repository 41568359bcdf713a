package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWebhooksReportPushesAndCommandsAcrossAnOutage(t *testing.T) {
	t.Parallel()
	cluster, _ := startFixtureCluster(t)
	operator, agent, name := cluster.NewWorkspace(t), InitRepository(t), NewRepositoryName()
	secret := strings.TrimSpace(operator.RunPacklog("webhook", "secret"))
	operator.WriteFile("secret", "\ufeff"+secret+"\r\n")
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(t, err)
	var isDown atomic.Bool
	bodies, received := make(chan string, 1000), ""
	receiver := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err != nil || isDown.Load() {
			response.WriteHeader(http.StatusBadGateway)
		} else if assert.NoError(t, verifier.Verify(body, request.Header)) {
			bodies <- string(body)
		}
	}))
	t.Cleanup(receiver.Close)
	waitForText := func(text string) {
		for !strings.Contains(received, text) {
			select {
			case body := <-bodies:
				received += body
			case <-time.After(2 * time.Minute):
				require.Contains(t, received, text)
			}
		}
	}
	flags := []string{"--webhook-url", receiver.URL, "--webhook-secret-file", filepath.Join(operator.Directory, "secret"), "--sweep-interval=1s"}
	server := cluster.StartServer(t, flags...)
	remote := FormatRemote(server.URL, cluster.Token, name)

	commit := agent.CommitFile("file", "first")
	agent.RunGit("push", remote, "main")
	waitForText(`"new":"` + commit)
	require.Contains(t, received, `"repository":"`+name+`","slot":1,`)

	isDown.Store(true)
	commit = agent.CommitFile("file", "second")
	agent.RunGit("push", remote, "main")
	server.StartDraining()
	server.Wait()
	operator.RunPacklog("repo", "protect", name, "main")
	operator.RunPacklog("gc", name, "--grace=0s")
	isDown.Store(false)
	cluster.StartServer(t, flags...)
	waitForText(`"new":"` + commit)
	waitForText(`"protect":["refs/heads/main"]`)
	operator.RunPacklog("webhook", "disable")
}

func TestInvalidWebhookSettingsAreRefused(t *testing.T) {
	t.Parallel()
	operator := GetSharedCluster(t).NewWorkspace(t)
	operator.WriteFile("short", "whsec_c2hvcnQ=")
	operator.WriteFile("empty", "\n")
	for flags, expected := range map[string]string{
		"--webhook-url=https://receiver.invalid":                             "must be used together",
		"--webhook-url=https://receiver.invalid --webhook-secret-file=short": "at least 24 bytes",
		"--webhook-url=https://receiver.invalid --webhook-secret-file=empty": "the secret file is empty",
		"--webhook-url=https://receiver.invalid --webhook-secret-file=none":  "must name a readable file",
		"--webhook-url=receiver.invalid/hook --webhook-secret-file=short":    "must start with http",
	} {
		requireFailure(t, operator.TryPacklog(strings.Fields("serve --anonymous-access=read --listen=127.0.0.1:0 "+flags)...), expected)
	}
}
