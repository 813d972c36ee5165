package segments

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/controller/record"
)

type clockEnvironment struct{ Environment }

func (clockEnvironment) GetTime() time.Time { return time.Unix(1, 0) }

func (clockEnvironment) Schedule(time.Time, func()) {}

func TestReplacedVoterThatIsAnAbsentLearnerIsStillAwaited(t *testing.T) {
	m := NewIndex(nil).NewManager(Config{Environment: clockEnvironment{}}, []*record.Store{{Name: "a"}, {Name: "b"}, {Name: "c"}})
	previous := &record.Member{Store: "a", Incarnation: 1}
	g := &group{segmentID: segmentID{disk: &Disk{Disk: &record.Disk{}}}, Segment: &record.Segment{
		Members: []*record.Member{{Store: "a", Incarnation: 2}, {Store: "b", Incarnation: 3}, {Store: "c", Incarnation: 4}},
		Learner: previous, ReplacedVoters: []*record.Member{previous},
	}}
	for index, name := range []string{"a", "b", "c", "a"} {
		g.replicas[index] = replica{group: g, store: m.GetOrAddStore(name), index: uint8(index)}
	}
	require.Contains(t, m.listAbsentDirectories(g), previous)
}

func (clockEnvironment) CountHosts() int { return 0 }
