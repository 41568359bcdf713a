package repolog

import (
	"context"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

type accessCheckKey struct{}

// WithAccessCheck returns the context of a request whose credential can be revoked.
// check runs before each attempt to upload an operation that starts a change, and its error ends the submission. The checks of ctx run too.
func WithAccessCheck(ctx context.Context, check func(context.Context) error) context.Context {
	outer, hasOuter := ctx.Value(accessCheckKey{}).(func(context.Context) error)
	return context.WithValue(ctx, accessCheckKey{}, func(ctx context.Context) error {
		if err := check(ctx); err != nil || !hasOuter {
			return err
		}
		return outer(ctx)
	})
}

func confirmAccess(ctx context.Context, operation *repostate.Operation) error {
	if check, found := ctx.Value(accessCheckKey{}).(func(context.Context) error); found && startsChange(operation) {
		return check(ctx)
	}
	return nil
}

// startsChange is false for maintenance, and for the steps of a rename after its freeze, which must finish.
func startsChange(operation *repostate.Operation) bool {
	switch {
	case operation.Create != nil:
		return operation.Create.Settings.RenamedFrom == "" || operation.Create.RestoredPinID != 0
	case operation.Delete != nil:
		return operation.Delete.RedirectTo == ""
	case operation.Freeze != nil:
		return operation.Freeze.Target != ""
	default:
		return operation.Push != nil || operation.Configure != nil || operation.AddLargeObjects != nil
	}
}
