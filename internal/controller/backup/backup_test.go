package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

// twoPageClient has one record on each of two pages.
type twoPageClient struct{ secondPageError error }

func (c twoPageClient) ExportRecords(_ context.Context, request *apiv1.ExportRecordsRequest, _ ...grpc.CallOption) (*apiv1.RecordPage, error) {
	if request.Revision == 0 {
		return &apiv1.RecordPage{Revision: 7, Records: []*apiv1.ExportedRecord{{Key: "a"}}, NextKey: "b"}, nil
	}
	return &apiv1.RecordPage{Revision: request.Revision, Records: []*apiv1.ExportedRecord{{Key: request.NextKey}}}, c.secondPageError
}

func readKeys(data []byte) (keys []string, err error) {
	err = Read(bytes.NewReader(data), func(page *apiv1.RecordPage) error {
		for _, entry := range page.Records {
			keys = append(keys, entry.Key)
		}
		return nil
	})
	return keys, err
}

func TestOnlyACompleteBackupIsSavedOrRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	summary, err := Save(t.Context(), twoPageClient{}, path, false)
	require.NoError(t, err)
	require.Equal(t, Summary{Revision: 7, RecordCount: 2}, summary)
	_, err = Save(t.Context(), twoPageClient{errors.New("no quorum")}, path, false)
	require.ErrorContains(t, err, "no quorum")

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	keys, err := readKeys(data)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, keys)
	for length := range data {
		_, err := readKeys(data[:length])
		require.Error(t, err, "the first %d bytes", length)
	}
	data[len(data)-5] ^= 1
	_, err = readKeys(data)
	require.ErrorContains(t, err, "checksum")
}

// leaderKeyClient has a leader key, and no record.
type leaderKeyClient struct{ leadership *record.Leadership }

func (c leaderKeyClient) ExportRecords(context.Context, *apiv1.ExportRecordsRequest, ...grpc.CallOption) (*apiv1.RecordPage, error) {
	encoded, err := proto.Marshal(c.leadership)
	return &apiv1.RecordPage{Leadership: encoded}, err
}

func TestBackupWithLaterWritesIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	saveBackup := func(term uint64, lineage *record.Lineage, overwrite bool) error {
		_, err := Save(t.Context(), leaderKeyClient{&record.Leadership{FormatVersion: record.FormatVersion, Term: term, Lineage: lineage}}, path, overwrite)
		return err
	}
	for name, test := range map[string]struct {
		lineage   *record.Lineage
		isRefused bool
	}{
		"a failover":                     {&record.Lineage{RecordsId: 1, WriteCount: 9, TermStarts: []*record.TermStart{{Term: 20, WriteCount: 5}}}, false},
		"a rollback":                     {&record.Lineage{RecordsId: 1, WriteCount: 9, TermStarts: []*record.TermStart{{Term: 20, WriteCount: 4}}}, true},
		"a restore":                      {&record.Lineage{RecordsId: 3, AcceptedTerm: 20}, false},
		"a restore of this backup":       {&record.Lineage{RecordsId: 3, AcceptedTerm: 20, Parent: &record.Lineage{RecordsId: 1, TermStarts: []*record.TermStart{{Term: 15, WriteCount: 5}}}}, false},
		"a restore of an earlier backup": {&record.Lineage{RecordsId: 3, AcceptedTerm: 20, Parent: &record.Lineage{RecordsId: 1, TermStarts: []*record.TermStart{{Term: 15, WriteCount: 4}}}}, true},
		"a restore of other records":     {&record.Lineage{RecordsId: 3, AcceptedTerm: 20, Parent: &record.Lineage{RecordsId: 2}}, true},
		"other records":                  {&record.Lineage{RecordsId: 3}, true},
		"an earlier release":             {nil, false},
	} {
		require.NoError(t, saveBackup(10, &record.Lineage{RecordsId: 1, WriteCount: 5}, true), name)
		require.Equal(t, test.isRefused, saveBackup(20, test.lineage, false) != nil, name)
	}
	require.NoError(t, saveBackup(10, &record.Lineage{RecordsId: 1, WriteCount: 5}, true))
	afterTwoConfirmations := &record.Lineage{RecordsId: 5, AcceptedTerm: 30, Parent: &record.Lineage{RecordsId: 3}}
	require.ErrorContains(t, saveBackup(30, afterTwoConfirmations, false), "cannot tell")
}

func TestFileThatIsNoBackupIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	for contents, isRefused := range map[string]bool{"": false, "the export of a disk": true} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err := Save(t.Context(), twoPageClient{}, path, false)
		require.Equal(t, isRefused, errors.Is(err, errUnknownFile), "%q: %v", contents, err)
		_, err = Save(t.Context(), twoPageClient{}, path, true)
		require.NoError(t, err)
	}
}

func FuzzRead(f *testing.F) {
	var valid bytes.Buffer
	_, err := writePages(f.Context(), twoPageClient{}, &valid, newInventory())
	require.NoError(f, err)
	f.Add(valid.Bytes())
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = readKeys(data) })
}
