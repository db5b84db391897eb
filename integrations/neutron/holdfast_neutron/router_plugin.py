"""The service plugin `holdfast-router`: Neutron's router tables, without L3 agents."""

from typing import Any

from neutron.db import extraroute_db, l3_fip_pools_db, l3_fip_port_details, l3_gwmode_db
from neutron.db.models import l3 as l3_models
from neutron.quota import resource_registry
from neutron_lib import constants
from neutron_lib.plugins import constants as plugin_constants
from neutron_lib.services import base
from oslo_config import cfg

from holdfast_neutron import capabilities, translation
from holdfast_neutron.client import JSON


class HoldfastRouterPlugin(
    base.ServicePluginBase,
    extraroute_db.ExtraRoute_dbonly_mixin,
    l3_gwmode_db.L3_NAT_dbonly_mixin,
    l3_fip_port_details.Fip_port_details_db_mixin,
    l3_fip_pools_db.FloatingIPPoolsDbMixin,
):
    supported_extension_aliases = capabilities.ROUTER_EXTENSIONS
    __native_pagination_support = True
    __native_sorting_support = True
    __filter_validation_support = True

    @resource_registry.tracked_resources(router=l3_models.Router, floatingip=l3_models.FloatingIP)
    def __init__(self) -> None:
        if "holdfast" not in cfg.CONF.ml2.mechanism_drivers:
            raise ValueError("service_plugins has holdfast-router, so [ml2] mechanism_drivers must have holdfast")
        # A gateway that does not state enable_snat is accepted, and the API shows that it has none.
        cfg.CONF.set_override("enable_snat_by_default", False)
        super().__init__()

    @classmethod
    def get_plugin_type(cls) -> str:
        return str(plugin_constants.L3)

    def get_plugin_description(self) -> str:
        return "Distributed routers and floating IPs on Holdfast"

    def create_router(self, context: Any, router: JSON) -> Any:
        self._check_gateway(router["router"])
        return super().create_router(context, router)

    def update_router(self, context: Any, router_id: str, router: JSON) -> Any:
        self._check_gateway(router["router"])
        return super().update_router(context, router_id, router)

    def create_floatingip(self, context: Any, floatingip: JSON, initial_status: str = constants.FLOATINGIP_STATUS_DOWN) -> Any:
        return super().create_floatingip(context, floatingip, initial_status)

    @staticmethod
    def _check_gateway(fields: JSON) -> None:
        """Neutron sets a gateway in several transactions, so a rejection by the last would leave the earlier ones."""
        gateway = fields.get("external_gateway_info")
        translation.check_source_nat(isinstance(gateway, dict) and bool(gateway.get("enable_snat")))
