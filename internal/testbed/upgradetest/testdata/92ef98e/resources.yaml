---
hypervisor:
  id: hv-0
  tunnel_ip: 198.51.100.1
version: 282
---
hypervisor:
  id: hv-1
  tunnel_ip: 198.51.100.2
version: 282
---
hypervisor:
  id: hv-2
  tunnel_ip: 198.51.100.3
version: 282
---
hypervisor:
  id: hv-3
  tunnel_ip: 198.51.100.4
version: 282
---
network:
  id: load
  tenant: load
  cidrs: [10.0.0.0/8]
version: 282
---
network:
  id: net-0
  tenant: tenant-1
  cidrs: ["2001:db8:2::/64", 10.0.4.0/24, 10.0.2.0/25, "2001:db8:4::/64"]
  provider:
    physical_network: storage
    vlan: 100
  subnets:
    - cidr: "2001:db8:2::/64"
    - cidr: 10.0.2.0/25
      dhcp:
        dns_servers: [192.0.2.53, 192.0.2.54]
        lease_seconds: 600
    - cidr: "2001:db8:4::/64"
      ipv6_address_mode: dhcpv6_stateful
  metadata: true
  metadata_address: 192.0.2.80
version: 200
---
network:
  id: net-2
  tenant: tenant-2
  cidrs: [10.0.1.0/24, "2001:db8:5::/64", "2001:db8:1::/64", 10.0.5.0/25]
  shared: true
  subnets:
    - cidr: "2001:db8:5::/64"
    - cidr: "2001:db8:1::/64"
      ipv6_address_mode: slaac
  trusted_tenants: [tenant-1]
version: 109
---
network:
  id: net-3
  tenant: tenant-2
  cidrs: ["2001:db8:3::/64", 10.0.3.0/24]
  metadata: true
version: 170
---
network:
  id: net-4
  tenant: tenant-1
  cidrs: ["2001:db8:5::/64", 10.0.5.0/25, 10.0.3.0/24, "2001:db8:3::/64"]
  dhcp:
    gateway: 10.0.3.7
    dns_servers: [192.0.2.53, 192.0.2.54]
    mtu: 1400
  subnets:
    - cidr: "2001:db8:3::/64"
version: 179
---
network:
  id: net-5
  tenant: tenant-2
  cidrs: ["2001:db8:1::/64", 10.0.1.0/25]
  dhcp:
    lease_seconds: 600
    routes:
      - destination: 198.51.100.0/24
        next_hop: 10.0.1.7
      - destination: 192.168.0.0/16
        next_hop: 172.16.0.1
  mtu: 1400
  metadata: true
  metadata_address: 192.0.2.80
version: 96
---
security_group:
  id: group-0
  tenant: tenant-1
  shared: true
version: 164
---
security_group:
  id: group-1
  tenant: tenant-2
  shared: true
version: 96
---
security_group:
  id: group-2
  tenant: tenant-2
version: 109
---
security_group:
  id: group-3
  tenant: tenant-1
version: 233
---
security_group:
  id: group-4
  tenant: tenant-2
version: 211
---
security_group:
  id: load
  tenant: load
version: 283
---
security_rule:
  id: load
  security_group: load
  direction: ingress
  protocol: any
  remote_group: load
version: 282
---
security_rule:
  id: rule-0
  security_group: group-1
  direction: ingress
  protocol: "47"
  remote_group: group-0
  ip_version: 6
version: 203
---
security_rule:
  id: rule-1
  security_group: group-3
  direction: egress
  protocol: tcp
  port_min: 80
  port_max: 83
  remote_cidr: "2001:db8::/46"
  ip_version: 6
version: 125
---
security_rule:
  id: rule-10
  security_group: group-1
  direction: ingress
  protocol: any
  remote_group: group-0
  ip_version: 6
version: 275
---
security_rule:
  id: rule-11
  security_group: group-2
  direction: ingress
  protocol: tcp
  remote_cidr: "2001:db8:1::/64"
  ip_version: 6
version: 98
---
security_rule:
  id: rule-12
  security_group: group-1
  direction: ingress
  protocol: any
  remote_cidr: "::/0"
  ip_version: 6
version: 235
---
security_rule:
  id: rule-13
  security_group: group-1
  direction: egress
  protocol: udp
  remote_cidr: "::/0"
  ip_version: 6
version: 267
---
security_rule:
  id: rule-2
  security_group: group-1
  direction: egress
  protocol: any
  remote_cidr: 10.0.0.0/22
version: 250
---
security_rule:
  id: rule-3
  security_group: group-2
  direction: ingress
  protocol: "47"
  remote_group: group-0
version: 245
---
security_rule:
  id: rule-4
  security_group: group-0
  direction: egress
  protocol: udp
  port_min: 20
  port_max: 90
  remote_group: group-3
  ip_version: 6
version: 236
---
security_rule:
  id: rule-5
  security_group: group-1
  direction: ingress
  protocol: any
  remote_group: group-4
  ip_version: 6
version: 225
---
security_rule:
  id: rule-7
  security_group: group-1
  direction: ingress
  protocol: any
  remote_group: group-1
  ip_version: 6
version: 273
---
security_rule:
  id: rule-9
  security_group: group-0
  direction: egress
  protocol: icmp
  remote_group: group-1
  icmp_type: 13
  icmp_code: 0
  ip_version: 4
version: 231
---
router:
  id: router-0
  tenant: tenant-1
  interfaces:
    - network: net-2
      ip: 10.0.5.5
      mac: "02:00:00:00:00:0b"
version: 261
---
router:
  id: router-1
  tenant: tenant-2
version: 253
---
router:
  id: router-2
  tenant: tenant-2
  gateway:
    network: net-0
    ips: [10.0.4.4, "2001:db8:4::4"]
    hypervisors: [hv-2, hv-3, hv-0]
