# Each key is a flag of `holdfast agent --help`. The hypervisor ID is the name
# in the certificate, so this file can be the same on every host.

# Agent addresses of some controllers. The agent learns the others, and
# keeps them in /var/lib/holdfast-agent until this list changes.
controllers:
  - controller-0.example.net:7402
  - controller-1.example.net:7402
  - controller-2.example.net:7402

switch: ovs
bridge: br-int
# With OpenStack, the Neutron driver registers the hypervisor with this address.
# tunnel_ip: 192.0.2.20
# For the networks with metadata: Nova's API, and its metadata_proxy_shared_secret.
# metadata_url: http://nova.example.net:8775
# metadata_secret_file: /etc/holdfast/metadata-secret
runtime_directory: /run/holdfast-agent
# Read-only switch inspection, without authentication.
listen: 127.0.0.1:7404

ca_file: /etc/holdfast/pki/ca.crt
certificate_file: /etc/holdfast/pki/agent.crt
key_file: /etc/holdfast/pki/agent.key

log_format: text
