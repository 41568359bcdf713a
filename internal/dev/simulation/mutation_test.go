package simulation_test

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutationSeeds is the range in which the simulation must detect each mutation.
const mutationSeeds = "1-5000"

// patch replaces the first occurrence of original in a file under internal/.
type patch struct{ path, original, replacement string }

// mutations breaks each invariant of docs/commit-protocol.md and each rule of docs/compaction.md.
var mutations = []struct {
	name    string
	patches []patch
}{
	{"invariant 1 slot is overwritten", []patch{{"repository/repolog/append.go",
		"Bucket.Create(objstore.WithConditionCheck(ctx), keys.GetSlotKey(a.store.Name, record.Slot), encoded)",
		"Bucket.Put(ctx, keys.GetSlotKey(a.store.Name, record.Slot), objstore.NewBody(encoded))"}}},
	{"invariant 1 slot is deleted", []patch{{"repository/logstore/retention.go",
		"storeKeys = append(storeKeys, name.GetKey(repository))", "storeKeys = append(storeKeys, name.GetKey(repository), keys.GetSlotKey(repository, name.Slot))"}}},
	{"invariant 2 failed write counts as won", []patch{{"repository/logguard/writes.go",
		"if err != nil {\n\t\treturn err\n\t}\n\tapply", "if errors.Is(err, objstore.ErrExists) {\nreturn err\n}\napply"}}},
	{"invariant 2 own slot counts as lost", []patch{{"repository/logwriter/propose.go",
		"w.proposedSlot.Store(record.Slot)\n", `w.proposedSlot.Store(record.Slot)
		defer func() {
			if isWon || err != nil {
				return
			}
			if stored, err := w.log.LoadAnchor(record.Slot); err == nil && stored == record.GetPosition() {
				w.mutex.Lock()
				defer w.mutex.Unlock()
				for _, pending := range w.listStoredLocked() {
					w.resolveLocked(pending, Result{}, ErrExpired)
				}
			}
		}()
		`}}},
	{"invariant 3 failed upload counts as no change", []patch{{"repository/logwriter/pending_upload.go",
		`fmt.Errorf("%w: store upload: %w", ErrOutcomeUnknown, err)`, "err"}}},
	{"invariant 3 failed commit counts as no change", []patch{{"repository/logwriter/writer.go",
		`fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)`, `fmt.Errorf("%w", cause)`}}},
	{"invariant 3 rejection on old state", []patch{{"repository/logreader/freshness.go", "c.Advance(ctx, Fresh)", "c.Advance(ctx, Recent)"}}},
	{"invariant 4 decided uploads are forgotten", []patch{{"repository/repostate/record.go", " && !s.decided.contains(window.ID)", ""}}},
	{"invariant 4 checkpoint omits decided uploads", []patch{{"repository/repostate/checkpoint.go", "s.decided.listUnexpired(s.Slot)", "nil"}}},
	{"invariant 4 expiry is ignored", []patch{{"repository/repostate/record.go", "s.Slot < window.Expiry &&", ""}}},
	{"invariant 4 checkpoint skips a verdict", []patch{{"repository/logwriter/pending_upload.go", "max(window.Base, state.Slot) < target.Metadata.Slot &&", "false &&"},
		// The committer then repeats an empty proposal without a store request, which would stop virtual time.
		{"repository/logwriter/propose.go", "!planned.mayBeEmpty {", "!planned.mayBeEmpty {\ntime.Sleep(time.Second)"}}},
	{"invariant 5 read joins a probe in flight", []patch{{"repository/logreader/freshness.go",
		"r.rounds.joinRoundAfter(c.earlierRoundCount)", "r.rounds.joinAnyRound()"}}},
	{"invariant 5 zero old value matches any", []patch{{"repository/repostate/push.go",
		"case current.ID == update.Old:", "case current.ID == update.Old, update.Old.IsZero():"}}},
	{"invariant 6 references are not checked", []patch{{"service/ingest/closure.go",
		"c.listExternalTips(), c.externalReferences[lastBatchStart:])", "c.listExternalTips())"}}},
	{"invariant 7 checkpoint depends on its writer", []patch{{"repository/repolog/checkpointer.go",
		"name = keys.Checkpoint{Slot: state.Slot,", "checkpoint.Metadata.WriterID = c.runtime.DrawRandom()\nname = keys.Checkpoint{Slot: state.Slot,"}}},
	{"invariant 7 delta omits ref deletions", []patch{{"repository/repostate/checkpoint.go", "tombstone.Slot > previous.Slot", "false"}}},
	{"invariant 8 thin pack is not completed", []patch{{"git/pack/thin.go", "AppendHeader(nil, uint32(len(r.entries)))", "AppendHeader(nil, uint32(receivedCount))"}}},
	{"invariant 8 packs have no fixed order", []patch{
		{"repository/odb/packreader/locate.go", "at, err = search(access, ordinal)\n", `earlier := at
			if at, err = search(access, ordinal); at == packlist.NoLocation {
				at = earlier
			}
			if err == nil && key%2 == 0 {
				return true
			}
		`},
		{"repository/odb/packgen/planner.go", "case isSent && base >= step.first,", `case isSent && base >= step.first:
			step.kind, step.base = stepRefDelta, p.addBaseID(baseID)
		case`},
	}},
	{"invariant 8 merge drops an input", []patch{{"maintenance/compaction/merge.go",
		"OpenObjects(&visible), group.packs, options)", "OpenObjects(&visible), group.packs[:max(1, len(group.packs)-1)], options)"}}},
	{"invariant 9 deletion keeps the floors", []patch{{"repository/repostate/lifecycle.go",
		"state.Floor, state.ValidationFloor, state.PrunedThroughSlot = state.Slot, state.Slot, state.Slot", "state.PrunedThroughSlot = state.Slot"}}},
	{"invariant 9 collection ignores pins", []patch{{"maintenance/collection/garbage_plan.go",
		"protection.ListNamedFiles(state)", "protection.ListNamedFiles(&repostate.State{Metadata: repostate.Metadata{Packs: state.Packs}})"}}},
	{"invariant 9 collection ignores attachments", []patch{{"maintenance/collection/garbage_plan.go", "{ isProtected[key] = true }", "{ _ = key }"}}},
	{"invariant 9 pin is released without a fence", []patch{{"maintenance/collection/pins.go", "c.Policy.DryRun || state.ValidationFloor > pin.HolderSlot", "true"}}},
	{"invariant 9 frozen repository accepts pushes", []patch{{"repository/repostate/push.go", "state.Status != Deleted", "state.Status != Deleted && state.Status != Frozen"}}},
	{"invariant 10 deletion applies to the next repository", []patch{{"repository/repostate/precondition.go",
		"case operation.Fence != nil,", "case operation.Fence != nil, operation.Delete != nil,"}}},
	{"invariant 10 rename applies to the next repository", []patch{{"repository/repostate/precondition.go",
		"case operation.Fence != nil,", "case operation.Fence != nil, operation.Freeze != nil,"}}},
	{"invariant 10 push compares only values", []patch{{"repository/repostate/precondition.go", "ref.Slot > c.observedSlot", "false"}}},
	{"invariant 10 push ignores ref deletions", []patch{{"repository/repostate/precondition.go", "tombstone.Name == name", "false"}}},
	{"invariant 10 settings are not checked", []patch{{"repository/repostate/precondition.go", "c.ConfiguredSlot > c.observedSlot", "false"}}},
	{"invariant 10 merge applies to the next repository", []patch{{"repository/repostate/precondition.go",
		"case operation.Fence != nil,", "case operation.Fence != nil, operation.Replace != nil,"}}},
	{"invariant 10 paused push renews its preconditions", []patch{{"repository/commit/first_head.go",
		"if !h.isFinal {", "if true {"},
		{"repository/commit/late_write.go", "return precondition.head != nil &&", "return false &&"}}},
	{"invariant 10 rename creates its target again", []patch{{"service/repoadmin/rename.go",
		"r.frozen, r.source.state = frozen, frozen", `r.frozen, r.source.state = new(*frozen), frozen
		if !r.target.state.Exists() {
			r.frozen.RenameTargetSlot = r.target.state.Slot
		}`}}},
	{"invariant 10 capabilities come from cached state", []patch{{"service/uploadpack/v2.go",
		"state, err := s.repo.SyncWithinBudget(ctx, &s.reservation, s.repo.SyncExisting)", `state, err := s.repo.Log.NewCursor().State, error(nil)
		if !state.Exists() {
			state, err = s.syncExisting(ctx)
		}`}}},
	{"copy of a request is decided again", []patch{{"repository/repostate/record.go", "FindRequest(proposal.Operation); slot != 0", "FindRequest(proposal.Operation); false"}}},
	{"copy of an undone request succeeds", []patch{{"repository/commit/idempotency.go", "if !isCurrent {", "if !isCurrent && false {"}}},
	{"rejection of a copy is not recorded", []patch{{"repository/commit/idempotency.go", "refusal.Verdict.Code == repostate.Invalid", "true"}}},
	{"copy of an accepted request is rejected as invalid", []patch{{"repository/commit/idempotency.go",
		"if refusal.Verdict.Code == repostate.Invalid {", "if refusal.Verdict.Code == repostate.Invalid {\nreturn repolog.Result{Verdict: refusal.Verdict}, nil"}}},
	{"absent object is reported as another error", []patch{{"service/uploadpack/wants.go", `"not our ref %s"`, `"cannot read %s"`}}},
	{"restoration of a ref compares with cached state", []patch{{"service/repoadmin/restore_ref.go",
		"state, err := LoadExisting(ctx, repo)", `if cached := repo.Log.NewCursor().State; cached.Exists() && cached.CreatedSlot <= slot && slot <= cached.Slot {
			ref, _ := repo.Log.Refs.GetRef(ctx, cached, refName)
			if id, _ := findPastValue(ctx, repo, cached, refName, slot); id == ref.ID && !id.IsZero() {
				return &RefRestoration{Ref: refName, Old: id.String(), New: id.String(), Slot: cached.Slot}, nil
			}
		}
		state, err := LoadExisting(ctx, repo)`}}},
	{"late write is not checked", []patch{{"repository/commit/commit.go", "w.CheckOrder(ctx, &operation)", "error(nil)"}}},
	{"late write ignores a pause", []patch{{"repository/commit/late_write.go", "!precondition.PausedAt.IsZero() ||", ""}}},
	{"late write ignores its age", []patch{{"repository/commit/late_write.go", "time.Since(precondition.ArrivedAt) >= maxDelay", "false"}}},
	{"late write dates from the end of a pause", []patch{{"repository/commit/precondition.go", "return p.PausedAt", "return p.ArrivedAt"}}},
	{"late write ignores copies", []patch{{"repository/commit/late_write.go", "return copySlot > 0, err", "return false, err"}}},
	{"late write ignores the name", []patch{{"repository/repostate/dependency.go", "max(s.CreatedSlot, s.DeletedSlot) <= afterSlot", "true"}}},
	{"late write ignores settings", []patch{{"repository/repostate/dependency.go", "!v.hasSetting(assignment)", "false"}}},
	{"late write trusts whole seconds", []patch{{"repository/commit/slot_order.go", "listed.ModifiedAt.Add(storeTimeResolution)", "listed.ModifiedAt"}}},
	{"late write refuses a new commit", []patch{{"repository/commit/displaced.go", "if lacksSharedObject {", "if lacksSharedObject && false {"}}},
	{"lost slot: hashes are not compared", []patch{{"repository/repostate/position.go", "r.PredecessorHash == state.GetPosition().Hash", "true"}}},
	{"lost slot: verdict is not confirmed", []patch{{"repository/logguard/verdicts.go", "u.epoch, u.window[1:]...", "u.epoch"},
		{"repository/logwriter/pending_upload.go", "err = awaitConfirmation(ctx)", "_ = awaitConfirmation"}}},
	{"lost slot: upload of another history is adopted", []patch{{"repository/logwriter/adoption.go", "actual != *expected", "actual.Slot != expected.Slot"},
		{"repository/logwriter/adoption.go", "return isCached &&", "return false && isCached &&"}}},
	{"lost slot: detached slots are not limited", []patch{{"repository/repolog/append.go", "return a.checks.LimitDetachedSlots(ctx)", "return nil"}}},
	{"lost slot: gap is not refilled", []patch{{"repository/logguard/verifier.go", "v.refillGap(ctx, applied.slot)", "false, nil"}}},
	{"repair: revived packs are not copied", []patch{{"maintenance/repair/pack_copy.go", "pack.Slot > p.lastUnprovenSlot", "true"}}},
	{"repair: slot is not reserved", []patch{{"maintenance/repair/execute.go", "reserveSlot(ctx, committer, record.Slot, 1<<lostCount)", "_ = committer"}}},
	{"repair: reset keeps the state", []patch{{"repository/repostate/reset.go", "*state.State = *next.State", "if state.Sequence == 1 {\n*state.State = *next.State\n}"}}},
	{"repair: reset ignores later slots", []patch{{"maintenance/repair/execute.go",
		"p.state = p.state.Apply(record)\n\t}", "p.state = p.state.Apply(&repostate.SlotRecord{Slot: record.Slot})\n}"}}},
	{"repair: reset has no substitutes", []patch{{"maintenance/repair/execute.go", "reset.State = ", "reset.Substitutes, reset.State = nil, "}}},
	{"repair: lost upload is not reported", []patch{{"maintenance/repair/ambiguity.go", "!isEqual && !isChecked[slot]", "isEqual && false"}}},
	{"repair: replacement is dropped", []patch{{"maintenance/repair/replaced_slot.go", "; mustKeep(decision) {", "; true {\nc.markExcluded()\n} else if false {"}}},
	{"repair: replacement before a gap is not found", []patch{{"maintenance/repair/hidden_replacement.go", "if t.matchesDigest(g) ||", "if true ||"}}},
	{"base-in-name", []patch{
		{"repository/logwriter/submission.go", "keys.GetPackKey(w.name, base, hash)", "keys.GetPackKey(w.name, 0, hash)"},
		{"maintenance/collection/listing.go", "listed = append(listed, stored)", `if !stored.isUpload {
				stored.base = l.GetCollapsedState().Slot
			}
			listed = append(listed, stored)`},
	}},
	{"floor", []patch{{"repository/repostate/operation.go", "pack.Base < s.Floor", "false"}}},
	{"floor deletion ignores the state after the fence", []patch{{"maintenance/collection/garbage.go", "deletions, err = listDeletable(", "_, err = listDeletable("}}},
	{"revalidate", []patch{{"repository/repostate/push.go", "state.checkValidation(operation)", "Verdict{}"}}},
	{"revalidate without copying", []patch{{"service/ingest/upload.go", "len(condemned) > 0", "false"}}},
	{"rescue from packs", []patch{{"maintenance/pruning/retire.go", "AddClosures(ctx, rootPacks)", "AddClosures(ctx, rootPacks[:0])"}}},
	{"rescue from refs", []patch{{"maintenance/pruning/retire.go", "survey.AddRoots(ctx, roots)", "survey.AddRoots(ctx, roots[:0])"}}},
	{"no-condemned-input", []patch{{"repository/repostate/maintenance.go", "slices.DeleteFunc(state.findInputs(operation), isCondemned)", "slices.Clone(state.findInputs(operation))"}}},
	{"retention", []patch{{"repository/repostate/discards.go", "if update.MayDiscardObjects() {", "if update.New.IsZero() {"}}},
	{"reader does not follow a replaced pack", []patch{{"repository/odb/view.go", "s.refresh == nil ||", "true ||"}}},
	{"fenced push is refused", []patch{{"repository/commit/commit.go", "verdict.Code == repostate.Fenced", "verdict.Code == repostate.Fenced && false"}}},
	{"merge queue: a push needs no check", []patch{{"repository/repostate/queue_change.go", `update.Name)); name != "" {`, `update.Name)); false {`}}},
	{"merge queue: an entry overtakes", []patch{{"repository/repostate/queue_plan.go", "if !isFinal {\n\t\t\tbreak", "if !isFinal {\ncontinue"}}},
	{"merge queue: an outdated build is kept", []patch{{"repository/repostate/queue_plan.go", "entry.Base != plan.NextBase ||", "entry.Base.IsZero() ||"}}},
	{"follower never takes over", []patch{{"repository/commitpolicy/follower.go", "case f.hasTimedOut(s):", "case false:"}}},
}

