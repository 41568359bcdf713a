package repostate_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestInheritedHeadsMustContinueIntoTheOwnOnes(t *testing.T) {
	encodeIDs := func(value byte, count int) []byte { return bytes.Repeat([]byte{value}, count*object.SHA1.Size()) }
	push := &repostate.Push{Updates: []repostate.RefUpdate{{Name: repostate.DefaultHead, New: object.NewID(encodeIDs(9, 1))}}}
	state := new(repostate.State).Apply(&repostate.SlotRecord{Slot: 1, Decisions: []repostate.Decision{{Operation: &repostate.Operation{Push: push}}}})
	state.RenamedFrom, state.HeadHistory.FormerIDs = "acme/former", encodeIDs(3, repostate.MaxFormerHeadCount-1)

	assert.Equal(t, encodeIDs(2, 1), state.SelectInheritedHeads(slices.Concat(encodeIDs(1, 1), encodeIDs(2, 1), encodeIDs(3, 1))))
	assert.Empty(t, state.SelectInheritedHeads(slices.Concat(encodeIDs(1, 1), encodeIDs(2, 1))), "as after a repair, which forgets rewinds")
}
