package daemon

import (
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/digitalocean/go-libvirt"
)

// CheckArrival refuses an incoming migration that would end paused. libvirt would then end the source
// without a lease request, so a failed handoff would lose the guest. It needs root: only the domain's
// status file has the flags of its job.
func CheckArrival(stateDirectory, domainName string) error {
	contents, err := os.ReadFile(filepath.Join(stateDirectory, domainName+".xml"))
	if err != nil {
		return err
	}
	var status struct {
		Job struct {
			Async string `xml:"async,attr"`
			Flags string `xml:"flags,attr"`
		} `xml:"job"`
	}
	if err := xml.Unmarshal(contents, &status); err != nil || status.Job.Async != "migration in" {
		return err
	}
	flags, err := strconv.ParseUint(status.Job.Flags, 0, 64)
	if err != nil {
		return fmt.Errorf("parse the flags of the incoming migration: %w", err)
	} else if flags&uint64(libvirt.MigratePaused) != 0 {
		return errors.New("a domain with drainless disks must run after its migration; resume it, and omit --suspend")
	}
	return nil
}
