---
hypervisor:
  id: hv-0
  tunnel_ip: 198.51.100.1
version: 286
---
hypervisor:
  id: hv-1
  tunnel_ip: 198.51.100.2
version: 286
---
hypervisor:
  id: hv-2
  tunnel_ip: 198.51.100.3
version: 286
---
hypervisor:
  id: hv-3
  tunnel_ip: 198.51.100.4
version: 286
---
network:
  id: load
  tenant: load
  cidrs: [10.0.0.0/8]
version: 286
---
network:
  id: net-0
  tenant: tenant-1
  cidrs: [10.0.3.0/24, 10.0.4.0/24]
version: 265
---
network:
  id: net-1
  tenant: tenant-1
  cidrs: [10.0.4.0/25]
version: 139
---
network:
  id: net-2
  tenant: tenant-1
  cidrs: [10.0.4.0/25]
version: 268
---
network:
  id: net-3
  tenant: tenant-0
  cidrs: [10.0.1.0/24]
version: 282
---
network:
  id: net-4
  tenant: tenant-1
  cidrs: [10.0.3.0/24, 10.0.2.0/29, 10.0.1.0/24]
version: 157
---
network:
  id: net-5
  tenant: tenant-2
  cidrs: [10.0.5.0/24]
version: 247
---
security_group:
  id: group-1
  tenant: tenant-1
version: 139
---
security_group:
  id: group-2
  tenant: tenant-1
version: 241
---
security_group:
  id: group-3
  tenant: tenant-0
version: 280
---
security_group:
  id: group-4
  tenant: tenant-1
version: 201
---
security_group:
  id: load
  tenant: load
version: 287
---
security_rule:
  id: load
  security_group: load
  direction: ingress
  protocol: any
  remote_group: load
version: 286
---
security_rule:
  id: rule-0
  security_group: group-1
  direction: ingress
  protocol: tcp
  port_min: 22
  port_max: 22
  remote_cidr: 0.0.0.0/0
version: 278
---
security_rule:
  id: rule-1
  security_group: group-1
  direction: ingress
  protocol: tcp
  port_min: 20
  port_max: 90
  remote_group: group-4
version: 186
---
security_rule:
  id: rule-10
  security_group: group-1
  direction: ingress
  protocol: tcp
  port_min: 22
  port_max: 22
  remote_cidr: 10.0.0.4/30
version: 227
---
security_rule:
  id: rule-11
  security_group: group-2
  direction: ingress
  protocol: tcp
  port_min: 80
  port_max: 83
  remote_group: group-1
version: 224
---
security_rule:
  id: rule-12
  security_group: group-2
  direction: egress
  protocol: any
  remote_cidr: 10.0.0.4/30
version: 271
---
security_rule:
  id: rule-13
  security_group: group-1
  direction: ingress
  protocol: tcp
  port_min: 80
  port_max: 83
version: 236
---
security_rule:
  id: rule-2
  security_group: group-1
  direction: ingress
  protocol: icmp
  remote_cidr: 0.0.0.0/0
version: 12
---
security_rule:
  id: rule-3
  security_group: group-2
  direction: egress
  protocol: any
  remote_cidr: 10.0.0.4/30
version: 163
---
security_rule:
  id: rule-4
  security_group: group-2
  direction: egress
  protocol: tcp
  port_min: 20
  port_max: 90
  remote_cidr: 10.0.1.0/24
version: 269
---
security_rule:
  id: rule-5
  security_group: group-4
  direction: ingress
  protocol: any
  remote_group: group-2
version: 151
---
security_rule:
  id: rule-6
  security_group: group-1
  direction: ingress
  protocol: udp
  port_min: 22
  port_max: 22
  remote_group: group-2
version: 273
---
security_rule:
  id: rule-7
  security_group: group-3
  direction: ingress
  protocol: icmp
version: 266
---
security_rule:
  id: rule-8
  security_group: group-4
  direction: ingress
  protocol: udp
  port_min: 22
  port_max: 22
  remote_group: group-4
