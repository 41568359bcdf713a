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
	isAudited := make(map[string]bool)
	for _, operation := range t.GetOperations() {
		if name := operation.Repository; operation.Kind == historycheck.KindCompareState && !isAudited[name] {
			isAudited[name] = true
			audits.Go(func() error { return auditLog(ctx, logs, reponame.Name(name)) })
		}
	}
	return audits.Wait()
}

func auditLog(ctx context.Context, logs *repolog.Client, name reponame.Name) error {
	log := logs.Open(name)
	state, err := log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	deletedSlot, cause := uint64(0), ""
	for record, err := range log.History.ReadRecords(ctx, 1, state.Slot) {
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
