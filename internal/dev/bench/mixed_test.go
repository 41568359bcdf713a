package bench

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

func hashText(text string) object.ID { return object.SHA1.HashObject(object.TypeBlob, []byte(text)) }

func TestRefDigestAcceptsOnlyAcknowledgedAndFailedPushes(t *testing.T) {
	first, second := hashText("first"), hashText("second")
	var digest refDigest
	for name, pushErr := range map[string]error{"acknowledged": nil, "failed": errors.New("connection reset")} {
		digest.recordUpdate(gitclient.RefUpdate{Name: name, New: first}, nil)
		digest.recordUpdate(gitclient.RefUpdate{Name: name, Old: first, New: second}, pushErr)
	}
	checkValues := func(acknowledged, failed, foreign object.ID) error {
		return digest.checkRefs([]gitclient.Ref{{Name: "acknowledged", ID: acknowledged}, {Name: "failed", ID: failed}, {Name: "foreign", ID: foreign}})
	}
	var absent object.ID
	require.NoError(t, checkValues(second, first, absent))
	require.NoError(t, checkValues(second, second, absent))
	require.Error(t, checkValues(first, first, absent))
	require.Error(t, checkValues(absent, first, absent))
	require.Error(t, checkValues(second, absent, absent))
	require.Error(t, checkValues(second, first, first))
}

func TestEventCheckerFindsWrongStreams(t *testing.T) {
	checker := newEventChecker(&mixedRun{Mixed: &Mixed{GeneratorOptions: GeneratorOptions{PushGenerators: 2}, Scale: 1, Streams: 2}})
	id := hashText("commit")
	checkEvent := func(index int64, slot, agentIndex int) error {
		const format = `{"slot":%d,"updates":[{"ref":"refs/heads/agent-%d/work","old":"%040d","new":"%s"}]}`
		_, err := checker.checkEvent(index, fmt.Appendf(nil, format, slot, agentIndex, 0, id))
		return err
	}
	checker.expectUpdate(gitclient.RefUpdate{Name: "refs/heads/agent-0/work", New: id})(nil)
	require.ErrorContains(t, checker.checkCompleteness(nil), "no event stream has had")
	require.NoError(t, checkEvent(0, 5, 0))
	require.NoError(t, checkEvent(0, 5, 0))
	require.NoError(t, checker.checkCompleteness(nil))
	require.ErrorContains(t, checker.checkCompleteness(make([]atomic.Int64, 1)), "only 0 of 1")
	require.ErrorContains(t, checkEvent(0, 6, 1), "another stream had event 5.0")
	require.ErrorContains(t, checkEvent(1, 5, 1), "out of order")
	require.ErrorContains(t, checkEvent(1, 6, 0), "unknown or repeated")
	require.NoError(t, checkEvent(1, 6, 1), "a push of the other generator")
}
