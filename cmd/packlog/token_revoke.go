package main

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/textfile"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

type tokenRevokeCommand struct {
	Token         string        `arg:"" optional:"" help:"Token to revoke, or - to read it from standard input."`
	Subject       string        `help:"Revoke every token and SSH credential that this subject has now."`
	Namespace     string        `help:"Revoke every existing credential with a repository pattern in this namespace."`
	RevocationTTL time.Duration `name:"revocation-ttl" help:"With --subject or --namespace, time until the revocation ends. By default it never does."`
	Replace       bool          `help:"With --subject or --namespace, end its earlier revocations, even those that would last longer."`
	storeFlags
	outputFlags
}

func (*tokenRevokeCommand) Help() string {
	return `Every instance refuses the credentials within 10 seconds.

Examples:

	packlog token revoke - <leaked-token.txt
	packlog token revoke --subject agent-7
	packlog token revoke --namespace acme`
}

func (c *tokenRevokeCommand) Run(ctx context.Context, output *console) error {
	request, err := c.parseRequest()
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	opened, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer opened.Close()
	result, err := auth.NewRevocations(opened.Store, opened.Clock).Revoke(ctx, request)
	if err != nil {
		return err
	}
	return c.printResult(output, result, "Revoked %s. Every instance applies that within %s.\n", result.Target, revocation.MaxAge)
}

func (c *tokenRevokeCommand) parseRequest() (auth.RevocationRequest, error) {
	request := auth.RevocationRequest{Token: c.Token, Subject: c.Subject, Namespace: c.Namespace, TTL: c.RevocationTTL, ReplacesEarlier: c.Replace}
	if c.Token == "-" {
		input, err := textfile.Decode(os.Stdin)
		if err != nil {
			return request, err
		}
		request.Token = cmp.Or(string(input), c.Token) // An empty input is a malformed token.
	}
	return request, request.Validate()
}
