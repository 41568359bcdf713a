package target

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

const mainPackage = "github.com/veltrane/packlog/cmd/packlog"

// locateBinary returns the path of the packlog executable. Inside the source tree
// it builds one into buildDirectory, so that it is never stale; elsewhere it
// looks beside this program and then in PATH.
func locateBinary(ctx context.Context, buildDirectory string) (string, error) {
	locate := exec.CommandContext(ctx, "go", "list", "-find", mainPackage)
	locate.Env = append(os.Environ(), "GOPROXY=off")
	if locate.Run() == nil {
		binary := filepath.Join(buildDirectory, "packlog")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, mainPackage).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
		}
		return binary, nil
	}
	if executable, err := os.Executable(); err == nil {
		if binary, err := exec.LookPath(filepath.Join(filepath.Dir(executable), "packlog")); err == nil {
			return binary, nil
		}
	}
	binary, err := exec.LookPath("packlog")
	if err != nil {
		return "", fmt.Errorf("no packlog executable beside this program or in PATH; set --binary: %w", err)
	}
	return binary, nil
}
