// Package checks records and lists the results that CI reports for commits.
package checks

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// maxTextSize bounds the URL and the description of a check, each.
const maxTextSize = 1024

// Description is the last report of one check. After a rename it has no URL, description, actor or time.
type Description struct {
	logevent.Check
	UpdatedBy string    `json:"updated_by,omitempty"`
	UpdatedAt time.Time `json:"updated_at,omitzero"`
}

// Report records check, whose Commit is a full ID. It checks no permission.
func Report(ctx context.Context, repo *repository.Repository, request commit.Request, check logevent.Check) (Description, error) {
	write := repo.Committer.StartWrite(ctx, request)
	state, err := write.ReadState(ctx)
	if err != nil {
		return Description{}, err
	}
	if err := repoadmin.CheckExistence(ctx, repo, state); err != nil {
		return Description{}, err
	}
	report, err := parseReport(state.Format, check)
	if err != nil {
		return Description{}, repoadmin.CheckVerdict(repo.Name, repostate.Verdict{Code: repostate.Invalid, Message: err.Error()})
	}
	operation := repostate.Operation{ValidatedAt: state.Slot, ReportCheck: report}
	if verdict := state.EvaluateOperation(&operation); !verdict.IsAccepted() {
		return Description{}, repoadmin.CheckVerdict(repo.Name, verdict)
	}
	if err := requireCommit(ctx, repo, state, report.Commit); err != nil {
		return Description{}, err
	}
	result, err := write.CommitOperation(ctx, operation)
	if err := cmp.Or(err, repoadmin.CheckVerdict(repo.Name, result.Verdict)); err != nil {
		return Description{}, err
	}
	return DescribeResult(result), nil
}

// DescribeResult returns the check that the accepted result has recorded.
func DescribeResult(result repolog.Result) Description {
	return describeOperation(result.Record, result.GetOperation())
}

func describeOperation(record *repostate.SlotRecord, operation *repostate.Operation) Description {
	return Description{Check: *logevent.NewCheck(operation.ReportCheck), UpdatedBy: operation.Actor, UpdatedAt: record.Time.ToTime()}
}

func parseCommitID(format object.Format, text string) (object.ID, error) {
	id, err := format.ParseID(strings.TrimSpace(text))
	if err != nil || id.IsZero() {
		return id, fmt.Errorf("invalid commit %.80q: expected the full %s ID of a commit", text, format)
	}
	return id, nil
}

func parseReport(format object.Format, check logevent.Check) (*repostate.ReportCheck, error) {
	commitID, err := parseCommitID(format, check.Commit)
	stateIndex := slices.Index(repostate.CheckStateNames, strings.ToLower(check.State))
	switch link, linkErr := url.Parse(check.URL); {
	case err != nil:
		return nil, err
	case stateIndex < 0:
		return nil, fmt.Errorf("invalid state %.40q: expected pending, success or failure", check.State)
	case max(len(check.URL), len(check.Description)) > maxTextSize:
		return nil, fmt.Errorf("size of the url or of the description exceeds the limit of %d bytes", maxTextSize)
	case check.URL != "" && (linkErr != nil || link.Scheme != "http" && link.Scheme != "https"): // A page that links to it must run no script.
		return nil, fmt.Errorf("invalid url %.80q: expected an http or https URL", check.URL)
	}
	return &repostate.ReportCheck{Commit: commitID, Name: check.Name, State: repostate.CheckState(stateIndex), URL: check.URL, Description: check.Description}, nil
}

// requireCommit rejects an id that is no commit of state. It reads no pack index for a candidate, or for a commit that has a check.
func requireCommit(ctx context.Context, repo *repository.Repository, state *repostate.State, id object.ID) error {
	hasCandidate := func(queue *repostate.Queue) bool {
		return slices.ContainsFunc(queue.Entries, func(entry *repostate.QueueEntry) bool { return entry.Candidate == id })
	}
	if len(state.ListChecks(id)) > 0 || slices.ContainsFunc(state.Queues, hasCandidate) {
		return nil
	}
	infos, err := repo.OpenObjects(state).Lookup(ctx, []object.ID{id})
	if err != nil || infos[0].Type == object.TypeCommit {
		return err
	}
	return repoadmin.CheckVerdict(repo.Name, repostate.Verdict{Code: repostate.Invalid, Message: fmt.Sprintf("the repository has no commit %s", id)})
}

// List returns, in name order, the checks in state of the commit with the full ID commitText.
func List(ctx context.Context, repo *repository.Repository, state *repostate.State, commitText string) ([]Description, error) {
	commitID, err := parseCommitID(state.Format, commitText)
	if err != nil {
		return nil, repoadmin.CheckVerdict(repo.Name, repostate.Verdict{Code: repostate.Invalid, Message: err.Error()})
	}
	records := state.ListChecks(commitID)
	descriptions := make([]Description, len(records))
	var group errgroup.Group
	for index, record := range records {
		descriptions[index].Check = logevent.Check{Commit: commitID.String(), Name: record.GetName(state.Format), State: record.State.String()}
		group.Go(panicguard.Wrap(func() error { return descriptions[index].readDetails(ctx, repo, commitID, record.ReportedSlot) }))
	}
	return descriptions, group.Wait()
}

// readDetails completes d from the last report of the check in slot, if that has one.
func (d *Description) readDetails(ctx context.Context, repo *repository.Repository, commitID object.ID, slot uint64) error {
	record, err := repo.Log.History.ReadRecord(ctx, slot)
	if err != nil {
		return err
	}
	for _, decision := range record.Decisions {
		if report := decision.Operation.ReportCheck; report != nil && decision.Verdict.IsAccepted() && report.Commit == commitID && report.Name == d.Name {
			*d = describeOperation(record, decision.Operation)
		}
	}
	return nil
}
