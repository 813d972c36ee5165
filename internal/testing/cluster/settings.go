package cluster

import (
	"cmp"
	"strings"
	"time"

	"drainless/internal/agent/network"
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
	// Network is the --network of every host, or empty.
	Network string `json:"network"`
}

// Validate returns an error that names the first invalid value.
func (s Settings) Validate() error {
	_, err := NewPlan(s.Size, cmp.Or(s.BasePort, firstAutomaticPort), nil)
	return cmp.Or(err, s.getFaults().Validate(), s.validateNetwork())
}

func (s Settings) validateNetwork() error {
	if s.Network == "" {
		return nil
	}
	name, definition, _ := strings.Cut(s.Network, "=")
	_, err := network.ParseNetworks(map[string]string{name: definition})
	return err
}

func (s Settings) listHostFlags() []string {
	flags := []string{"--image-directory=" + s.ImageDirectory}
	if s.Network != "" {
		flags = append(flags, "--network="+s.Network)
	}
	return flags
}

func (s Settings) getFaults() fault.Settings {
	return fault.Settings{Storage: fault.StorageLatency{Latency: s.StorageLatency}}
}
