# One tenant with a web network and a database network behind a router.
# Apply it with: holdfast apply -f examples/intent.yaml
hypervisor: {id: hv-0, tunnel_ip: 192.0.2.10}
---
hypervisor: {id: hv-1, tunnel_ip: 192.0.2.11}
---
network: {id: web, tenant: acme, cidrs: [10.0.1.0/24]}
---
network: {id: db, tenant: acme, cidrs: [10.0.2.0/24]}
---
router:
  id: acme
  tenant: acme
  interfaces:
    - {network: web, ip: 10.0.1.1, mac: "02:00:00:00:01:01"}
    - {network: db, ip: 10.0.2.1, mac: "02:00:00:00:02:01"}
---
security_group: {id: web, tenant: acme}
---
security_group: {id: db, tenant: acme}
---
# Web servers may open any connection. They accept HTTPS, and ping from each other.
security_rule: {id: web-egress, security_group: web, direction: egress, protocol: any}
---
security_rule:
  id: web-https
  security_group: web
  direction: ingress
  protocol: tcp
  port_min: 443
  port_max: 443
  remote_cidr: 0.0.0.0/0
---
security_rule: {id: web-ping, security_group: web, direction: ingress, protocol: icmp, remote_group: web}
---
# The database accepts only PostgreSQL connections from web servers, and opens none.
security_rule:
  id: db-postgresql
  security_group: db
  direction: ingress
  protocol: tcp
  port_min: 5432
  port_max: 5432
  remote_group: web
---
port:
  id: web-0
  network: web
  mac: "02:00:00:00:01:0a"
  ips: [10.0.1.10]
  hypervisor: hv-0
  security_groups: [web]
---
port:
  id: web-1
  network: web
  mac: "02:00:00:00:01:0b"
  ips: [10.0.1.11]
  hypervisor: hv-1
  security_groups: [web]
---
port:
  id: db-0
  network: db
  mac: "02:00:00:00:02:0a"
  ips: [10.0.2.10]
  hypervisor: hv-1
  security_groups: [db]
