// Package spec defines a stand-in guest: its configuration file, the limits on
// it, and the layout of its memory.
package spec

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"time"
)

// PageBytes is the unit of guest memory and of dirty tracking. BlockBytes is
// the unit of disk requests; one block fills one page.
const (
	PageBytes  = 4096
	BlockBytes = PageBytes
)

// Access is an access pattern.
type Access string

// The access patterns.
const (
	AccessUniform    Access = "uniform"
	AccessZipf       Access = "zipf"
	AccessSequential Access = "sequential"
)

// Machine is the part of the configuration that all copies of a VM share.
type Machine struct {
	MemoryBytes uint64   `json:"memory_bytes"`
	Disks       []Disk   `json:"disks"`
	Workload    Workload `json:"workload"`
}

// Disk is one virtio-blk device.
type Disk struct {
	ID         uint64 `json:"id"`
	SizeBytes  uint64 `json:"size_bytes"`
	QueueCount uint32 `json:"queue_count"`
	QueueDepth uint32 `json:"queue_depth"`
}

// GetBlockCount returns the size of the disk in blocks.
func (d Disk) GetBlockCount() uint64 { return d.SizeBytes / BlockBytes }

// GetSlotCount returns how many requests the disk can have in flight.
func (d Disk) GetSlotCount() uint64 { return uint64(d.QueueCount) * uint64(d.QueueDepth) }

// GetRingSize returns QueueDepth rounded up to a power of two.
func (d Disk) GetRingSize() uint32 { return 1 << bits.Len32(d.QueueDepth-1) }

// Workload is what the guest does.
type Workload struct {
	Seed                uint64 `json:"seed"`
	DirtyBytesPerSecond uint64 `json:"dirty_bytes_per_second"`
	// IOPS is the open-loop rate of the whole VM. Zero selects a closed loop.
	IOPS         float64     `json:"iops"`
	Burst        Burst       `json:"burst"`
	FlushRatio   float64     `json:"flush_ratio"`
	ReadRatio    float64     `json:"read_ratio"`
	BlockSizes   []BlockSize `json:"block_sizes"`
	Access       Access      `json:"access"`
	ZipfSkew     float64     `json:"zipf_skew"`
	Prefill      bool        `json:"prefill"`
	WaitForStart bool        `json:"wait_for_start"`
}

// Burst multiplies the arrival rate by Factor for Length out of Every. The zero
// value means no bursts.
type Burst struct {
	Every  time.Duration `json:"every_ns"`
	Length time.Duration `json:"length_ns"`
	Factor float64       `json:"factor"`
}

// BlockSize is a request size and its relative frequency.
type BlockSize struct {
	SizeBytes uint32  `json:"size_bytes"`
	Weight    float64 `json:"weight"`
}

// Config is the configuration of one guest process.
type Config struct {
	Machine     Machine  `json:"machine"`
	VMID        uint64   `json:"vm_id"`
	VMName      string   `json:"vm_name"`
	Host        string   `json:"host"`
	GrantNumber uint32   `json:"grant_number"`
	IsIncoming  bool     `json:"is_incoming"`
	DiskSockets []string `json:"disk_sockets"`
	// HistoryDirectory is empty if the guest records no history.
	HistoryDirectory string `json:"history_directory"`
}

const (
	configVersion = 1
	// MaxConfigBytes bounds an encoded Config.
	MaxConfigBytes = 1 << 20
)

type configFile struct {
	Version int `json:"version"`
	Config
}

// Encode returns the configuration as versioned JSON.
func (c *Config) Encode() ([]byte, error) {
	return json.Marshal(configFile{Version: configVersion, Config: *c})
}

// DecodeConfig parses and validates the result of Encode.
func DecodeConfig(encoded []byte) (*Config, error) {
	if len(encoded) > MaxConfigBytes {
		return nil, fmt.Errorf("guest configuration exceeds %d bytes", MaxConfigBytes)
	}
	var file configFile
	if err := json.Unmarshal(encoded, &file); err != nil {
		return nil, fmt.Errorf("decode guest configuration: %w", err)
	}
	if file.Version != configVersion {
		return nil, fmt.Errorf("guest configuration has version %d, expected %d", file.Version, configVersion)
	}
	return &file.Config, file.Validate()
}

// Validate returns an error if a guest cannot run with the configuration.
func (c *Config) Validate() error {
	if len(c.DiskSockets) != len(c.Machine.Disks) {
		return fmt.Errorf("%d disk sockets were given for %d disks", len(c.DiskSockets), len(c.Machine.Disks))
	}
	return c.Machine.Validate()
}
