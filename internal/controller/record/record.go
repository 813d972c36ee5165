// Package record defines the controller's persistent records and their keys.
package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/parallel"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

// The leader key carries the lowest version that can read every record. A state of
// OldestFormatVersion is also one of FormatVersion, and keeps the lower number until a
// Feature record raises it, so that controllers of both releases can lead during an upgrade.
const (
	OldestFormatVersion = 2
	// firstFeatureFormatVersion introduced Feature records.
	firstFeatureFormatVersion = 3
	records4FormatVersion     = 4
	FormatVersion             = 5
)

// GetFormatVersion returns the lowest version of a state that has key.
func GetFormatVersion(key string) uint32 {
	switch {
	case key == featurePrefix+feature.Records5.Name:
		return FormatVersion
	case key == featurePrefix+feature.Records4.Name:
		return records4FormatVersion
	case strings.HasPrefix(key, featurePrefix):
		return firstFeatureFormatVersion
	}
	return OldestFormatVersion
}

// CheckFormatVersion returns an error unless this program can read records of version.
func CheckFormatVersion(version uint32) error {
	if version < OldestFormatVersion || version > FormatVersion {
		return fmt.Errorf("the controller's records have format version %d, expected %d to %d", version, OldestFormatVersion, FormatVersion)
	}
	return nil
}

// Record is one value in etcd.
type Record interface {
	proto.Message
	// GetKey returns the key, without the cluster's prefix.
	GetKey() string
}

// Change is a new value for one key. A nil Value deletes the key.
type Change struct {
	Key   string
	Value []byte
}

// GetKey implements Record.
func (r *Host) GetKey() string { return "host/" + r.Name }

// GetKey implements Record.
func (r *Permit) GetKey() string {
	if r.IsHolderAgentless {
		return "permit/node/" + r.Holder
	}
	return "permit/host/" + r.Holder
}

// GetKey implements Record.
func (r *Revocation) GetKey() string { return "revocation/" + r.Role + "/" + r.Name }

// GetKey implements Record.
func (r *Vm) GetKey() string { return "vm/" + r.GetSpec().GetName() }

// GetKey implements Record.
func (r *Disk) GetKey() string { return "disk/" + r.Name }

// GetKey implements Record.
func (r *Store) GetKey() string { return "store/" + r.Name }

// GetKey implements Record.
func (r *Controller) GetKey() string { return "controller/" + r.Name }

// GetKey implements Record.
func (r *Attempt) GetKey() string { return formatKey("attempt", r.GetMigration().GetSequence()) }

// GetKey implements Record.
func (r *Archive) GetKey() string { return formatKey("archive", r.LastSequence) }

// GetKey implements Record.
func (r *ArchiveContent) GetKey() string { return formatKey("archivecontent", r.LastSequence) }

// GetKey implements Record.
func (r *Wave) GetKey() string { return formatKey("wave", r.GetDrain().GetId()) }

// GetKey implements Record.
func (r *WaveHost) GetKey() string {
	return formatKey("wavehost", r.WaveId) + "/" + r.GetHost().GetName()
}

// GetKey implements Record.
func (r *Request) GetKey() string { return formatKey("request", r.Id) }

// GetKey implements Record.
func (r *Tombstone) GetKey() string { return formatKey("tombstone", r.Id) }

const featurePrefix = "feature/"

// GetKey implements Record.
func (r *Feature) GetKey() string { return featurePrefix + r.Name }

func formatKey(kind string, number uint64) string { return fmt.Sprintf("%s/%016x", kind, number) }

var constructors = map[string]func() Record{
	"archive":        func() Record { return &Archive{} },
	"archivecontent": func() Record { return &ArchiveContent{} },
	"attempt":        func() Record { return &Attempt{} },
	"controller":     func() Record { return &Controller{} },
	"cuttombstone":   func() Record { return &CutTombstone{} },
	"diskclone":      func() Record { return &DiskClone{} },
	"snapshot":       func() Record { return &Snapshot{} },
	"disk":           func() Record { return &Disk{} },
	"feature":        func() Record { return &Feature{} },
	"host":           func() Record { return &Host{} },
	"permit":         func() Record { return &Permit{} },
	"request":        func() Record { return &Request{} },
	"revocation":     func() Record { return &Revocation{} },
	"store":          func() Record { return &Store{} },
	"tombstone":      func() Record { return &Tombstone{} },
	"vm":             func() Record { return &Vm{} },
	"wave":           func() Record { return &Wave{} },
	"wavehost":       func() Record { return &WaveHost{} },
}

