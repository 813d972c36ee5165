package cluster

import (
	"cmp"
	"time"

	"drainless/internal/platform/settings"
	"drainless/internal/testing/fault"
)

// Settings define a supervised cluster.
type Settings struct {
	Size Size `json:"size"`
	// BasePort is zero until the first start has selected it.
	BasePort         int    `json:"base_port"`
	HistoryDirectory string `json:"history_directory"`
	ImageDirectory   string `json:"image_directory"`
	// Bridge is the bridge of every host's network "public", or empty.
	Bridge         string        `json:"bridge"`
	StorageLatency time.Duration `json:"storage_latency_ns"`
	// IndexCacheSize is zero for the store nodes' default.
	IndexCacheSize settings.ByteCount `json:"index_cache_bytes,omitzero"`
}

// Validate returns an error that names the first invalid value.
func (s Settings) Validate() error {
	_, err := NewPlan(s.Size, cmp.Or(s.BasePort, firstAutomaticPort), nil)
	return cmp.Or(err, s.getFaults().Validate())
}

func (s Settings) getFaults() fault.Settings {
	return fault.Settings{Storage: fault.StorageLatency{Latency: s.StorageLatency}}
}

func (s Settings) listStoreFlags() []string {
	if s.IndexCacheSize == 0 {
		return nil
	}
	return []string{"--index-cache-size=" + s.IndexCacheSize.String()}
}

func (s Settings) listHostFlags() []string {
	flags := []string{"--image-directory=" + s.ImageDirectory}
	if s.Bridge != "" {
		flags = append(flags, "--network=public=bridge:"+s.Bridge)
	}
	return flags
}
