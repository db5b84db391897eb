"""OpenStack Neutron on Holdfast. journal/neutron-driver.md explains the design."""
