package record

// MarkRestored notes in a record from a backup what may have changed since, and reports whether there is any such thing.
func MarkRestored(value Record) bool {
	switch value := value.(type) {
	case *Vm:
		value.Staleness, value.NeedsManualStart = max(value.Staleness, Staleness_STALENESS_POSSIBLE), true
		if !value.Stop.GetForce() {
			value.Stop = nil // The guest may have ignored it, and the stop was then withdrawn.
		}
	case *Disk:
		value.IsRestored = true
	case *Host:
		value.IsConfirmedDown, value.IsConfirmationRestored = value.IsRemoved, false
	case *Store:
		value.IsConfirmedDown = false
	default:
		return false
	}
	return true
}
