package commitbuilder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

func TestActorSignatureHasANameAndAnEmail(t *testing.T) {
	for actor, expected := range map[string]string{
		"Integrator <i@example.com>": "Integrator <i@example.com>",
		"<i@example.com>":            "i@example.com <i@example.com>",
		"i@example.com":              "i@example.com <i@example.com>",
		"agent-7":                    "agent-7 <agent-7@packlog.invalid>",
		"ci: a<b":                    "ci: ab <ci-ab@packlog.invalid>",
		"<>":                         "unknown <unknown@packlog.invalid>",
	} {
		signature := commitbuilder.NewActorSignature(actor, time.Time{})
		assert.Equal(t, expected, signature.Name+" <"+signature.Email+">")
	}
}
