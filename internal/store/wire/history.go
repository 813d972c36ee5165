package wire

// MaxBootCount bounds a BootHistory.
const MaxBootCount = 64

// BootRecord is one process of a store node.
type BootRecord struct {
	// Boot is the Position.Boot of the process.
	Boot uint64
	// End is the last log position of the process, or zero while it runs.
	End uint64
}

// GetBootCount returns the number of the process among those of its disk.
func (r BootRecord) GetBootCount() uint64 { return r.Boot >> 32 }

// BootHistory has the processes of one disk, oldest first. The last is the running one.
// With MaxBootCount entries, it may lack any of the earlier ones.
type BootHistory []BootRecord

// PositionState tells whether a disk has had a position.
type PositionState uint8

const (
	// PositionPresent means that the disk has everything up to the position.
	PositionPresent PositionState = iota
	// PositionMissing means that the disk is an older copy.
	PositionMissing
	// PositionUnknown means that the history no longer has the position's boot.
	PositionUnknown
)

// CheckPosition looks up a log position that the process boot has sent.
func (h BootHistory) CheckPosition(boot, log uint64) PositionState {
	bootCount := BootRecord{Boot: boot}.GetBootCount()
	for index, record := range h {
		isWithinEnd := index == len(h)-1 || log <= record.End
		switch {
		case record.Boot == boot && isWithinEnd:
			return PositionPresent
		case record.GetBootCount() > bootCount && isWithinEnd && len(h) == MaxBootCount:
			return PositionUnknown
		case record.GetBootCount() >= bootCount:
			return PositionMissing
		}
	}
	return PositionMissing
}
