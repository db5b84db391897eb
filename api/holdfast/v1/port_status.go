package holdfastv1

// IsActive reports whether the port forwards on its hypervisor and on its migration target, if it has one.
func (x *PortStatus) IsActive() bool {
	return x.GetState() == "active" && (x.GetTargetState() == "" || x.GetTargetState() == "active")
}
