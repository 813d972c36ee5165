package spec

import "fmt"

// Limits of a stand-in guest.
const (
	MaxMemoryBytes  = 1 << 40
	MaxDiskCount    = 16
	MaxQueueCount   = 64
	MaxQueueDepth   = 1024
	MaxRequestBytes = 1 << 20

	maxDiskBytes      = 1 << 50
	maxDirtyRate      = 1 << 40
	maxIOPS           = 1e7
	maxBurstFactor    = 1e6
	maxBlockSizeCount = MaxRequestBytes / BlockBytes
	maxWeight         = 1e18
	maxZipfSkew       = 1e6
)

// FieldError reports an impossible value.
type FieldError struct {
	// Field is the key that a scenario file uses for the value.
	Field  string
	Reason string
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Reason }

func newFieldError(field, format string, arguments ...any) error {
	return &FieldError{Field: field, Reason: fmt.Sprintf(format, arguments...)}
}

// Validate returns a *FieldError if a guest cannot run the machine.
func (m *Machine) Validate() error {
	if m.MemoryBytes == 0 || m.MemoryBytes%PageBytes != 0 || m.MemoryBytes > MaxMemoryBytes {
		return newFieldError("memory", "%d bytes is not a multiple of 4 KiB between 4 KiB and 1 TiB", m.MemoryBytes)
	}
	if len(m.Disks) == 0 || len(m.Disks) > MaxDiskCount {
		return newFieldError("disks", "%d is not between 1 and %d", len(m.Disks), MaxDiskCount)
	}
	if err := m.Workload.validate(); err != nil {
		return err
	}
	for _, disk := range m.Disks {
		if err := disk.validate(m.Workload.getMaxRequestBytes()); err != nil {
			return err
		}
	}
	_, err := NewLayout(m)
	return err
}

func (d Disk) validate(maxRequestBytes uint32) error {
	switch {
	case d.SizeBytes == 0 || d.SizeBytes%BlockBytes != 0 || d.SizeBytes > maxDiskBytes:
		return newFieldError("disk_size", "%d bytes is not a multiple of 4 KiB between 4 KiB and 1 PiB", d.SizeBytes)
	case d.SizeBytes < uint64(maxRequestBytes):
		return newFieldError("disk_size", "%d bytes is less than the largest block size, %d bytes", d.SizeBytes, maxRequestBytes)
	case d.QueueCount == 0 || d.QueueCount > MaxQueueCount:
		return newFieldError("queues", "%d is not between 1 and %d", d.QueueCount, MaxQueueCount)
	case d.QueueDepth == 0 || d.QueueDepth > MaxQueueDepth:
		return newFieldError("queue_depth", "%d is not between 1 and %d", d.QueueDepth, MaxQueueDepth)
	}
	return nil
}

func (w *Workload) validate() error {
	switch {
	case w.DirtyBytesPerSecond > maxDirtyRate:
		return newFieldError("dirty_rate", "%d bytes per second is more than 1 TiB", w.DirtyBytesPerSecond)
	case !isWithin(w.IOPS, 0, maxIOPS):
		return newFieldError("iops", "%v is not between 0 and %.0f", w.IOPS, maxIOPS)
	case !isWithin(w.FlushRatio, 0, 1):
		return newFieldError("flush_ratio", "%v is not between 0 and 1", w.FlushRatio)
	case !isWithin(w.ReadRatio, 0, 1):
		return newFieldError("read_ratio", "%v is not between 0 and 1", w.ReadRatio)
	case w.Access != AccessUniform && w.Access != AccessZipf && w.Access != AccessSequential:
		return newFieldError("access", "pattern %q is not uniform, zipf or sequential", w.Access)
	case w.Access == AccessZipf && !isPositive(w.ZipfSkew, maxZipfSkew):
		return newFieldError("access", "skew %v is not above 0 and at most %.0f", w.ZipfSkew, maxZipfSkew)
	case len(w.BlockSizes) == 0 || len(w.BlockSizes) > maxBlockSizeCount:
		return newFieldError("block_sizes", "%d sizes is not between 1 and %d", len(w.BlockSizes), maxBlockSizeCount)
	}
	var totalWeight float64
	for _, size := range w.BlockSizes {
		if size.SizeBytes == 0 || size.SizeBytes%BlockBytes != 0 || size.SizeBytes > MaxRequestBytes {
			return newFieldError("block_sizes", "%d bytes is not a multiple of 4 KiB between 4 KiB and 1 MiB", size.SizeBytes)
		}
		if !isWithin(size.Weight, 0, maxWeight) {
			return newFieldError("block_sizes", "weight %v is not between 0 and %v", size.Weight, maxWeight)
		}
		totalWeight += size.Weight
	}
	if totalWeight == 0 {
		return newFieldError("block_sizes", "every weight is 0")
	}
	return w.Burst.validate()
}

func (b Burst) validate() error {
	switch {
	case b == Burst{}:
		return nil
	case b.Length <= 0 || b.Length > b.Every:
		return newFieldError("burst", "length %v is not above 0 and at most every, %v", b.Length, b.Every)
	case !isPositive(b.Factor, maxBurstFactor):
		return newFieldError("burst", "factor %v is not above 0 and at most %.0f", b.Factor, maxBurstFactor)
	}
	return nil
}

func (w *Workload) getMaxRequestBytes() uint32 {
	var maxBytes uint32
	for _, size := range w.BlockSizes {
		maxBytes = max(maxBytes, size.SizeBytes)
	}
	return maxBytes
}

// isWithin and isPositive are false for NaN.
func isWithin(value, low, high float64) bool { return value >= low && value <= high }
func isPositive(value, high float64) bool    { return value > 0 && value <= high }
