"""The service plugin `holdfast-router`: Neutron's router tables, without L3 agents."""

import copy
from typing import Any

from neutron.db import extraroute_db, l3_fip_pools_db, l3_fip_port_details, l3_gwmode_db
from neutron.db.models import l3 as l3_models
from neutron.quota import resource_registry
from neutron_lib import constants
from neutron_lib.db import api as db_api
from neutron_lib.plugins import constants as plugin_constants
from neutron_lib.services import base
from oslo_config import cfg

from holdfast_neutron import capabilities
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
        super().__init__()

    @classmethod
    def get_plugin_type(cls) -> str:
        return str(plugin_constants.L3)

    def get_plugin_description(self) -> str:
        return "Distributed routers, gateways and floating IPs on Holdfast"

    def delete_router(self, context: Any, router_id: str) -> None:
        """Neutron removes the gateway in a transaction of its own, which a route through it would make invalid."""
        with db_api.CONTEXT_READER.using(context):
            router = self._ensure_router_not_in_use(context, router_id)
            has_gateway_routes = bool(router.gw_port_id and router.route_list)
        if has_gateway_routes:
            self.update_router(context, router_id, {"router": {"routes": []}})
        super().delete_router(context, router_id)

    @db_api.retry_if_session_inactive()
    def update_router(self, context: Any, router_id: str, router: JSON) -> Any:
        """Neutron commits the routes, enable_snat, the removal of the former gateway and the new one separately.

        In one transaction only the result is validated, and a refusal changes nothing.
        """
        # Neutron's router code permits this for a gateway's port, which has no effect outside the database.
        context = copy.copy(context)
        context.GUARD_TRANSACTION = False
        with db_api.CONTEXT_WRITER.using(context):
            super().update_router(context, router_id, router)
        return self.get_router(context, router_id)

    def create_floatingip(self, context: Any, floatingip: JSON, initial_status: str = constants.FLOATINGIP_STATUS_DOWN) -> Any:
        return super().create_floatingip(context, floatingip, initial_status)
