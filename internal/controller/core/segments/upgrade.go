package segments

// dropMergedExactState undoes the assumption of releases 0.3.0 and 0.4.0 that the merged state of an earlier one was
// exact. It may have a member's position from before a lost owner. Only MergeStoreState sets ExactVersions.
func (d *Disk) dropMergedExactState() {
	if len(d.StoreState) > 0 && len(d.ExactVersions) == 0 {
		d.ExactStoreState, d.IsStoreStateExact, d.ExactGrantNumber = nil, false, 0
	}
}
