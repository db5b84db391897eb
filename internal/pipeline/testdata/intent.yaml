# The input of the golden views and tables. hv-0 has every kind of entry of feature version 4. Do not change this file.
- hypervisor: {id: hv-0, tunnel_ip: 172.31.0.1}
- hypervisor: {id: hv-1, tunnel_ip: 172.31.0.2}
- hypervisor: {id: hv-2, tunnel_ip: 172.31.0.3}
- network:
    id: public
    tenant: cloud
    shared: true
    cidrs: [203.0.113.0/24]
    provider: {physical_network: uplink, vlan: 100}
    dhcp: {gateway: 203.0.113.1, routes: [{destination: 198.51.100.0/24, next_hop: 203.0.113.2}]}
- network: {id: flat, tenant: red, cidrs: [192.0.2.0/24], provider: {physical_network: storage}}
- network: {id: common, tenant: cloud, shared: true, cidrs: [10.9.0.0/24]}
- network: {id: web, tenant: red, cidrs: [10.0.1.0/24], dhcp: {gateway: 10.0.1.1, dns_servers: [10.0.1.53], lease_seconds: 600}}
- network: {id: database, tenant: red, cidrs: [10.0.2.0/24]}
- router:
    id: red
    tenant: red
    interfaces: [{network: web, ip: 10.0.1.1, mac: "02:00:00:00:01:01"}, {network: database, ip: 10.0.2.1, mac: "02:00:00:00:02:01"}]
    routes: [{destination: 10.8.0.0/16, next_hop: 10.0.2.10}]
- security_group: {id: clients, tenant: red}
- security_group: {id: servers, tenant: red}
- security_rule: {id: any-egress, security_group: clients, direction: egress}
- security_rule: {id: to-servers, security_group: clients, direction: egress, protocol: sctp, remote_group: servers}
- security_rule: {id: http, security_group: servers, direction: ingress, protocol: tcp, port_min: 80, port_max: 80, remote_group: clients}
- security_rule: {id: low-ports, security_group: servers, direction: ingress, protocol: udp, port_min: 0, port_max: 1025, remote_cidr: 10.0.0.0/8}
- security_rule: {id: ping, security_group: servers, direction: ingress, protocol: icmp, icmp_type: 8, icmp_code: 0}
- security_rule: {id: vrrp, security_group: servers, direction: ingress, protocol: "112"}
- port: {id: web-0, network: web, mac: "02:00:00:00:01:0a", ips: [10.0.1.10, 10.0.1.11], hypervisor: hv-0, security_groups: [clients, servers]}
- port:
    id: web-1
    network: web
    mac: "02:00:00:00:01:14"
    ips: [10.0.1.20]
    hypervisor: hv-0
    security_groups: [servers]
    allowed_address_pairs: [{cidr: 10.0.1.100/32}, {cidr: 10.0.1.128/28, mac: "00:00:5e:00:01:07"}]
- port: {id: unbound, network: web, mac: "02:00:00:00:01:64", ips: [10.0.1.100]}
- port: {id: appliance, network: database, mac: "02:00:00:00:02:0a", ips: [10.0.2.10], hypervisor: hv-0, port_security_disabled: true}
- port: {id: remote, network: database, mac: "02:00:00:00:02:14", ips: [10.0.2.20], hypervisor: hv-2, security_groups: [clients]}
- port: {id: arriving, network: database, mac: "02:00:00:00:02:1e", ips: [10.0.2.30], hypervisor: hv-1, migration_target: hv-0}
- port: {id: leaving, network: flat, mac: "02:00:00:00:03:0a", ips: [192.0.2.10], hypervisor: hv-0, migration_target: hv-1, security_groups: [clients]}
- port: {id: gateway, network: flat, mac: "02:00:00:00:03:14", ips: [192.0.2.20], hypervisor: hv-0, allowed_address_pairs: [{cidr: 192.0.2.100/32}]}
- port: {id: foreign-public, network: public, tenant: red, mac: "02:00:00:00:04:0a", ips: [203.0.113.10], hypervisor: hv-0, security_groups: [servers]}
- port: {id: foreign-common, network: common, tenant: red, mac: "02:00:00:00:05:0a", ips: [10.9.0.10], hypervisor: hv-0}
- floating_ip: {id: web-0, network: public, ip: 203.0.113.50, port: web-0, port_ip: 10.0.1.10}
