package target

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// RunCommand runs packlog with arguments on the cluster's store.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) error {
	environment := c.describe().FormatEnvironment()
	if len(environment) == 0 {
		return fmt.Errorf("packlog %s needs the store's credentials: pass --ready-file", arguments[0])
	}
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = append(os.Environ(), environment...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("packlog %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}

// BackUp creates and verifies a snapshot in a temporary store on this machine.
func (c *Cluster) BackUp(ctx context.Context) error {
	store, err := devcluster.Start(ctx, devcluster.Options{Binary: c.binary})
	if err != nil {
		return err
	}
	location := []string{"--backup-store", "s3://" + devcluster.Bucket + "/backup", "--backup-s3-endpoint", store.Describe().DirectStoreURL, "--quiet"}
	if err = c.RunCommand(ctx, append([]string{"backup", "create"}, location...)...); err == nil {
		err = c.RunCommand(ctx, append([]string{"backup", "verify", "--quick"}, location...)...)
	}
	return errors.Join(err, store.Close())
}