// Encode returns the change that stores value.
func Encode(value Record) Change {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(value)
	if err != nil {
		panic(err) // Every string was validated by a protobuf decoder or by pki.
	}
	return Change{Key: value.GetKey(), Value: compressValue(value, data)}
}

// Decode parses the value of key.
func Decode(key string, data []byte) (Record, error) {
	kind, _, _ := strings.Cut(key, "/")
	construct := constructors[kind]
	if construct == nil {
		return nil, fmt.Errorf("record %q has an unknown kind", key)
	}
	value := construct()
	data, err := decompressValue(data)
	if err == nil {
		err = proto.Unmarshal(data, value)
	}
	if err == nil {
		err = validate(key, value)
		dropUnknownOptions(value)
	}
	if err != nil {
		return nil, fmt.Errorf("decode record %q: %w", key, err)
	}
	return value, nil
}

// dropUnknownOptions removes what earlier releases have stored from a request unchecked. It can make a write too large for etcd.
func dropUnknownOptions(value Record) {
	var messages []proto.Message
	switch value := value.(type) {
	case *Vm:
		messages = append(messages, value.Move.GetOptions())
	case *Wave:
		messages = append(messages, value.Policy, value.Policy.GetOptions(), value.Drain.GetOptions())
	}
	for _, message := range messages {
		if len(message.ProtoReflect().GetUnknown()) > 0 {
			message.ProtoReflect().SetUnknown(nil)
		}
	}
}

func validate(key string, value Record) error {
	if value.GetKey() != key {
		return fmt.Errorf("the value belongs to key %q", value.GetKey())
	}
	switch value := value.(type) {
	case *Feature:
		if !slices.Contains(feature.ListNames(), value.Name) {
			return errors.New("this controller lacks the feature, which the cluster has enabled; upgrade it")
		}
	case *Vm:
		if value.Spec == nil || value.IsActive && value.Owner == nil {
			return errors.New("the VM has no spec, or is active without an owner")
		}
	case *Snapshot:
		if len(value.Disks) == 0 {
			return errors.New("the snapshot has no disk")
		}
	case *Attempt:
		if value.Migration == nil {
			return errors.New("the attempt has no migration")
		}
	case *Archive:
		if len(value.AttemptIds) == 0 || value.FirstSequence > value.LastSequence || !slices.IsSorted(value.FilterHashes) {
			return errors.New("the archive has no attempt_ids, a first_sequence above its last_sequence, or unsorted filter_hashes")
		}
	case *Wave:
		if value.Drain == nil {
			return errors.New("the wave has no drain")
		}
	case *WaveHost:
		if phase := value.Host.GetPhase(); phase < apiv1.WaveHostPhase_WAVE_HOST_PHASE_QUEUED || phase > apiv1.WaveHostPhase_WAVE_HOST_PHASE_SKIPPED {
			return fmt.Errorf("the host has the unknown phase %d", phase)
		}
	case *Disk:
		for index, segment := range value.Segments {
			if len(segment.Members) != vdisk.ReplicaCount {
				return fmt.Errorf("segment %d has %d members, expected %d", index, len(segment.Members), vdisk.ReplicaCount)
			}
		}
	}
	return nil
}

// DecodeLeadership parses the value of the leader key.
func DecodeLeadership(data []byte) (*Leadership, error) {
	leadership := &Leadership{}
	if err := proto.Unmarshal(data, leadership); err != nil {
		return nil, fmt.Errorf("decode the leader key: %w", err)
	}
	if err := CheckFormatVersion(leadership.FormatVersion); err != nil {
		return nil, err
	}
	return leadership, nil
}

// Select returns the records of type T.
func Select[T Record](records []Record) []T {
	parts := make([][]T, parallel.CountParts(len(records)))
	parallel.RunParts(len(parts), func(part int) {
		var selected []T
		start, end := parallel.GetRange(part, len(parts), len(records))
		for _, value := range records[start:end] {
			if value, ok := value.(T); ok {
				selected = append(selected, value)
			}
		}
		parts[part] = selected
	})
	return slices.Concat(parts...)
}
