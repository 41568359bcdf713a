package main

import (
	"context"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/transport/auth"
)

type tokenCommand struct {
	Create tokenCreateCommand `cmd:"" help:"Print a signed, expiring access token."`
	Revoke tokenRevokeCommand `cmd:"" help:"Revoke a token, or every credential of a subject."`
}

type tokenCreateCommand struct {
	SigningKey string        `required:"" type:"path" placeholder:"FILE" help:"Private key from 'packlog key generate'."`
	Repository []string      `required:"" placeholder:"PATTERN" help:"Accessible repositories: NAMESPACE/NAME, NAMESPACE/*, or * for all. Repeatable."`
	Scope      auth.Scope    `default:"read" help:"Access level: read, write or admin."`
	Ref        []string      `sep:"none" placeholder:"PATTERN" help:"With --scope=write, the only writable refs, such as refs/heads/agent-7/*. Repeatable."`
	Subject    string        `default:"token" help:"Actor that the log records for the token's operations."`
	TTL        time.Duration `name:"ttl" default:"1h" positive:"" help:"Time until the token expires."`
	outputFlags
}

func (*tokenCreateCommand) Help() string {
	return `Examples:

	packlog token create --repository 'acme/*' --scope read --ttl 30d
	packlog token create --repository acme/app --scope write --subject agent-7 --ref 'refs/heads/agent-7/*'`
}

func (c *tokenCreateCommand) Run(_ context.Context, output *console) error {
	key, err := auth.LoadSigningKey(c.SigningKey)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	// kong's own splitting drops an empty value, and --ref "$UNSET" would allow every ref.
	var refs []string
	for _, list := range c.Ref {
		refs = append(refs, strings.Split(list, ",")...)
	}
	// A token holds whole seconds. Round up, so that it is valid for at least the TTL.
	expiresAt := time.Now().Add(c.TTL).Add(time.Second - 1).Truncate(time.Second).UTC()
	token, err := auth.SignToken(key, &auth.Grant{
		Subject: c.Subject, Scope: c.Scope, Repositories: c.Repository, Refs: refs, IssuedAt: time.Now(), ExpiresAt: expiresAt,
	})
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	return c.printResult(output, map[string]any{"token": token, "expires_at": expiresAt}, "%s\n", token)
}
