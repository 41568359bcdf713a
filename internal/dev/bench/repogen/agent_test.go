package repogen

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilesOfAnAgentDoNotGrowPastTheirUsualSize(t *testing.T) {
	shape, err := GetShape("tiny")
	require.NoError(t, err)
	repository, err := Generate(shape, 1)
	require.NoError(t, err)
	agent, version := repository.NewAgent(1, "agent"), repository.GetHeadVersion()
	for range 300 {
		push, err := agent.CreateCommit(version)
		require.NoError(t, err)
		version = push.Version
	}
	addedFile := version.root.findFile(agent.workingSet[workingSetSize-1])
	require.InEpsilon(t, agentFileSize, len(addedFile.content), 0.1)
}
