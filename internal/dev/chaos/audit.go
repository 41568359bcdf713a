package chaos

import (
	"context"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// nameOperationKinds act on a name, and not on the repository that holds it.
var nameOperationKinds = []string{"create", "fence", "unpin", "release_source", "refusal", "join_rename"}

// AuditLogs reads the logs of the lifecycle clients' names, and requires that no operation was applied to a later
// repository than it observed. No client sees such a repack, and the damage appears only with a later pruning.
func (t *Traffic) AuditLogs(ctx context.Context) error {
	names := map[string]bool{}
	for _, operation := range t.GetOperations() {
		if operation.Kind == historycheck.KindCompareState {
			names[operation.Repository] = true
		}
	}
	return t.visitLogs(ctx, names, func(name reponame.Name, log *repolog.Log, head uint64) error { return auditLog(ctx, name, log, head) })
}

// visitLogs calls visit concurrently for the log of each of names.
func (t *Traffic) visitLogs(ctx context.Context, names map[string]bool, visit func(name reponame.Name, log *repolog.Log, head uint64) error) error {
	environment := t.options.Cluster.Describe().Env
	store, err := s3store.Open(ctx, s3store.Options{
		URL: environment["PACKLOG_STORE"], Endpoint: environment["PACKLOG_S3_ENDPOINT"], Region: devcluster.Region,
		Credentials: credentials.NewStaticCredentialsProvider(devcluster.AccessKey, devcluster.SecretKey, ""),
	})
	if err != nil {
		return err
	}
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	var audits errgroup.Group
	audits.SetLimit(maxParallelVerifications)
	for name := range names {
		audits.Go(func() error {
			log := logs.Open(reponame.Name(name))
			state, err := log.ReadState(ctx, repolog.Fresh)
			if err != nil {
				return err
			}
			return visit(reponame.Name(name), log, state.Slot)
		})
	}
	return audits.Wait()
}

func auditLog(ctx context.Context, name reponame.Name, log *repolog.Log, head uint64) error {
	deletedSlot, cause := uint64(0), ""
	for record, err := range log.History.ReadRecords(ctx, 1, head) {
		if err != nil {
			return err
		}
		for _, decision := range record.Decisions {
			switch operation := decision.Operation; {
			case !decision.Verdict.IsAccepted() || slices.Contains(nameOperationKinds, operation.GetKind()):
			case operation.GetObservedSlot() < deletedSlot:
				return fmt.Errorf("slot %d of %s accepted a %s that observed slot %d, before the %s in slot %d",
					record.Slot, name, operation.GetKind(), operation.GetObservedSlot(), cause, deletedSlot)
			case operation.Delete != nil && operation.Delete.RedirectTo != "":
				deletedSlot, cause = record.Slot, "rename"
			case operation.Delete != nil:
				deletedSlot, cause = record.Slot, "deletion"
			}
		}
	}
	return nil
}
