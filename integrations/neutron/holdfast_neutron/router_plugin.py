"""The service plugin `holdfast-router`: Neutron's router tables, without L3 agents."""

from typing import Any

from neutron.db import extraroute_db, l3_fip_pools_db, l3_fip_port_details, l3_gwmode_db
from neutron.db.models import l3 as l3_models
from neutron.quota import resource_registry
from neutron_lib import constants
from neutron_lib.db import api as db_api
from neutron_lib.plugins import constants as plugin_constants
from neutron_lib.services import base
from oslo_config import cfg

from holdfast_neutron import capabilities, reader, routed_prefixes
from holdfast_neutron.client import JSON
from holdfast_neutron.translation import get_ip_version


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

    def _update_router_gw_info(self, context: Any, router_id: str, info: JSON | None, *arguments: Any, **options: Any) -> Any:
        """Neutron commits enable_snat, the removal of the former gateway and the new gateway one after the other."""
        if info and info.get("network_id"):
            self._validate_gateway_info(context, router_id, info)
        else:
            # With enable_snat_by_default = false, the first of these commits could conflict, and so prevent the removal.
            info = {"network_id": None, "enable_snat": True}
        return super()._update_router_gw_info(context, router_id, info, *arguments, **options)

    def _validate_gateway_info(self, context: Any, router_id: str, info: JSON) -> None:
        """Checks the result first, so that a conflict of prefixes leaves the router its former gateway."""
        with db_api.CONTEXT_WRITER.using(context):
            network, connection = self._core_plugin._get_network(context, info["network_id"]), context.session.connection()
            router = reader.load_routers(connection, [router_id]).get(router_id)
            if not (router and network.external):
                return
            if fixed_ips := info.get("external_fixed_ips"):
                cidrs = {subnet.id: subnet.cidr for subnet in network.subnets}
                addresses = [fixed.get("ip_address") or cidrs.get(fixed.get("subnet_id")) for fixed in fixed_ips]
            elif router.gateway and router.gateway.network_id == network.id:
                addresses = list(router.gateway.ip_addresses)
            else:
                addresses = [subnet.cidr for subnet in network.subnets]
            ip_versions = {get_ip_version(address) for address in addresses if address}
            routed_prefixes.validate_gateway(connection, router, network.id, ip_versions, enable_snat=self._get_enable_snat(info))

    def create_floatingip(self, context: Any, floatingip: JSON, initial_status: str = constants.FLOATINGIP_STATUS_DOWN) -> Any:
        return super().create_floatingip(context, floatingip, initial_status)
