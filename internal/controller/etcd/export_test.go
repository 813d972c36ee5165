package etcd

// SetPageSize replaces loadPageSize.
func (e *Election) SetPageSize(size int64) { e.pageSize = size }
