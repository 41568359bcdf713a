package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/textfile"
	"github.com/veltrane/packlog/internal/service/repoimport"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/remotesync"
)

func (c *repoImportCommand) hasRemoteSource() bool { return strings.Contains(c.Source, "://") }

func (c *repoImportCommand) openRemoteSource(ctx context.Context, bucket *node.Node, remotes *remotesync.Service) (*repoimport.Source, error) {
	request := remotesync.Request{
		Repository: bucket.Repositories.Open(c.Name), URL: c.Source,
		Grant: &auth.Grant{Subject: c.Actor, Scope: auth.ScopeAdmin, Repositories: []string{string(c.Name)}},
	}
	if c.AuthorizationFile != "" {
		content, err := textfile.Read(c.AuthorizationFile)
		if err != nil { // The path is omitted, since it may be the credential itself.
			return nil, withExitCode(exitcode.Usage, fmt.Errorf("--authorization-file must name a readable file: %w", cmp.Or(errors.Unwrap(err), err)))
		}
		request.Authorization = string(content)
	}
	remote, err := remotes.NewImportSource(request)
	if err != nil {
		return nil, withExitCode(exitcode.Usage, err)
	}
	return repoimport.OpenRemoteSource(ctx, remote)
}
