package cluster

import (
	"cmp"
	"time"

	"drainless/internal/testing/fault"
)

// Settings define a supervised cluster.
type Settings struct {
	Size Size `json:"size"`
	// BasePort is zero until the first start has selected it.
	BasePort         int           `json:"base_port"`
	HistoryDirectory string        `json:"history_directory"`
	ImageDirectory   string        `json:"image_directory"`
	StorageLatency   time.Duration `json:"storage_latency_ns"`
}

// Validate returns an error that names the first invalid value.
func (s Settings) Validate() error {
	_, err := NewPlan(s.Size, cmp.Or(s.BasePort, firstAutomaticPort), nil)
	return cmp.Or(err, s.getFaults().Validate())
}

func (s Settings) getFaults() fault.Settings {
	return fault.Settings{Storage: fault.StorageLatency{Latency: s.StorageLatency}}
}
