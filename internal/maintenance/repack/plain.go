package repack

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb/trailer"
)

// BuildPlainPack returns a stored pack of ids in that order, without a commit graph. writeEntry writes the entry of the ID at index.
func BuildPlainPack(ctx context.Context, ids []object.ID, options Options, writeEntry func(writer *pack.Writer, index int) error) (*Result, error) {
	options.applyDefaults()
	indexed, err := indexOutput(ctx, options, nil, func(output io.Writer) error {
		writer, err := pack.NewWriter(output, options.Format, uint32(len(ids)))
		for index := 0; err == nil && index < len(ids); index++ {
			err = writeEntry(writer, index)
		}
		if err == nil {
			_, err = writer.WriteTrailer()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	result := &Result{spool: indexed.Spool}
	if !slices.EqualFunc(indexed.Entries, ids, func(entry pack.Entry, id object.ID) bool { return entry.ID == id }) {
		return nil, errors.Join(errors.New("verify copied objects: their hashes differ from ids"), result.Close())
	}
	result.Pack, err = trailer.Write(ctx, indexed.Spool, trailer.Input{Format: options.Format, Pack: indexed.Spool.NewReader(), Entries: indexed.Entries})
	if err != nil {
		return nil, errors.Join(err, result.Close())
	}
	return result, nil
}
