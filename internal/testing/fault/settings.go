package fault

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"drainless/internal/testing/fault/faultpb"
)

// maxDelay bounds each configured duration, so that their sums cannot overflow.
const maxDelay = 24 * time.Hour

// Settings are all the faults of one node. The zero value has none.
type Settings struct {
	// Seed is mixed with the node's name to seed the storage delays.
	Seed    uint64
	Storage StorageLatency
	// Links may name a peer more than once: the longest delay and any partition apply.
	Links []LinkFault
}

// StorageLatency is the delay of each request on a store node: Latency plus,
// with TailProbability, a uniform draw between TailMin and TailMax.
type StorageLatency struct {
	Latency         time.Duration
	TailProbability float64
	TailMin         time.Duration
	TailMax         time.Duration
}

// LinkFault applies to the bytes that a node receives from Peer. To affect
// both directions, set one on each of the two nodes.
type LinkFault struct {
	Peer string
	// Delay applies to the bytes that arrive while the fault is set. They keep it
	// after the fault is lifted, and later bytes wait behind them.
	Delay time.Duration
	// IsPartitioned holds all bytes, and the end of the stream, until it is lifted.
	IsPartitioned bool
}

// Validate returns an error that names the first invalid value.
func (s Settings) Validate() error {
	storage := s.Storage
	switch {
	case storage.Latency < 0 || storage.Latency > maxDelay:
		return fmt.Errorf("storage latency is %s, expected 0 to %s", storage.Latency, maxDelay)
	case !(storage.TailProbability >= 0 && storage.TailProbability <= 1):
		return fmt.Errorf("storage tail probability is %v, expected 0 to 1", storage.TailProbability)
	case storage.TailMin < 0 || storage.TailMin > storage.TailMax || storage.TailMax > maxDelay:
		return fmt.Errorf("storage tail is %s to %s, expected an interval within 0 to %s", storage.TailMin, storage.TailMax, maxDelay)
	}
	for _, link := range s.Links {
		if link.Delay < 0 || link.Delay > maxDelay {
			return fmt.Errorf("delay from peer %q is %s, expected 0 to %s", link.Peer, link.Delay, maxDelay)
		}
	}
	return nil
}

// String returns the settings as the JSON that ParseSettings and --fault-settings accept.
func (s Settings) String() string { return protojson.MarshalOptions{}.Format(s.encodeMessage()) }

// ParseSettings decodes a FaultSettings message in JSON.
func ParseSettings(text string) (Settings, error) {
	var message faultpb.FaultSettings
	if err := protojson.Unmarshal([]byte(text), &message); err != nil {
		return Settings{}, err
	}
	settings := decodeSettings(&message)
	return settings, settings.Validate()
}

func (s Settings) encodeMessage() *faultpb.FaultSettings {
	message := &faultpb.FaultSettings{
		Seed:                   s.Seed,
		StorageLatencyNs:       int64(s.Storage.Latency),
		StorageTailProbability: s.Storage.TailProbability,
		StorageTailMinNs:       int64(s.Storage.TailMin),
		StorageTailMaxNs:       int64(s.Storage.TailMax),
	}
	for _, link := range s.Links {
		message.Links = append(message.Links, &faultpb.FaultLink{Peer: link.Peer, DelayNs: int64(link.Delay), IsPartitioned: link.IsPartitioned})
	}
	return message
}

func decodeSettings(message *faultpb.FaultSettings) Settings {
	settings := Settings{Seed: message.Seed, Storage: StorageLatency{
		Latency:         time.Duration(message.StorageLatencyNs),
		TailProbability: message.StorageTailProbability,
		TailMin:         time.Duration(message.StorageTailMinNs),
		TailMax:         time.Duration(message.StorageTailMaxNs),
	}}
	for _, link := range message.Links {
		settings.Links = append(settings.Links, LinkFault{Peer: link.Peer, Delay: time.Duration(link.DelayNs), IsPartitioned: link.IsPartitioned})
	}
	return settings
}
