// Package backup writes and reads a file with the controllers' records at one
// revision. It is a gzip stream of a header line and length-delimited RecordPage
// messages, so gzip's checksum covers all of it.
package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/atomicfile"
)

const (
	// FormatVersion is the version of the file, apart from that of its records.
	FormatVersion = 1

	headerFormat       = "drainless backup %d\n"
	maxPageBytes       = 64 << 20
	maxQueuedPageCount = 16
)

var errUnknownFile = errors.New("the file is truncated, or is not from 'drainless controller backup'")

// Summary describes a backup.
type Summary struct {
	Revision    int64 `json:"revision"`
	RecordCount int   `json:"record_count"`
}

// Save replaces the file at path, with mode 0600, once the whole backup is durable.
// Without overwrite, it keeps a backup that has disks or writes which the new one does not account for.
func Save(ctx context.Context, client apiv1.BackupServiceClient, path string, overwrite bool) (summary Summary, err error) {
	err = atomicfile.ReplaceDurably(path, func(file *os.File) (err error) {
		saved := newInventory()
		if summary, err = writePages(ctx, client, file, saved); err != nil || overwrite {
			return err
		}
		return saved.checkCoverage(path)
	})
	return summary, err
}

// writePages fetches, compresses and decodes concurrently, since it must have the last page before etcd compacts their revision.
func writePages(ctx context.Context, client apiv1.BackupServiceClient, output io.Writer, saved *inventory) (summary Summary, err error) {
	group, ctx := errgroup.WithContext(ctx)
	unwritten, undecoded := make(chan *apiv1.RecordPage, maxQueuedPageCount), make(chan *apiv1.RecordPage, maxQueuedPageCount)
	group.Go(func() error {
		for page := range undecoded {
			_ = saved.addPage(page)
		}
		return nil
	})
	group.Go(func() error {
		defer close(undecoded)
		compressor := gzip.NewWriter(output)
		if _, err := fmt.Fprintf(compressor, headerFormat, FormatVersion); err != nil {
			return err
		}
		for page := range unwritten {
			if _, err := protodelim.MarshalTo(compressor, page); err != nil {
				return err
			}
			summary = Summary{page.Revision, summary.RecordCount + len(page.Records)}
			undecoded <- page
		}
		return compressor.Close()
	})
	group.Go(func() error {
		defer close(unwritten)
		for request := (&apiv1.ExportRecordsRequest{}); ; {
			page, err := client.ExportRecords(ctx, request)
			if err != nil {
				return err
			}
			select {
			case unwritten <- page:
			case <-ctx.Done():
				return ctx.Err()
			}
			if page.NextKey == "" {
				return nil
			}
			request = &apiv1.ExportRecordsRequest{Revision: page.Revision, NextKey: page.NextKey}
		}
	})
	err = group.Wait()
	return summary, err
}

// Read calls visit for each page. Only a nil result shows that the pages were intact and complete.
func Read(input io.Reader, visit func(*apiv1.RecordPage) error) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnknownFile, err)
	}
	reader := bufio.NewReader(decompressor)
	var version int
	if _, err := fmt.Fscanf(reader, headerFormat, &version); err != nil {
		return fmt.Errorf("%w: %w", errUnknownFile, err)
	}
	if version != FormatVersion {
		return fmt.Errorf("%w of this release: it has format version %d, expected %d", errUnknownFile, version, FormatVersion)
	}
	for isComplete := false; ; {
		page := &apiv1.RecordPage{}
		err := protodelim.UnmarshalOptions{MaxSize: maxPageBytes}.UnmarshalFrom(reader, page)
		if isComplete && errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the backup is truncated or corrupt: %w", err)
		}
		if err := visit(page); err != nil {
			return err
		}
		isComplete = page.NextKey == ""
	}
}