var violationPattern = regexp.MustCompile(`seed (\d+): check "[a-z-]+" failed`)

func TestMutationsStillApplyToTheSource(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) { require.FileExists(t, writeOverlay(t, mutation.patches)) })
	}
}

// TestMutationsAreDetected builds the simulation with each mutation as an overlay, which changes no file.
func TestMutationsAreDetected(t *testing.T) {
	if os.Getenv("SIMULATION_MUTATIONS") == "" {
		t.Skip("set SIMULATION_MUTATIONS=1 to build and run every mutation")
	}
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=1h", "-overlay", writeOverlay(t, mutation.patches), "-run", "TestSeeds", ".")
			environment := append(os.Environ(), "SIMULATION_MERGE_QUEUE="+strconv.FormatBool(strings.HasPrefix(mutation.name, "merge queue:")))
			command.Env = append(slices.Clip(environment), "SIMULATION_SEEDS="+mutationSeeds)
			output, _ := command.CombinedOutput() // The run must fail.
			violation := violationPattern.FindStringSubmatch(string(output))
			require.NotNil(t, violation, "no check failed:\n%.2000s", output)
			t.Logf("%s: %s", mutation.name, violation[0])

			control := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "TestSeeds")
			control.Env = append(slices.Clip(environment), "SIMULATION_SEEDS="+violation[1])
			require.NoError(t, control.Run(), "seed %s also fails without the mutation", violation[1])
		})
	}
}

// writeOverlay returns the path of a file for "go build -overlay".
func writeOverlay(t *testing.T, patches []patch) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, change := range patches {
		path, err := filepath.Abs(filepath.Join("..", "..", change.path))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path)) // An earlier patch may have changed it.
		require.NoError(t, err)
		patched := strings.Replace(string(source), change.original, change.replacement, 1)
		if patched == string(source) {
			t.Fatalf("%s no longer contains %q", change.path, change.original)
		}
		replacements[path] = filepath.Join(directory, strings.ReplaceAll(change.path, "/", "_"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(patched), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
