package core

import (
	"strconv"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
)

const maxAuditEntryCount = 100_000

func loadAuditHead(records []record.Record) *record.AuditHead {
	return append(selectRecords[*record.AuditHead](records), &record.AuditHead{})[0]
}

// SaveAuditEntry adds entry to the audit log and sets its sequence, or updates it if it has one.
// It does nothing while a controller of an earlier release could not read the record.
func (c *Core) SaveAuditEntry(entry *apiv1.AuditEntry) {
	if !c.isFeatureEnabled(feature.Records3) {
		return
	}
	if entry.Sequence == 0 {
		c.auditHead.LastSequence++
		entry.Sequence = c.auditHead.LastSequence
		c.save(c.auditHead)
		if entry.Sequence > maxAuditEntryCount {
			c.deleteRecord(record.NewAuditKey(entry.Sequence - maxAuditEntryCount))
		}
	}
	if entry.Sequence >= c.getFirstAuditSequence() {
		c.save(&record.Audit{Entry: entry})
	}
	c.endGroup()
}

func (c *Core) getFirstAuditSequence() uint64 {
	return max(c.auditHead.LastSequence, maxAuditEntryCount) - maxAuditEntryCount + 1
}

// AuditPage is the entries from FirstSequence to before EndSequence. Only etcd has their contents.
type AuditPage struct {
	FirstSequence, EndSequence uint64
	NextToken                  string
}

// FindAuditPage returns the entries that page selects, counting from the newest.
func (c *Core) FindAuditPage(page *apiv1.Page) (*AuditPage, error) {
	pageSize, err := getPageSize(page)
	if err != nil {
		return nil, err
	}
	result := &AuditPage{FirstSequence: c.getFirstAuditSequence(), EndSequence: c.auditHead.LastSequence + 1}
	if token := page.GetToken(); token != "" {
		if result.EndSequence, err = strconv.ParseUint(token, 10, 64); err != nil {
			return nil, newInvalidError("the page token is %.100q, expected the next_page_token of an earlier response", token)
		}
	}
	if result.EndSequence > result.FirstSequence+uint64(pageSize) {
		result.FirstSequence = result.EndSequence - uint64(pageSize)
		result.NextToken = strconv.FormatUint(result.FirstSequence, 10)
	}
	return result, nil
}
