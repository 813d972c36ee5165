package controller_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
)

func TestAuditLogSurvivesAFailoverAndOmitsConsoleInput(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.createVMs(1, 1)
	names := listHostNames(1)
	require.NoError(t, getError(c.client.CordonHosts(c.ctx, &apiv1.CordonHostsRequest{RequestId: 7, Names: names})))
	for range 2 {
		request := &apiv1.ControlGuestRequest{RequestId: 8, Name: "absent", Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: []byte("password")}
		require.Error(t, getError(c.client.ControlGuest(c.ctx, request)))
	}
	c.findLeader().kill()
	require.NoError(t, getError(c.client.UncordonHosts(c.ctx, &apiv1.UncordonHostsRequest{RequestId: 9, Names: names})))

	var lines []string
	for page := (&apiv1.Page{Size: 3}); ; {
		response, err := c.client.ListAuditEntries(c.ctx, &apiv1.ListAuditEntriesRequest{Page: page})
		require.NoError(t, err)
		for _, entry := range response.Entries {
			require.Equal(t, c.client.GetTransport().Identity().Name, entry.Operator)
			lines = append(lines, fmt.Sprint(entry.Method, " ", entry.Code, " ", entry.Request))
		}
		if page.Token = response.NextPageToken; page.Token == "" {
			break
		}
	}
	require.Len(t, lines, 4)
	require.Equal(t, []string{
		fmt.Sprintf(`UncordonHosts OK {"request_id":"9","names":%q}`, names),
		`ControlGuest NotFound {"name":"absent","action":"GUEST_ACTION_WRITE_CONSOLE","request_id":"8"}`,
		fmt.Sprintf(`CordonHosts OK {"request_id":"7","names":%q}`, names),
	}, lines[:3])
	require.Contains(t, lines[3], "CreateVm OK")
	require.Equal(t, codes.InvalidArgument, status.Code(getError(c.client.ListAuditEntries(c.ctx, &apiv1.ListAuditEntriesRequest{Page: &apiv1.Page{Token: "x"}}))))
}
