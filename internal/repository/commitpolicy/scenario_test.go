package commitpolicy

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var isUpdating = flag.Bool("update", false, "rewrite the expected actions in testdata")

var scenarioStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// TestScenarios runs the files in testdata. Each command is followed by the actions that it causes, indented.
// Times are milliseconds since the start. Every request takes 100 ms, and slot 100 is old and another writer's.
//
//	at TIME [end ID]... [Field.Path=VALUE]...
//
// sets the clock and fields of the Observation, and ends actions with the fields of Result that it names.
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			actual := runScenario(t, NewDefaultTuning(), string(expected))
			if *isUpdating {
				require.NoError(t, os.WriteFile(path, []byte(actual), 0o600))
				return
			}
			assert.Equal(t, string(expected), actual)
		})
	}
}

func TestEveryParameterAffectsAScenario(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	for field := range reflect.TypeFor[Tuning]().Fields() {
		tuning := NewDefaultTuning()
		switch value := reflect.ValueOf(tuning).Elem().FieldByIndex(field.Index); {
		case value.CanFloat():
			value.SetFloat(2 * value.Float())
		case value.CanInt():
			value.SetInt(2 * value.Int())
		default:
			value.SetUint(2 * value.Uint())
		}
		assert.True(t, slices.ContainsFunc(paths, func(path string) bool {
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			return runScenario(t, tuning, string(expected)) != string(expected)
		}), "doubling %s changes no scenario", field.Name)
	}
}

// scenarioRunner is the caller of a Policy. Commands set its exported fields.
type scenarioRunner struct {
	Observation
	Result

	t       *testing.T
	policy  Policy
	started []*Action
	output  strings.Builder
}

func runScenario(t *testing.T, tuning *Tuning, script string) string {
	const latency = 100 * time.Millisecond
	runner := &scenarioRunner{t: t, policy: NewCooperative(tuning), Observation: Observation{
		Latency: Latency{Read: latency, Write: latency, List: latency},
		Log:     Log{Slot: 100, WrittenAt: scenarioStart.Add(-time.Hour), FreshAt: scenarioStart.Add(-latency)},
		Backlog: Backlog{StoredCount: 1, Since: scenarioStart, HasPush: true},
	}}
	for line := range strings.Lines(script) {
		if !strings.HasPrefix(line, " ") {
			runner.output.WriteString(line)
		}
		switch {
		case line == "policy group\n":
			runner.policy = NewGroup(tuning)
		case line == "policy backoff\n":
			runner.policy = NewBackoff(tuning, func(limit time.Duration) time.Duration { return limit })
		case strings.HasPrefix(line, "at "):
			runner.applyCommand(strings.Fields(line)[1:])
			runner.startActions()
		}
	}
	return runner.output.String()
}

func (r *scenarioRunner) parseInteger(text string) int64 {
	value, err := strconv.ParseInt(text, 10, 64)
	require.NoError(r.t, err)
	return value
}

func (r *scenarioRunner) applyCommand(words []string) {
	r.Result = Result{}
	r.setField("Now", words[0])
	var endedIDs []int64
	for _, word := range words[1:] {
		if path, value, isAssignment := strings.Cut(word, "="); isAssignment {
			r.setField(path, value)
		} else if word != "end" {
			endedIDs = append(endedIDs, r.parseInteger(word))
		}
	}
	r.Log.Head, r.EndedAt = max(r.Log.Head, r.Log.Slot), r.Now
	for _, id := range endedIDs {
		if int(id) > len(r.started) {
			fmt.Fprintf(&r.output, "  action %d was never started\n", id)
			continue
		}
		r.policy.HandleResult(r.started[id-1], r.Result)
	}
}

// setField also accepts Applied=ID, which makes the slot of that Write the last applied one.
func (r *scenarioRunner) setField(path, text string) {
	if path == "Applied" {
		write := r.started[min(int(r.parseInteger(text)), len(r.started))-1]
		r.Log.Slot, r.Log.Mark, r.Log.IsOwn, r.Log.WrittenAt, r.Log.FreshAt = write.Slot, write.Mark, true, write.startedAt, write.startedAt
		if r.Log.EmptySlotCount++; !write.IsEmpty {
			r.Log.EmptySlotCount = 0
		}
		r.IsWon, r.Backlog.StoredCount, r.Queue.ReadyCount = true, 0, 0
		return
	}
	field := reflect.ValueOf(r).Elem()
	for name := range strings.SplitSeq(path, ".") {
		field = field.FieldByName(name)
	}
	switch target := field.Addr().Interface().(type) {
	case *time.Time:
		*target = scenarioStart.Add(time.Duration(r.parseInteger(text)) * time.Millisecond)
	case *time.Duration:
		*target = time.Duration(r.parseInteger(text)) * time.Millisecond
	default:
		field.SetZero()
		require.NoError(r.t, json.Unmarshal([]byte(text), target))
	}
}

func (r *scenarioRunner) startActions() {
	for {
		action := r.policy.ChooseAction(&r.Observation)
		roleName := "racer"
		if cooperative, isCooperative := r.policy.(*Cooperative); isCooperative {
			roleName = reflect.TypeOf(cooperative.role).Elem().Name()
		}
		if action.Kind == Wait || action.Kind == Stop {
			fmt.Fprintf(&r.output, "     %s: %s\n", roleName, formatAction(action))
			return
		}
		r.started = append(r.started, action)
		r.Queue.CanRead = r.Queue.CanRead && action.Kind != ReadManifests
		fmt.Fprintf(&r.output, "  %2d %s: %s\n", len(r.started), roleName, formatAction(action))
	}
}

func formatAction(action *Action) string {
	words := []string{string(action.Kind)}
	addWord := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			words = append(words, fmt.Sprintf(format, arguments...))
		}
	}
	addWord(!action.Until.IsZero(), "until %d", action.Until.Sub(scenarioStart).Milliseconds())
	addWord(action.Kind == Write || action.Kind == Probe, "%d", action.Slot)
	if ranges := action.Ranges; len(ranges) > 0 {
		addWord(true, "from %d", ranges[0].Expiry)
		addWord(len(ranges) > 1, "in %d ranges", len(ranges))
	}
	mark := action.Mark
	addWord(action.IncludesShards, "in every shard")
	addWord(action.MaxCount > 0, "max=%d", action.MaxCount)
	addWord(action.IsDuplicated, "twice")
	addWord(action.IsEmpty, "empty")
	addWord(mark.IsCombining, "combining")
	addWord(mark.IsTakeover, "takeover")
	addWord(mark.IsEstablished, "established")
	addWord(mark.SlotInterval > 0, "interval=%d", mark.SlotInterval.Milliseconds())
	addWord(mark.ListingInterval > 0, "listing=%d", mark.ListingInterval.Milliseconds())
	addWord(mark.TimeoutExtension > 0, "extension=%d", mark.TimeoutExtension.Milliseconds())
	addWord(mark.ExclusivePeriod > 0, "exclusive=%d", mark.ExclusivePeriod.Milliseconds())
	addWord(mark.LastShardedSlot > 0, "sharded=%d", mark.LastShardedSlot)
	return strings.Join(words, " ")
}
