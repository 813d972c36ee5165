package apiclient

import apiv1 "drainless/api/v1"

// GetBackupService returns a client whose calls follow the leader, as those of c do.
func (c *Client) GetBackupService() apiv1.BackupServiceClient {
	return apiv1.NewBackupServiceClient(invoker{c})
}