version: 208
---
security_rule:
  id: rule-9
  security_group: group-4
  direction: egress
  protocol: tcp
  remote_group: group-2
version: 193
---
router:
  id: router-0
  tenant: tenant-2
version: 277
---
router:
  id: router-1
  tenant: tenant-0
version: 280
---
router:
  id: router-2
  tenant: tenant-0
version: 280
---
port:
  id: load-1
  network: load
  mac: "02:00:00:01:00:01"
  ips: [10.1.0.1]
  hypervisor: hv-1
  security_groups: [load]
version: 286
---
port:
  id: load-2
  network: load
  mac: "02:00:00:01:00:02"
  ips: [10.1.0.2]
  hypervisor: hv-2
  security_groups: [load]
version: 286
---
port:
  id: load-3
  network: load
  mac: "02:00:00:01:00:03"
  ips: [10.1.0.3]
  hypervisor: hv-3
  security_groups: [load]
version: 286
---
port:
  id: load-4
  network: load
  mac: "02:00:00:01:00:04"
  ips: [10.1.0.4]
  hypervisor: hv-0
  security_groups: [load]
version: 286
---
port:
  id: port-1
  network: net-2
  mac: "02:00:00:00:00:12"
  ips: [10.0.4.10]
  hypervisor: hv-0
  security_groups: [group-1]
version: 245
---
port:
  id: port-11
  network: net-4
  mac: "02:00:00:00:00:04"
  hypervisor: hv-3
  security_groups: [group-4]
version: 263
---
port:
  id: port-12
  network: net-1
  mac: "02:00:00:00:00:01"
  ips: [10.0.4.8]
  hypervisor: hv-3
  security_groups: [group-1, group-4]
version: 196
---
port:
  id: port-14
  network: net-4
  mac: "02:00:00:00:00:0f"
  hypervisor: hv-0
  security_groups: [group-4, group-1]
version: 201
---
port:
  id: port-17
  network: net-4
  mac: "02:00:00:00:00:0e"
  ips: [10.0.2.5]
  hypervisor: hv-2
  security_groups: [group-2, group-1]
version: 243
---
port:
  id: port-18
  network: net-5
  mac: "02:00:00:00:00:07"
  ips: [10.0.5.4]
  hypervisor: hv-3
version: 275
---
port:
  id: port-19
  network: net-0
  mac: "02:00:00:00:00:0d"
  ips: [10.0.4.8]
  hypervisor: hv-0
  security_groups: [group-4]
version: 279
---
port:
  id: port-2
  network: net-2
  mac: "02:00:00:00:00:0a"
  ips: [10.0.4.9]
  hypervisor: hv-3
  security_groups: [group-4]
version: 269
---
port:
  id: port-3
  network: net-4
  mac: "02:00:00:00:00:06"
  ips: [10.0.1.2]
  hypervisor: hv-2
  security_groups: [group-2]
version: 263
---
port:
  id: port-4
  network: net-2
  mac: "02:00:00:00:00:13"
  ips: [10.0.4.4]
  hypervisor: hv-2
  security_groups: [group-4]
version: 253
---
port:
  id: port-5
  network: net-1
  mac: "02:00:00:00:00:13"
  ips: [10.0.4.6]
  hypervisor: hv-3
  security_groups: [group-4, group-1]
version: 244
---
port:
  id: port-6
  network: net-1
  mac: "02:00:00:00:00:00"
  ips: [10.0.4.5]
  hypervisor: hv-2
  security_groups: [group-2, group-1]
version: 258
---
port:
  id: port-7
  network: net-1
  mac: "02:00:00:00:00:05"
  ips: [10.0.4.3]
  hypervisor: hv-1
  security_groups: [group-1]
version: 277
---
port:
  id: port-8
  network: net-1
  mac: "02:00:00:00:00:09"
  ips: [10.0.4.1]
  security_groups: [group-1]
version: 173
