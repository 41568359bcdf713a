package sshserver

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/crypto/ssh"
)

// silentChannel sends no data, and answers requests until answersUntil.
type silentChannel struct {
	ssh.Channel
	answersUntil time.Time
	closed       chan struct{}
}

func (c silentChannel) Read([]byte) (int, error) {
	<-c.closed
	return 0, io.EOF
}

func (c silentChannel) SendRequest(string, bool, []byte) (bool, error) {
	if time.Now().Before(c.answersUntil) {
		return false, nil
	}
	<-c.closed
	return false, io.EOF
}

func TestPushWaitsForItsHookWhileTheClientAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		operation                    string
		answerDuration, expectedWait time.Duration
	}{
		"fetch":                      {operationFetch, 48 * time.Hour, testIdleTimeout},
		"push of a dead client":      {operationPush, 0, testIdleTimeout},
		"push of a client that dies": {operationPush, 3*time.Hour + time.Second, 3*time.Hour + testIdleTimeout},
		"push that never continues":  {operationPush, 48 * time.Hour, 24*time.Hour + testIdleTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				channel := silentChannel{answersUntil: startedAt.Add(test.answerDuration), closed: make(chan struct{})}
				current := &session{
					connection: &connection{Server: &Server{options: Options{IdleTimeout: testIdleTimeout}}},
					channel:    channel, operation: test.operation, closeIdle: func() { close(channel.closed) },
				}
				_, err := current.Read(make([]byte, 4))
				assert.ErrorIs(t, err, io.EOF)
				assert.Equal(t, test.expectedWait, time.Since(startedAt))
			})
		})
	}
}
