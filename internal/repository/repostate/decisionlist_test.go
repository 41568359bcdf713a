package repostate

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	busyRefCount, busySlotPushCount = 1000, 200
	// busyMergeDelay is the number of slots for which an upload stays live.
	busyMergeDelay = 5
)

// newBusyRecord returns a slot of a sustained load: small pushes, and the merge of an earlier slot's uploads.
func newBusyRecord(slot uint64) *SlotRecord {
	getKey := func(slot uint64, index int) string {
		return fmt.Sprintf("uploads/bench-11cbb575/sustained-1/0000000/04/e-%x-%x.pack", slot, sha256.Sum256(fmt.Append(nil, slot, index)))
	}
	record, merge := &SlotRecord{Slot: slot}, &Replace{}
	for index := range busySlotPushCount {
		hash := sha256.Sum256([]byte(getKey(slot, index)))
		update := RefUpdate{
			Name: fmt.Sprintf("refs/heads/agent-%d/work", (int(slot)*busySlotPushCount+index)*7919%busyRefCount),
			Old:  object.NewID(hash[:20]), New: object.NewID(hash[12:]), Ancestry: FastForward,
		}
		record.Decisions = append(record.Decisions, Decision{ID: UploadID(hash[:]), Expiry: slot + 14, Operation: &Operation{
			Actor: "dev", ValidatedAt: slot, Push: &Push{Updates: []RefUpdate{update}},
			Pack: &Pack{Key: getKey(slot, index), Base: slot, Size: 21_000, ObjectCount: 26, Summary: make([]byte, 114)},
		}})
		merge.Inputs = append(merge.Inputs, getKey(slot-busyMergeDelay, index))
	}
	record.Decisions = append(record.Decisions, Decision{Operation: &Operation{Replace: merge, Pack: &Pack{Key: "merged"}}})
	return record
}

// visitFields calls visit with each exported field below value that is not a struct, or a pointer to or a slice of structs.
func visitFields(value reflect.Value, visit func(field reflect.Value)) {
	switch {
	case value.Type() == reflect.TypeFor[object.ID](), value.Type() == reflect.TypeFor[[]object.ID]():
		visit(value)
	case value.Kind() == reflect.Pointer && !value.IsNil():
		visitFields(value.Elem(), visit)
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Struct:
		visitFields(value.Index(0), visit)
	case value.Kind() == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				visitFields(fieldValue, visit)
			}
		}
	default:
		visit(value)
	}
}

func setNonZeroValue(field reflect.Value) {
	switch field.Kind() {
	case reflect.Bool:
		field.SetBool(true)
	case reflect.String:
		field.SetString("changed")
	case reflect.Int64:
		field.SetInt(-7)
	case reflect.Pointer:
		field.Set(reflect.New(field.Type().Elem()))
	case reflect.Slice:
		field.Set(reflect.MakeSlice(field.Type(), 1, 1))
	case reflect.Array:
		setNonZeroValue(field.Index(0))
	case reflect.Struct:
		field.Set(reflect.ValueOf(object.NewID([]byte(strings.Repeat("x", 32)))))
	default:
		field.SetUint(7)
	}
}

// A field that is added to a decision, but neither to formPush nor to fitsPushForm, fails this test.
func TestEveryFieldOfPushDecisionIsStored(t *testing.T) {
	decisions := newBusyRecord(9).Decisions[:1]
	require.True(t, decisions[0].Operation.fitsPushForm())
	visitFields(reflect.ValueOf(decisions), func(field reflect.Value) {
		original := reflect.ValueOf(field.Interface())
		defer field.Set(original)
		setNonZeroValue(field)
		encoded, err := decisions.MarshalBinary()
		require.NoError(t, err)
		var decoded DecisionList
		require.NoError(t, decoded.UnmarshalBinary(encoded))
		require.Equal(t, decisions, decoded)
	})
}

func TestTruncatedOrExtendedDecisionListIsRejected(t *testing.T) {
	encoded, err := newBusyRecord(9).Decisions[busySlotPushCount-2:].MarshalBinary()
	require.NoError(t, err)
	for length := range encoded {
		require.Error(t, new(DecisionList).UnmarshalBinary(encoded[:length]), "length %d", length)
	}
	require.Error(t, new(DecisionList).UnmarshalBinary(append(encoded, 0)))
}

func TestKeyListPreservesAnyKey(t *testing.T) {
	keyGenerator := rapid.StringMatching(`(a{300})?[a/]{0,3}([0-9a-f]{62}[0-9a-fA-G]{1,3})?(\.pack)?`)
	rapid.Check(t, func(t *rapid.T) {
		keys := KeyList(rapid.SliceOfN(keyGenerator, 1, 8).Draw(t, "keys"))
		encoded, err := keys.MarshalBinary()
		require.NoError(t, err)
		var decoded KeyList
		require.NoError(t, decoded.UnmarshalBinary(encoded))
		require.Equal(t, keys, decoded)
	})
}

func TestBusySlotHasAtMost320BytesPerPush(t *testing.T) {
	require.LessOrEqual(t, len(newBusyRecord(9).Encode())/busySlotPushCount, 320)
}

func BenchmarkDecodeBusySlot(b *testing.B) {
	encoded := newBusyRecord(9).Encode()
	for b.Loop() {
		_, err := DecodeRecord(encoded, 9)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(encoded))/busySlotPushCount, "B/push")
}

func BenchmarkApplyBusySlot(b *testing.B) {
	state := &State{}
	for slot := range uint64(2 * busyMergeDelay) {
		state = state.Apply(newBusyRecord(slot + 1))
	}
	record := newBusyRecord(state.Slot + 1)
	for b.Loop() {
		state.Apply(record)
	}
}
