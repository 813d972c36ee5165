package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Automatic ports are below the ephemeral range, so no outgoing connection can
// take the port of a node while it restarts.
const (
	firstAutomaticPort = 10240
	endAutomaticPort   = 16000
	portBlockSize      = 16
)

// portReservation keeps other clusters of this machine off a range of ports.
// It is one abstract Unix socket per block, which the kernel frees when the
// process ends.
type portReservation []net.Listener

func (r portReservation) release() {
	for _, lock := range r {
		lock.Close()
	}
}

// reservePorts reserves portCount loopback ports from basePort, if all are free.
func reservePorts(basePort, portCount int) (portReservation, error) {
	var reservation portReservation
	for block := basePort / portBlockSize; block*portBlockSize < basePort+portCount; block++ {
		lock, err := net.Listen("unix", fmt.Sprintf("@drainless-ports-%d", block*portBlockSize))
		if err != nil {
			reservation.release()
			return nil, fmt.Errorf("port %d belongs to another local cluster: %w", max(basePort, block*portBlockSize), err)
		}
		reservation = append(reservation, lock)
	}
	for port := basePort; port < basePort+portCount; port++ {
		probe, err := net.Listen("tcp", net.JoinHostPort(LoopbackIP, strconv.Itoa(port)))
		if err != nil {
			reservation.release()
			return nil, err
		}
		probe.Close()
	}
	return reservation, nil
}

// reserveFreePorts finds and reserves portCount consecutive loopback ports.
func reserveFreePorts(portCount int) (basePort int, reservation portReservation, err error) {
	candidateCount := max(0, (endAutomaticPort-firstAutomaticPort-portCount)/portBlockSize)
	for _, block := range rand.Perm(candidateCount) {
		basePort = firstAutomaticPort + block*portBlockSize
		if reservation, err = reservePorts(basePort, portCount); err == nil {
			return basePort, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("no %d consecutive ports are free between %d and %d; set a base port", portCount, firstAutomaticPort, endAutomaticPort)
}
