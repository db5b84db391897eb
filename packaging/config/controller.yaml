# Each key is a flag of `holdfast controller --help`. The member name is the
# name in the certificate, so this file can be the same on every host.

# Peer addresses of the controllers. A controller with an empty disk joins through them.
peers:
  - controller-0.example.net:7401
  - controller-1.example.net:7401
  - controller-2.example.net:7401
  - controller-3.example.net:7401
  - controller-4.example.net:7401

# Controllers that can fail together have the same zone.
# zone: room-a

api_address: :7400
peer_address: :7401
agent_address: :7402
# Metrics, health checks and the status page, without authentication.
metrics_address: 127.0.0.1:7403

data_directory: /var/lib/holdfast/data
runtime_directory: /run/holdfast-controller

ca_file: /etc/holdfast/pki/ca.crt
certificate_file: /etc/holdfast/pki/controller.crt
key_file: /etc/holdfast/pki/controller.key

audit_log: /var/log/holdfast/audit.log
log_format: text
