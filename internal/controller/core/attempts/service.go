package attempts

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/core/archive"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/core/text"
	"drainless/internal/controller/record"
)

// maxClockSkew is the assumed difference between two leaders' clocks. It only bounds a scan.
const maxClockSkew = time.Minute

// Service is the log's part of the operator API.
type Service[A Attempt] struct{ log *Log[A] }

// GetService returns the log's part of the operator API.
func (l *Log[A]) GetService() Service[A] { return Service[A]{log: l} }

// NewMissingError reports that the attempt with id does not exist.
func NewMissingError(id uint64) error {
	return status.Errorf(codes.NotFound, "migration %s does not exist", text.FormatID(id))
}

// GetMigration implements the operator API.
func (service Service[A]) GetMigration(request *apiv1.GetMigrationRequest) (query apicall.Query[*apiv1.Migration], err error) {
	l := service.log
	if a, isResident := l.byID[request.Id]; isResident {
		return apicall.NewReadyQuery(l.config.BuildView(a)), nil
	}
	found := l.archives.Find(request.Id)
	if found == nil {
		return query, NewMissingError(request.Id)
	}
	query = apicall.NewReadyQuery[*apiv1.Migration](nil)
	query.AddArchived = func(_ *apiv1.Migration, readArchive archive.Reader) (*apiv1.Migration, error) {
		migrations, err := readArchive(found)
		if index := slices.IndexFunc(migrations, func(m *apiv1.Migration) bool { return m.Id == request.Id }); index >= 0 {
			return migrations[index], nil
		}
		return nil, cmp.Or(err, NewMissingError(request.Id))
	}
	return query, nil
}

// ListMigrations implements the operator API.
func (service Service[A]) ListMigrations(request *apiv1.ListMigrationsRequest) (query apicall.Query[*apiv1.ListMigrationsResponse], err error) {
	l := service.log
	scan, err := newPageScan(request)
	if err != nil {
		return query, err
	}
	index := &l.open
	var archives []*record.Archive
	if !request.OnlyOpen && (len(request.States) == 0 || slices.ContainsFunc(request.States, ownership.IsFinal)) {
		index = &l.resident
		archives = archive.FilterArchives(l.archives.Select(func(candidate *record.Archive) bool {
			return scan.OverlapsRange(candidate.FirstSequence, candidate.LastSequence)
		}), request)
	}
	iterate, startSequence := index.Ascend, scan.MinSequence
	if scan.IsDescending {
		iterate, startSequence = index.Descend, scan.MaxSequence
	}
	var views []*apiv1.Migration
	iterate(startSequence, func(sequence uint64, a A) bool {
		if !scan.OverlapsRange(sequence, sequence) {
			return false
		}
		if scan.Matches(a.GetRecord().Migration) {
			views = append(views, l.config.BuildView(a))
		}
		return len(views) < scan.MaxCount
	})
	query = apicall.NewReadyQuery(&apiv1.ListMigrationsResponse{Migrations: views})
	query.AddArchived = func(response *apiv1.ListMigrationsResponse, readArchive archive.Reader) (_ *apiv1.ListMigrationsResponse, err error) {
		if response.Migrations, err = scan.MergeArchives(response.Migrations, archives, readArchive); err != nil {
			return nil, err
		}
		if pageSize := scan.MaxCount - 1; len(response.Migrations) > pageSize {
			response.NextPageToken = strconv.FormatUint(response.Migrations[pageSize].Sequence, 10)
			response.Migrations = response.Migrations[:pageSize]
		}
		return response, nil
	}
	return query, nil
}

// newPageScan selects the attempts of the requested page, and the first one of the next page.
func newPageScan(request *apiv1.ListMigrationsRequest) (archive.Scan, error) {
	pageSize, err := apicall.GetPageSize(request.Page)
	scan := archive.Scan{
		MinSequence: request.AfterSequence, MaxSequence: math.MaxUint64, IsDescending: request.NewestFirst, MaxCount: pageSize + 1,
		Matches: func(m *apiv1.Migration) bool { return archive.MatchesFilter(m, request) },
	}
	token := request.Page.GetToken()
	if err != nil || token == "" {
		return scan, err
	}
	switch startSequence, err := strconv.ParseUint(token, 10, 64); {
	case err != nil:
		return scan, apicall.NewInvalidError("page token %.100q is not from a list of migrations", token)
	case scan.IsDescending:
		scan.MaxSequence = startSequence
	default:
		scan.MinSequence = startSequence
	}
	return scan, nil
}

// ListByRequest returns the views of the resident attempts of a request from requestUnixNs, and the archives that may have its others.
func (l *Log[A]) ListByRequest(requestID uint64, requestUnixNs int64) (views []*apiv1.Migration, archives []*record.Archive) {
	for a := range l.ScanLatest {
		migration := a.GetRecord().Migration
		isMatch := migration.RequestId == requestID
		if isMatch {
			views = append(views, l.config.BuildView(a))
		}
		if isMatch && migration.AttemptNumber <= 1 || !isMatch && migration.StartUnixNs <= requestUnixNs-int64(maxClockSkew) {
			break
		}
	}
	slices.Reverse(views)
	requestHash := record.HashRequestID(requestID)
	return views, l.archives.Select(func(candidate *record.Archive) bool { return candidate.HasFilterHash(requestHash) })
}
