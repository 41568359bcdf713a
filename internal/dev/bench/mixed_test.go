package bench

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/report"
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

func TestRefDigestAcceptsEitherOutcomeOfAFailedDeletion(t *testing.T) {
	id := hashText("tip")
	var digest refDigest
	for name, pushErr := range map[string]error{"acknowledged": nil, "failed": errors.New("connection reset")} {
		digest.recordUpdate(gitclient.RefUpdate{Name: name, New: id}, nil)
		digest.recordUpdate(gitclient.RefUpdate{Name: name, Old: id}, pushErr)
	}
	require.NoError(t, digest.checkRefs(nil))
	require.NoError(t, digest.checkRefs([]gitclient.Ref{{Name: "failed", ID: id}}))
	require.Error(t, digest.checkRefs([]gitclient.Ref{{Name: "acknowledged", ID: id}}))
}

func TestExpiringBranchMayOnlyDisappearAfterItsLifetime(t *testing.T) {
	old, young := gitclient.Ref{Name: "old", ID: hashText("old")}, gitclient.Ref{Name: "young", ID: hashText("young")}
	branches := expiringBranches{}
	branches.recordUpdate(gitclient.RefUpdate{Name: old.Name, New: old.ID}, time.Unix(1, 0), nil)
	branches.recordUpdate(gitclient.RefUpdate{Name: young.Name, New: young.ID}, time.Unix(3, 0), nil)
	branches.recordUpdate(gitclient.RefUpdate{Name: "failed", New: young.ID}, time.Unix(3, 0), errors.New("connection reset"))
	checkRefs := func(refs ...gitclient.Ref) error {
		_, err := branches.checkRefs(refs, time.Unix(2, 0))
		return err
	}
	require.NoError(t, checkRefs(old, young, gitclient.Ref{Name: "failed", ID: old.ID}))
	require.ErrorContains(t, checkRefs(old), "young is absent 1s before it may expire")
	require.ErrorContains(t, checkRefs(old, gitclient.Ref{Name: young.Name, ID: old.ID}), "young is listed at")
	expiredCount, err := branches.checkRefs([]gitclient.Ref{young}, time.Unix(2, 0))
	require.NoError(t, err)
	require.Equal(t, 1, expiredCount)
	require.ErrorContains(t, checkRefs(old, young), "old is listed at")
}

func TestDriftOfStoredBytesComparesTheLastWindowWithTheMiddle(t *testing.T) {
	getMetrics := func(sizes ...int64) []report.Metric {
		var run report.Run
		addStoredBytes(&run, &report.Timeline{Failures: make([]string, len(sizes))}, sizes)
		return run.Metrics
	}
	require.Equal(t, []report.Metric{{Name: "drift of stored bytes, last window / middle", Value: 2, Unit: "x"}}, getMetrics(10, 20, 30, 40))
	require.Empty(t, getMetrics(10, 20, 30, 0), "a size that could not be read must not look like a fall")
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
