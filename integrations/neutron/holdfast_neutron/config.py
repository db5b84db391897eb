"""The [holdfast] section of Neutron's configuration."""

from typing import Any

from oslo_config import cfg, types

from holdfast_neutron.client import Client

GROUP = "holdfast"
DEFAULT_METADATA_ADDRESS = "169.254.169.254"
OPTIONS = [
    cfg.ListOpt(
        "endpoints",
        item_type=types.URI(schemes=["https"]),
        required=True,
        help="API URLs of the controllers, such as https://controller-0.example.net:7400.",
    ),
    cfg.StrOpt("ca_file", required=True, help="PEM file with the CA certificates of the controllers."),
    cfg.StrOpt("certificate_file", required=True, help="PEM file with a certificate of the role operator."),
    cfg.StrOpt("key_file", required=True, help="PEM file with the private key of certificate_file."),
    cfg.StrOpt("integration_bridge", default="br-int", help="The --bridge of the agents, to which Nova attaches interfaces."),
    cfg.StrOpt("datapath_type", default="system", choices=["system", "netdev"], help="The --datapath-type of the agents."),
    cfg.BoolOpt(
        "metadata", default=False, help="Serve instance metadata in every network. Each agent then needs --metadata-url."
    ),
    cfg.IPOpt("metadata_address", version=4, help="The address at which guests reach that service, instead of 169.254.169.254."),
    cfg.IntOpt("comparison_interval", default=3600, min=1, help="Seconds between full comparisons of Neutron and Holdfast."),
]


def list_options() -> list[tuple[str, list[Any]]]:
    return [(GROUP, OPTIONS)]


def register_options() -> None:
    cfg.CONF.register_opts(OPTIONS, GROUP)


def get_metadata_address() -> str | None:
    """Returns None without the service."""
    options = cfg.CONF[GROUP]
    return (options.metadata_address or DEFAULT_METADATA_ADDRESS) if options.metadata else None


def create_client(retry_seconds: float = 0) -> Client:
    """Raises ValueError if an option is missing or a file does not load."""
    options = cfg.CONF[GROUP]
    for option in OPTIONS:
        if option.required and not options[option.dest]:
            raise ValueError(f"[{GROUP}] {option.dest} is required")
    try:
        return Client(options.endpoints, options.ca_file, options.certificate_file, options.key_file, retry_seconds)
    except OSError as error:
        files = f"ca_file {options.ca_file}, certificate_file {options.certificate_file} and key_file {options.key_file}"
        raise ValueError(f"[{GROUP}] cannot load {files}: {error}") from error
