package e2e

import (
	"errors"
	"testing"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

func TestInstanceOfFormat1AcceptsPushesDuringAnUpgrade(t *testing.T) {
	f := startMixedFleet(t)
	f.RunGit("push", f.remote, "main:new")
	var violation error
	if result := f.TryGit("push", f.oldRemote, "main:old"); result.ExitCode != 0 {
		violation = errors.New(result.Stderr)
	}
	knownbug.ExpectFailure(t, violation, "error: 500")
}
