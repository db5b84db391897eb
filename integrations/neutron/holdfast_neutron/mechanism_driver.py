"""The ML2 mechanism driver `holdfast`."""

from typing import Any

from neutron_lib import constants
from neutron_lib.api.definitions import portbindings
from neutron_lib.plugins.ml2 import api
from oslo_config import cfg
from oslo_log import log

from holdfast_neutron import capabilities, change_tracking, config, default_fields, guard, qos_driver, reader, tables, workers

LOG = log.getLogger(__name__)
NETWORK_TYPES = (constants.TYPE_GENEVE, constants.TYPE_FLAT, constants.TYPE_VLAN)


class HoldfastMechanismDriver(api.MechanismDriver):
    """It has no precommit or postcommit methods: change_tracking.py sees every transaction."""

    def initialize(self) -> None:
        config.register_options()
        config.create_client()  # Reports a missing option or file now, and not in a worker.
        capabilities.check_configuration(
            cfg.CONF.service_plugins,
            cfg.CONF.ml2.extension_drivers,
            enable_security_group=cfg.CONF.SECURITYGROUP.enable_security_group,
        )
        self._engine = tables.get_engine()
        tables.create_tables(self._engine)
        guard.create_markers(self._engine)
        change_tracking.install_hooks()
        default_fields.register_fields()
        self._qos_driver = qos_driver.create_qos_driver()

    @property
    def connectivity(self) -> str:
        return str(portbindings.CONNECTIVITY_L2)

    def supported_extensions(self, extensions: set[str]) -> set[str]:
        return extensions & capabilities.ML2_EXTENSIONS

    def check_vlan_transparency(self, context: Any) -> bool:
        return False

    def get_workers(self) -> list[workers.LeasedWorker]:
        return [workers.IntentWorker(), workers.StatusWorker()]

    def bind_port(self, context: Any) -> None:
        segments = [segment for segment in context.segments_to_bind if segment[api.NETWORK_TYPE] in NETWORK_TYPES]
        if not segments or context.current.get(portbindings.VNIC_TYPE, portbindings.VNIC_NORMAL) != portbindings.VNIC_NORMAL:
            return
        with self._engine.begin() as connection:
            is_registered = context.host in reader.fetch_ids(connection, reader.REGISTERED_HOSTS, [context.host])
        if not is_registered:
            LOG.warning(
                "Cannot bind port %s: no agent named %s has connected with --tunnel-ip", context.current["id"], context.host
            )
            return
        details = {
            portbindings.CAP_PORT_FILTER: True,
            portbindings.VIF_DETAILS_CONNECTIVITY: self.connectivity,
            portbindings.VIF_DETAILS_BRIDGE_NAME: cfg.CONF.holdfast.integration_bridge,
            portbindings.OVS_DATAPATH_TYPE: cfg.CONF.holdfast.datapath_type,
        }
        context.set_binding(segments[0][api.ID], portbindings.VIF_TYPE_OVS, details)
