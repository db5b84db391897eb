# A tenant whose guest boots from a cloud image: it gets its addresses from DHCP and SLAAC, and its key
# and user data from the metadata service. It needs the hypervisors hv-0 and hv-1, whose
# agents have --metadata-url, --metadata-secret-file and --bridge-mappings physical:BRIDGE.
# The physical router needs a route for 2001:db8:1::/64 to 2001:db8:100::5.
# Apply it with: holdfast apply -f examples/cloud-guest.yaml
network:
  id: internet
  tenant: operator
  cidrs: [198.51.100.0/24, "2001:db8:100::/64"]
  provider: {physical_network: physical}
  dhcp: {gateway: 198.51.100.1}
  subnets: [{cidr: "2001:db8:100::/64", dhcp: {gateway: "2001:db8:100::1"}}]
---
network:
  id: shop
  tenant: shop
  cidrs: [10.0.1.0/24, "2001:db8:1::/64"]
  dhcp: {gateway: 10.0.1.1}
  subnets: [{cidr: "2001:db8:1::/64", ipv6_address_mode: slaac}]
  metadata: true
---
router:
  id: shop
  tenant: shop
  interfaces:
    - {network: shop, ip: 10.0.1.1, mac: "02:00:00:00:01:01"}
    - {network: shop, ip: "2001:db8:1::1", mac: "02:00:00:00:01:01"}
  # Source NAT for IPv4, and routing for IPv6. The first live hypervisor of the list holds the addresses.
  gateway: {network: internet, ips: [198.51.100.5, "2001:db8:100::5"], hypervisors: [hv-0, hv-1]}
---
security_group: {id: shop, tenant: shop}
---
# The guest may open any connection, and accepts none. Metadata needs no rule.
security_rule: {id: shop-egress, security_group: shop, direction: egress, protocol: any}
---
security_rule: {id: shop-egress-ipv6, security_group: shop, direction: egress, protocol: any, ip_version: 6}
---
port:
  id: shop-0
  network: shop
  mac: "02:00:00:00:01:0a"
  ips: [10.0.1.10, "2001:db8:1::ff:fe00:10a"] # The second is what SLAAC derives from the MAC.
  hypervisor: hv-0
  security_groups: [shop]
  instance_id: 6f1c2a0e-9d3b-4c57-8a41-0b7e5d2f9c10
  bandwidth: {ingress_kbps: 1000000, egress_kbps: 1000000}
