package cluster

import "context"

// ReplaceBinary restarts controller with binary, as a step of a rolling upgrade
// or downgrade: every controller is ready before it stops, and after it starts.
func (c *Cluster) ReplaceBinary(ctx context.Context, controller *Controller, binary string) error {
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := controller.Stop(ctx); err != nil {
		return err
	}
	controller.Command[0] = binary
	if err := controller.Start(); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}
