package webhook

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newForkRecord returns the first slot of a fork with refCount refs, and the content of its ref file.
func newForkRecord(refCount int) (*repostate.SlotRecord, []byte) {
	create := &repostate.Create{Settings: repostate.Settings{Head: "refs/heads/00000"}}
	for index := range refCount {
		create.Refs = append(create.Refs, repostate.Ref{Name: fmt.Sprintf("refs/heads/%05d", index), ID: object.SHA1.HashObject(object.TypeCommit, nil)})
	}
	content := create.DetachRefs("acme/fork", 0)
	return &repostate.SlotRecord{Slot: 1, Decisions: repostate.DecisionList{{Operation: &repostate.Operation{Create: create}}}}, content
}

func TestMessageOfAForkHasAllItsRefsOrIsTruncated(t *testing.T) {
	for name, scenario := range map[string]struct {
		refCount, expectedReadCount int
		isLost, isTruncated         bool
	}{
		"fits":      {refCount: 5000, expectedReadCount: 1},
		"lost":      {refCount: 5000, expectedReadCount: 1, isLost: true, isTruncated: true},
		"too large": {refCount: 20_000, isTruncated: true},

		"too large after the read": {refCount: 9000, expectedReadCount: 1, isTruncated: true},
	} {
		record, content := newForkRecord(scenario.refCount)
		if scenario.isLost {
			content = nil
		}
		readCount := 0
		posted, err := loadMessage("acme/fork", record, func(string) ([]byte, error) {
			readCount++
			return content, nil
		})
		require.NoError(t, err)
		var body struct {
			Events    []struct{ Updates []json.RawMessage }
			Truncated bool
		}
		require.NoError(t, json.Unmarshal(posted.body, &body))
		require.Equal(t, scenario.expectedReadCount, readCount, name)
		if require.Equal(t, scenario.isTruncated, body.Truncated, name); body.Truncated {
			require.Empty(t, body.Events, name)
		} else {
			require.Len(t, body.Events[0].Updates, scenario.refCount)
		}
	}
}

func TestFailedReadOfARefFileYieldsNoMessage(t *testing.T) {
	record, _ := newForkRecord(2)
	readErr := errors.New("the store is unavailable")
	_, err := loadMessage("acme/fork", record, func(string) ([]byte, error) { return nil, readErr })
	require.ErrorIs(t, err, readErr)
}

// Requests share a cached record, so another one may load its ref file at any time.
func TestConcurrentLoadOfARefFileYieldsNoMessageWithSomeRefs(t *testing.T) {
	for range 10_000 {
		record, content := newForkRecord(2)
		started, loaded := make(chan struct{}), make(chan error)
		go func() {
			loaded <- record.LoadRefFiles(func(string) ([]byte, error) {
				close(started)
				return content, nil
			})
		}()
		<-started
		body := newMessage("acme/fork", record).body
		require.NoError(t, <-loaded)
		require.True(t, bytes.Contains(body, []byte(`"truncated":true`)) || bytes.Contains(body, []byte("refs/heads/00001")), "%s", body)
	}
}
