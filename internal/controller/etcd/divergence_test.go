package etcd

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnEntryOfTheSameClusterCanBeGivenUp(t *testing.T) {
	member := startSingleMember(t)
	log, err := readStoredLog(member.config)
	require.NoError(t, err)
	isGivenUp := func(entry committedEntry) bool {
		encoded, err := json.Marshal(entry)
		require.NoError(t, err)
		query := url.Values{committedParameter: {string(encoded)}}
		return member.etcd.lacksCommittedEntry(member.config, httptest.NewRequestWithContext(t.Context(), http.MethodGet, statePath+"?"+query.Encode(), nil))
	}
	later := log.Committed
	later.Term, later.Index = later.Term+1, later.Index+1000
	require.True(t, isGivenUp(later))
	later.ClusterID++
	require.False(t, isGivenUp(later))
}
