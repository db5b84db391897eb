# Dependents come first, and letter case varies, on purpose.
- port: {id: web-1, network: front, mac: 52:54:00:00:00:01, ips: [10.0.0.10], hypervisor: hv-0, security_groups: [web]}
- port: {id: db-1, network: back, mac: 52:54:00:AB:CD:02, ips: [10.0.1.10], hypervisor: hv-1, security_groups: [db]}
- security_rule: {id: web-out, security_group: web, direction: egress, protocol: any}
- security_rule: {id: db-in, security_group: db, direction: ingress, protocol: TCP, port_min: 5432, port_max: 5432, remote_group: web}
---
router:
  id: main
  tenant: acme
  interfaces:
    - {network: front, ip: 10.0.0.1, mac: 52:54:00:00:01:00}
    - {network: back, ip: 10.0.1.1, mac: 52:54:00:00:01:01}
  routes:
    - {destination: 192.0.2.0/24, next_hop: 10.0.1.10}
---
- security_group: {id: web, tenant: acme}
- security_group: {id: db, tenant: acme}
- network: {id: front, tenant: acme, cidrs: [10.0.0.0/24]}
- network: {id: back, tenant: acme, cidrs: [10.0.1.0/24]}
- network: {id: 007, tenant: other, cidrs: [10.0.0.0/24]}
- hypervisor: {id: hv-0, tunnel_ip: 192.168.0.10}
- hypervisor: {id: hv-1, tunnel_ip: 192.168.0.11}
