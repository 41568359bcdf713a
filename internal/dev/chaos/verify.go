package chaos

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

// VerifyBucket runs packlog verify on repositories. It finds the damage that no
// client has observed yet, such as a lost pack of unreachable objects.
func VerifyBucket(ctx context.Context, cluster *devcluster.Cluster, repositories []Repository) error {
	var group errgroup.Group
	for _, repository := range repositories {
		group.Go(func() error {
			var output bytes.Buffer
			command, err := cluster.StartCommand(ctx, &output, "verify", "--quiet", repository.Name)
			if err != nil {
				return err
			}
			// A repository does not exist before its first push.
			if err := command.Wait(); err != nil && command.ProcessState.ExitCode() != exitcode.NotFound {
				return fmt.Errorf("packlog verify %s: %w: %s", repository.Name, err, &output)
			}
			return nil
		})
	}
	return group.Wait()
}