version: 253
---
port:
  id: load-1
  network: load
  mac: "02:00:00:01:00:01"
  ips: [10.1.0.1]
  hypervisor: hv-1
  security_groups: [load]
version: 282
---
port:
  id: load-2
  network: load
  mac: "02:00:00:01:00:02"
  ips: [10.1.0.2]
  hypervisor: hv-2
  security_groups: [load]
version: 282
---
port:
  id: load-3
  network: load
  mac: "02:00:00:01:00:03"
  ips: [10.1.0.3]
  hypervisor: hv-3
  security_groups: [load]
version: 282
---
port:
  id: load-4
  network: load
  mac: "02:00:00:01:00:04"
  ips: [10.1.0.4]
  hypervisor: hv-0
  security_groups: [load]
version: 282
---
port:
  id: port-0
  network: net-2
  mac: "02:00:00:00:00:0d"
  ips: [10.0.5.10, "2001:db8:5::10"]
  hypervisor: hv-1
  security_groups: [group-3]
  allowed_address_pairs:
    - cidr: "fe80::1/128"
    - cidr: 0.0.0.0/0
    - cidr: "2001:db8:1::/64"
      mac: "02:00:00:00:00:0b"
    - cidr: 0.0.0.0/0
      mac: "02:00:00:00:00:03"
    - cidr: 10.0.1.0/29
      mac: "02:00:00:00:00:0b"
  tenant: tenant-1
  instance_id: instance
version: 253
---
port:
  id: port-13
  network: net-5
  mac: "02:00:00:00:00:00"
  ips: [10.0.1.4, "2001:db8:1::3", 10.0.1.3, "2001:db8:1::4"]
  hypervisor: hv-3
  security_groups: [group-2]
  allowed_address_pairs:
    - cidr: 10.0.1.7/32
      mac: "02:00:00:00:00:12"
  migration_target: hv-2
version: 224
---
port:
  id: port-15
  network: net-4
  mac: "02:00:00:00:00:0c"
  ips: ["2001:db8:3::3", 10.0.3.3]
  hypervisor: hv-3
  port_security_disabled: true
  instance_id: instance
version: 242
---
port:
  id: port-16
  network: net-0
  mac: "02:00:00:00:00:02"
  ips: [10.0.4.1, "2001:db8:4::1"]
  hypervisor: hv-0
  security_groups: [group-0, group-1]
  bandwidth:
    egress_kbps: 2000
    ingress_kbps: 3000
    burst_kbit: 700
version: 204
---
port:
  id: port-17
  network: net-4
  mac: "02:00:00:00:00:10"
  ips: [10.0.3.10, "2001:db8:3::10"]
  hypervisor: hv-0
  security_groups: [group-3]
  instance_id: instance
version: 251
---
port:
  id: port-19
  network: net-5
  mac: "02:00:00:00:00:10"
  ips: [10.0.1.1, "2001:db8:1::1"]
  hypervisor: hv-1
  security_groups: [group-1]
  allowed_address_pairs:
    - cidr: 10.0.1.3/32
  migration_target: hv-0
  instance_id: "6f1c2a0e-9d3b-4c57-8a41-0b7e5d2f9c10"
version: 239
---
port:
  id: port-2
  network: net-3
  mac: "02:00:00:00:00:01"
  ips: ["2001:db8:3::7", 10.0.3.7, "2001:db8:3::2", 10.0.3.2]
  hypervisor: hv-1
  security_groups: [group-1, group-2, group-0]
version: 201
---
port:
  id: port-3
  network: net-0
  mac: "02:00:00:00:00:03"
  ips: ["2001:db8:4::6", 10.0.4.6]
  hypervisor: hv-1
  security_groups: [group-3, group-1]
  allowed_address_pairs:
    - cidr: 10.0.4.9/32
    - cidr: 10.0.1.0/29
    - cidr: 10.0.4.6/32
    - cidr: "2001:db8:4::6/128"
  bandwidth:
    ingress_kbps: 10000000
  instance_id: "6f1c2a0e-9d3b-4c57-8a41-0b7e5d2f9c10"
version: 271
---
port:
  id: port-4
  network: net-3
  mac: "02:00:00:00:00:0a"
  ips: [10.0.3.8, "2001:db8:3::8"]
  hypervisor: hv-3
  instance_id: "6f1c2a0e-9d3b-4c57-8a41-0b7e5d2f9c10"
version: 29
---
port:
  id: port-5
  network: net-4
  mac: "02:00:00:00:00:0b"
  ips: [10.0.3.5, "2001:db8:3::5"]
  hypervisor: hv-0
  security_groups: [group-0]
  bandwidth:
    ingress_kbps: 10000000
version: 254
---
port:
  id: port-7
  network: net-2
  mac: "02:00:00:00:00:03"
  ips: [10.0.5.2, "2001:db8:5::2"]
  security_groups: [group-1]
version: 255
---
port:
  id: port-8
  network: net-3
  mac: "02:00:00:00:00:08"
  ips: [10.0.3.3, "2001:db8:3::3"]
  hypervisor: hv-3
  security_groups: [group-4, group-1]
  bandwidth:
    ingress_kbps: 10000000
  instance_id: instance
version: 258
---
port:
  id: port-9
  network: net-5
  mac: "02:00:00:00:00:02"
  ips: [10.0.1.2, "2001:db8:1::2"]
  hypervisor: hv-2
  security_groups: [group-4, group-1]
  bandwidth:
    egress_kbps: 100
version: 201
---
floating_ip:
  id: floating-3
  network: net-0
  ip: 10.0.4.5
  port: port-13
  port_ip: 10.0.1.3
version: 184
