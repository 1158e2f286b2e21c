"""A cluster on loopback whose links between nodes pass through a TCP proxy.

Each node starts with a cluster.toml in which the other nodes have the ports of the proxy.
The proxy only delays bytes or closes connections, as a network can.
"""

import asyncio
import contextlib
import dataclasses
import re
import threading
import tomllib

import support

HOST = "127.0.0.1"
PROXY_PORT_OFFSET = 100
HEARTBEAT_HEADER = b"\xff" * 4  # Precedes the first frame of an identity link.
SERVICES = ["replication", "checkpoint", "session", "heartbeat", "data", "coordinator",
            "administration", "witness"]


@dataclasses.dataclass(eq=False)
class Flow:
    """One direction of a link. `sender` and `receiver` are node names."""

    sender: str
    receiver: str
    service: str
    writer: asyncio.StreamWriter

    def matches_filter(self, sender="", receiver="", service=""):
        """Each argument is a prefix."""
        return (self.sender.startswith(sender) and self.receiver.startswith(receiver)
                and self.service.startswith(service))


def decode_hello(frame):
    """Returns the sender, receiver and service of the first frame of a link."""
    values, value, shift = [], 0, 0
    for byte in frame:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            values.append(value)
            value = shift = 0
    names = [[f"manager-{index}", f"data-{group}-{index}", f"coordinator-{index}"][role]
             for role, group, index in (values[2:5], values[5:8])]
    return *names, SERVICES[values[8]] if values[8] < len(SERVICES) else "other"


class LinkProxy:
    def __init__(self, ports):
        self.flows = set()
        self.hold_filters = []
        self.loop = asyncio.new_event_loop()
        for port in ports:
            self.loop.run_until_complete(
                asyncio.start_server(self.serve_link, HOST, port + PROXY_PORT_OFFSET))
        self.tasks = set()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def hold_flows(self, **flow_filter):
        """Delays the bytes of the matching flows until release_flows()."""
        self.hold_filters = [*self.hold_filters, flow_filter]

    def release_flows(self, **flow_filter):
        self.hold_filters = [other for other in self.hold_filters if other != flow_filter]

    def reset_flows(self, **flow_filter):
        """Closes the connection to the receiver of each matching flow."""
        for flow in list(self.flows):
            if flow.matches_filter(**flow_filter):
                self.loop.call_soon_threadsafe(flow.writer.transport.abort)

    async def wait_for_release(self, flow):
        while any(flow.matches_filter(**flow_filter) for flow_filter in self.hold_filters):
            await asyncio.sleep(0.005)

    async def forward_bytes(self, reader, flow, data):
        self.flows.add(flow)
        with contextlib.suppress(OSError):
            while True:
                data = data or await reader.read(1 << 18)
                await self.wait_for_release(flow)
                if not data:
                    break
                flow.writer.write(data)
                data = b""
                await flow.writer.drain()
        self.flows.discard(flow)
        flow.writer.close()

    async def serve_link(self, reader, writer):
        self.tasks.add(asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            header = await reader.readexactly(4)
            if header == HEARTBEAT_HEADER:
                header += await reader.readexactly(4)
            frame = await reader.readexactly(int.from_bytes(header[-4:], "little"))
            connector, acceptor, service = decode_hello(frame)
            port = writer.get_extra_info("sockname")[1] - PROXY_PORT_OFFSET
            node_reader, node_writer = await asyncio.open_connection(HOST, port)
            request_flow = Flow(connector, acceptor, service, node_writer)
            reply_flow = Flow(acceptor, connector, service, writer)
            await asyncio.gather(self.forward_bytes(reader, request_flow, header + frame),
                                 self.forward_bytes(node_reader, reply_flow, b""))
        writer.close()
        self.tasks.discard(asyncio.current_task())


def load_nodes(cluster):
    return tomllib.loads((cluster.directory / "cluster.toml").read_text())["nodes"]


def start_proxied_node(cluster, name):
    path = cluster.directory / "cluster.toml"
    direct_text = path.read_text()
    own_port = load_nodes(cluster)[name]["port"]
    path.write_text(re.sub(rf"(?m)^port = (?!{own_port}$)(\d+)$",
                           lambda match: f"port = {int(match[1]) + PROXY_PORT_OFFSET}",
                           direct_text))
    try:
        cluster.run_command("start", name)
    finally:
        path.write_text(direct_text)


@contextlib.contextmanager
def start_proxied_cluster(create_proxy=LinkProxy, **options):
    """Yields the cluster and its LinkProxy. `options` are those of support.start_cluster()."""
    with support.start_cluster(**options) as cluster:
        cluster.run_command("down")
        nodes = load_nodes(cluster)
        proxy = create_proxy([node["port"] for node in nodes.values()])
        for name in nodes:
            start_proxied_node(cluster, name)
        cluster.run_command("wait", "--all", "--timeout", 30)
        cluster.run_command("rebalance")
        yield cluster, proxy
