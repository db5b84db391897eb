"""Starts Neutron, MariaDB, Holdfast and Open vSwitch inside the namespaces of test.sh."""
