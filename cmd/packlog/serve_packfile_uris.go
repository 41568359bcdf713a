package main

import (
	"cmp"
	"context"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

type packfileURIFlags struct {
	PackfileURIs        bool     `name:"packfile-uris" default:"true" negatable:"" help:"Let clients that set fetch.uriProtocols download large clones from the store."`
	PackfileURIEndpoint string   `name:"packfile-uri-endpoint" placeholder:"URL" help:"Endpoint at which clients reach the store. The default is the server's own."`
	PackfileURIMinSize  byteSize `name:"packfile-uri-min-size" default:"16MiB" positive:"" help:"Size below which a repository is always sent by the instance."`
}

// addClonePackOptions sets options.ClonePacks, and options.Clock, which dates the signatures of the URLs.
// It makes storeOptions share the credentials of the signer.
func (c *serveCommand) addClonePackOptions(ctx context.Context, options *node.Options, storeOptions *s3store.Options) error {
	if !c.PackfileURIs {
		return nil
	}
	options.Clock = new(objstore.Clock)
	signerOptions := c.completeOptions(s3store.Options{Clock: options.Clock})
	signerOptions.Endpoint = cmp.Or(c.PackfileURIEndpoint, c.S3Endpoint)
	signer, err := s3store.NewURLSigner(ctx, signerOptions)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	storeOptions.Credentials = signer.GetCredentials()
	options.ClonePacks = clonepack.Options{
		Signer: signer, MinRepositorySize: int64(c.PackfileURIMinSize), SpoolDirectory: c.SpoolDirectory, Budget: options.Maintenance.Budget,
	}
	return nil
}
