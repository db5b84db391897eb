# Copy to ~/.config/holdfast/client.yaml. Paths are relative to this file.

# API addresses of some controllers. The client discovers the others.
endpoints:
  - controller-0.example.net:7400
  - controller-1.example.net:7400
  - controller-2.example.net:7400
ca_file: ca.crt
certificate_file: admin-alice.crt
key_file: admin-alice.key
