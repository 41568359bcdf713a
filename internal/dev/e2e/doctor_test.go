package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDoctor(t *testing.T) {
	t.Parallel()
	workspace := GetSharedCluster(t).NewWorkspace(t)
	assert.Regexp(t, `ok +conditional writes`, workspace.RunPacklog("doctor"))
	for variable, expectedHint := range map[string]string{
		"PACKLOG_STORE=s3://absent":   "create the bucket",
		"AWS_SECRET_ACCESS_KEY=wrong": "check AWS_SECRET_ACCESS_KEY",
		"AWS_REGION=eu-west-1":        "check AWS_REGION",
	} {
		result := workspace.WithEnv(variable).TryPacklog("doctor", "--json")
		assert.Equal(t, 5, result.ExitCode, variable)
		assert.Contains(t, result.Stdout, expectedHint)
	}
}
