# Follows docs/operations.md on one host that is controller, hypervisor and
# workstation. It runs at each boot; the guest reboots if it succeeds.
set -euxo pipefail
trap 'journalctl --no-pager -n 60 -u holdfast-controller -u holdfast-agent' ERR
set -o errtrace

wait_until() {
  for _ in $(seq 120); do
    if "$@"; then return; fi
    sleep 1
  done
  false
}
has_property() { [ "$(systemctl show --value -p "$2" "$1")" = "$3" ]; }
has_held_agent() { (holdfast status || true) | grep '^held (1)'; }
can_ping() { ip netns exec vm1 ping -c 1 -W 2 10.0.0.12; }

name=controller-0
host=$name.example.net
members=(--member "name=$name,api=$host:7400,peer=$host:7401,agent=$host:7402")

# The argument is the device that gets the tunnel IP.
attach_machines() {
  ip address add 192.0.2.20/32 dev "$1"
  for n in 1 2; do
    ip netns add vm$n
    ip link add vif$n type veth peer name eth0 netns vm$n
    ip link set vif$n up
    ip -n vm$n link set eth0 address 52:54:00:00:00:0$n mtu 1400 up
    ip -n vm$n address add 10.0.0.1$n/24 dev eth0
    ip netns exec vm$n ethtool -K eth0 tx off
    ovs-vsctl --if-exists del-port vif$n
    ovs-vsctl add-port br-int vif$n -- set Interface vif$n external_ids:iface-id=web-$n
  done
}

install_cluster() {
  dpkg -i holdfast_*.deb
  test -f /usr/share/doc/holdfast/examples/alerts.yaml
  systemd-analyze verify holdfast-controller.service holdfast-agent.service
  logrotate --debug /etc/logrotate.d/holdfast
  has_property holdfast-controller ActiveState inactive

  echo "127.0.0.1 $host" >>/etc/hosts
  holdfast pki init
  holdfast pki issue controller/$name --hosts $host
  holdfast pki issue agent/hv-0
  holdfast pki issue admin/alice --output-directory ~/.config/holdfast
  cp /usr/share/doc/holdfast/examples/client.yaml ~/.config/holdfast/
  sed -i '/controller-[1-4]/d' ~/.config/holdfast/client.yaml /etc/holdfast/{controller,agent}.yaml

  install -m 0644 pki/ca.crt /etc/holdfast/pki/ca.crt
  install -m 0644 pki/controller-$name.crt /etc/holdfast/pki/controller.crt
  install -m 0600 -o holdfast pki/controller-$name.key /etc/holdfast/pki/controller.key
  runuser -u holdfast -- holdfast controller init --name $name --cluster-id production-1 \
    --data-directory /var/lib/holdfast/data "${members[@]}"
  systemctl enable --now holdfast-controller

  install -m 0644 pki/agent-hv-0.crt /etc/holdfast/pki/agent.crt
  install -m 0600 pki/agent-hv-0.key /etc/holdfast/pki/agent.key
  systemctl enable --now holdfast-agent
  ovs-vsctl --timeout 60 wait-until Bridge br-int
  attach_machines lo

  wait_until holdfast apply --dry-run -f /usr/share/doc/holdfast/examples/intent.yaml
  holdfast apply --wait --wait-timeout 1m -f - <<EOF
- hypervisor: {id: hv-0, tunnel_ip: 192.0.2.20}
- network: {id: net-1, tenant: acme, cidrs: [10.0.0.0/24]}
- security_group: {id: web, tenant: acme}
- security_rule: {id: web-out, security_group: web, direction: egress, protocol: any}
- security_rule: {id: web-in, security_group: web, direction: ingress, protocol: icmp, remote_group: web}
- port: {id: web-1, network: net-1, mac: "52:54:00:00:00:01", ips: [10.0.0.11], hypervisor: hv-0, security_groups: [web]}
- port: {id: web-2, network: net-1, mac: "52:54:00:00:00:02", ips: [10.0.0.12], hypervisor: hv-0, security_groups: [web]}
EOF
  wait_until can_ping
  holdfast trace web-1 web-2
  holdfast status
  holdfast verify
  curl --fail 127.0.0.1:7404/switches
  wait_until grep -q alice /var/log/holdfast/audit.log
}

check_restart_policy() {
  local unit=holdfast-$1
  # The Go runtime ends the process on SIGABRT as it does on a panic.
  systemctl kill --kill-whom main --signal ABRT "$unit"
  wait_until has_property "$unit" NRestarts 1
  wait_until has_property "$unit" ActiveState active
  test -z "$(ls -A /var/lib/systemd/coredump)"

  echo 'unknown_setting: 1' >>"/etc/holdfast/$1.yaml"
  if systemctl restart "$unit"; then false; fi
  # A unit that is waiting for its restart is "activating".
  has_property "$unit" ActiveState failed
  sed -i /unknown_setting/d "/etc/holdfast/$1.yaml"
  systemctl start "$unit"
  wait_until holdfast verify
}

restore_backup() {
  holdfast backup intent.backup
  systemctl stop holdfast-controller
  mv /var/lib/holdfast/data /var/lib/holdfast/data.old
  rm -rf /run/holdfast-controller
  install -m 0600 -o holdfast intent.backup /var/lib/holdfast/
  runuser -u holdfast -- holdfast restore /var/lib/holdfast/intent.backup --name $name \
    --cluster-id production-2 --data-directory /var/lib/holdfast/data "${members[@]}"
  systemctl start holdfast-controller
  wait_until has_held_agent
  can_ping
  holdfast adopt --yes
  wait_until holdfast verify
  wait_until can_ping
}

# On the userspace datapath the agent also installs packet filter rules, which its unit must permit.
check_userspace_datapath() {
  systemctl stop holdfast-agent
  ovs-vsctl del-br br-int
  ip address delete 192.0.2.20/32 dev lo
  for n in 1 2; do ip link delete vif$n && ip netns delete vm$n; done
  echo 'datapath_type: netdev' >>/etc/holdfast/agent.yaml
  systemctl start holdfast-agent
  ovs-vsctl --timeout 60 wait-until Bridge br-int
  ovs-vsctl add-br br-phy -- set Bridge br-phy datapath_type=netdev
  ip link set br-phy up
  attach_machines br-phy
  wait_until can_ping
  wait_until holdfast verify
  nft list tables | grep holdfast
}

check_package_changes() {
  local process_id
  process_id=$(systemctl show --value -p MainPID holdfast-controller)
  dpkg -i holdfast_*.deb
  has_property holdfast-controller MainPID "$process_id"
  dpkg --remove holdfast
  has_property holdfast-controller ActiveState inactive
  has_property holdfast-agent ActiveState inactive
  can_ping
  dpkg --purge holdfast
  test -z "$(find /etc/systemd/system -name 'holdfast-*')"
  test -d /var/lib/holdfast/data
}

if [ ! -d pki ]; then
  install_cluster
  check_restart_policy controller
  check_restart_policy agent
  restore_backup
else
  attach_machines lo
  wait_until can_ping
  wait_until holdfast verify
  check_userspace_datapath
  journalctl --no-pager -u holdfast-controller -u holdfast-agent --grep 'level=(WARN|ERROR)' || true
  check_package_changes
  echo 'ALL CHECKS PASSED'
  systemctl poweroff
  sleep infinity
fi
