---
hypervisor:
  id: hv-0
  tunnel_ip: 198.51.100.1
version: 281
---
hypervisor:
  id: hv-1
  tunnel_ip: 198.51.100.2
version: 281
---
hypervisor:
  id: hv-2
  tunnel_ip: 198.51.100.3
version: 281
---
hypervisor:
  id: hv-3
  tunnel_ip: 198.51.100.4
version: 281
---
network:
  id: load
  tenant: load
  cidrs: [10.0.0.0/8]
version: 281
---
network:
  id: net-0
  tenant: tenant-1
  cidrs: [10.0.5.0/24, 10.0.1.0/25]
  dhcp:
    gateway: 10.0.1.4
    dns_servers: [192.0.2.53]
    routes:
      - destination: 198.51.100.0/24
        next_hop: 10.0.5.7
  provider:
    physical_network: storage
version: 272
---
network:
  id: net-1
  tenant: tenant-2
  cidrs: [10.0.0.0/25]
version: 242
---
network:
  id: net-2
  tenant: tenant-2
  cidrs: [10.0.3.0/29]
version: 265
---
network:
  id: net-3
  tenant: tenant-2
  cidrs: [10.0.3.0/24, 10.0.4.0/29]
  dhcp:
    gateway: 10.0.3.4
    dns_servers: [192.0.2.53]
    mtu: 1400
    lease_seconds: 600
  provider:
    physical_network: public
    vlan: 100
  shared: true
version: 153
---
network:
  id: net-4
  tenant: tenant-2
  cidrs: [10.0.1.0/29, 10.0.2.0/24]
  shared: true
version: 235
---
network:
  id: net-5
  tenant: tenant-2
  cidrs: [10.0.1.0/25]
version: 151
---
security_group:
  id: group-0
  tenant: tenant-2
version: 249
---
security_group:
  id: group-1
  tenant: tenant-2
version: 51
---
security_group:
  id: group-2
  tenant: tenant-2
version: 248
---
security_group:
  id: group-3
  tenant: tenant-2
version: 169
---
security_group:
  id: group-4
  tenant: tenant-2
version: 237
---
security_group:
  id: load
  tenant: load
version: 282
---
security_rule:
  id: load
  security_group: load
  direction: ingress
  protocol: any
  remote_group: load
version: 281
---
security_rule:
  id: rule-0
  security_group: group-3
  direction: ingress
  protocol: tcp
  port_min: 80
  port_max: 83
  remote_cidr: 0.0.0.0/0
version: 207
---
security_rule:
  id: rule-1
  security_group: group-0
  direction: ingress
  protocol: any
  remote_cidr: 10.0.0.4/30
version: 239
---
security_rule:
  id: rule-10
  security_group: group-3
  direction: ingress
  protocol: tcp
  remote_group: group-1
version: 240
---
security_rule:
  id: rule-11
  security_group: group-2
  direction: egress
  protocol: icmp
  remote_cidr: 10.0.1.0/24
  icmp_type: 13
version: 274
---
security_rule:
  id: rule-4
  security_group: group-0
  direction: ingress
  protocol: tcp
  port_min: 1024
  port_max: 65535
  remote_cidr: 10.0.1.0/24
version: 260
---
security_rule:
  id: rule-6
  security_group: group-3
  direction: egress
  protocol: any
  remote_group: group-2
version: 250
---
security_rule:
  id: rule-7
  security_group: group-4
  direction: egress
  protocol: any
  remote_cidr: 10.0.0.4/30
version: 268
---
security_rule:
  id: rule-8
  security_group: group-1
  direction: egress
  protocol: any
  remote_group: group-1
version: 61
---
security_rule:
  id: rule-9
  security_group: group-0
  direction: egress
  protocol: icmp
  remote_group: group-0
  icmp_type: 13
  icmp_code: 0
version: 224
---
router:
  id: router-0
  tenant: tenant-1
version: 255
---
router:
  id: router-1
  tenant: tenant-2
version: 248
---
port:
  id: load-1
  network: load
  mac: "02:00:00:01:00:01"
  ips: [10.1.0.1]
  hypervisor: hv-1
  security_groups: [load]
version: 281
---
port:
  id: load-2
  network: load
  mac: "02:00:00:01:00:02"
  ips: [10.1.0.2]
  hypervisor: hv-2
  security_groups: [load]
version: 281
---
port:
  id: load-3
  network: load
  mac: "02:00:00:01:00:03"
  ips: [10.1.0.3]
  hypervisor: hv-3
  security_groups: [load]
version: 281
---
port:
  id: load-4
  network: load
  mac: "02:00:00:01:00:04"
  ips: [10.1.0.4]
  hypervisor: hv-0
  security_groups: [load]
version: 281
---
port:
  id: port-1
  network: net-3
  mac: "02:00:00:00:00:04"
  ips: [10.0.3.7]
  hypervisor: hv-3
  security_groups: [group-4]
  tenant: tenant-2
version: 226
---
port:
  id: port-10
  network: net-5
  mac: "02:00:00:00:00:11"
  ips: [10.0.1.6]
  hypervisor: hv-2
  port_security_disabled: true
version: 145
---
port:
  id: port-11
  network: net-5
  mac: "02:00:00:00:00:08"
  ips: [10.0.1.2]
  hypervisor: hv-2
  security_groups: [group-1, group-4]
version: 271
---
port:
  id: port-12
  network: net-3
  mac: "02:00:00:00:00:10"
  ips: [10.0.4.3]
  hypervisor: hv-2
  security_groups: [group-1]
version: 204
---
port:
  id: port-3
  network: net-3
  mac: "02:00:00:00:00:05"
  ips: [10.0.3.5]
  hypervisor: hv-2
  security_groups: [group-3, group-4]
version: 267
---
port:
  id: port-5
  network: net-1
  mac: "02:00:00:00:00:0e"
  ips: [10.0.0.1]
  hypervisor: hv-3
  security_groups: [group-0]
version: 271
---
port:
  id: port-6
  network: net-5
  mac: "02:00:00:00:00:0b"
  ips: [10.0.1.9]
  security_groups: [group-3]
version: 221
---
port:
  id: port-8
  network: net-2
  mac: "02:00:00:00:00:01"
  ips: [10.0.3.6]
  hypervisor: hv-1
version: 225
---
floating_ip:
  id: floating-4
  network: net-3
  ip: 10.0.4.1
  port: port-5
version: 217
