package libvirt

import (
	"context"
	"sync"
	"time"

	golibvirt "github.com/digitalocean/go-libvirt"

	"drainless/internal/platform/clock"
	"drainless/internal/vmm"
)

const throttleSampleInterval = time.Second

// watchThrottle reports QEMU's auto-convergence to stream until stop, which does not wait for libvirt.
func (i *instance) watchThrottle(ctx context.Context, stream vmm.Stream) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var mutex sync.Mutex
	sampleThrottle := func(client *golibvirt.Libvirt, domain golibvirt.Domain) error {
		_, parameters, err := client.DomainGetJobStats(domain, 0)
		mutex.Lock()
		defer mutex.Unlock()
		for _, parameter := range parameters {
			if percent, ok := parameter.Value.I.(int32); ok && parameter.Field == golibvirt.DomainJobAutoConvergeThrottle && ctx.Err() == nil {
				stream.ReportThrottle(float64(percent) / 100)
			}
		}
		return err
	}
	go func() {
		for clock.Sleep(ctx, throttleSampleInterval) == nil {
			_ = i.useDomain(ctx, sampleThrottle) // Only a sample is missing.
		}
	}()
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		cancel()
	}
}
