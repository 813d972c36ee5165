package record

// MarkRestored notes in a record from a backup what may have changed since, and reports whether there is any such thing.
func MarkRestored(value Record) bool {
	switch value := value.(type) {
	case *Vm:
		value.Staleness = max(value.Staleness, Staleness_STALENESS_POSSIBLE)
	case *Disk:
		value.IsRestored = true
	case *Host:
		value.IsConfirmationRestored = value.IsConfirmedDown
	default:
		return false
	}
	return true
}
