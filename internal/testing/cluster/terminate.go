package cluster

// Terminate is Kill with SIGTERM, as a service manager stops the daemon.
func (n *Node) Terminate() {
	n.operationMutex.Lock()
	defer n.operationMutex.Unlock()
	n.terminate(stopGracePeriod)
}
