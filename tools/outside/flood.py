"""A stranger that floods members: python flood.py API_PORT LEDGER_PORT ADDRESS... It runs until it is killed, and prints a dot for each hundred connections."""
import asyncio
import contextlib
import itertools
import os
import resource
import ssl
import sys

ANY_CERTIFICATE = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
ANY_CERTIFICATE.check_hostname, ANY_CERTIFICATE.verify_mode = False, ssl.CERT_NONE
READ = b"\x0a\x02\x0a\x00"  # the state of the consortium
connections = itertools.count(1)


def head(method, length):
    return f"POST /tallyboard.v1.PublicService/{method} HTTP/1.1\r\nHost: m\r\nContent-Type: application/proto\r\nContent-Length: {length}\r\n\r\n".encode()


async def silent(reader, writer):
    await reader.read()


async def junk(reader, writer):
    writer.write(os.urandom(2000))
    await reader.read()


async def unfinished(reader, writer):
    writer.write(head("Submit", 30 << 20) + bytes(6 << 20))
    while True:
        await writer.drain()
        await asyncio.sleep(1)
        writer.write(bytes(20_000))


async def unread(reader, writer):
    while True:
        writer.write((head("Read", len(READ)) + READ) * 20)
        await writer.drain()
        await asyncio.sleep(0.5)


async def again_and_again(address, port, tls, attack):
    while True:
        with contextlib.suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection(address, port, ssl=tls)
            if next(connections) % 100 == 0:
                print(".", end="", flush=True)
            try:
                await attack(reader, writer)
            finally:
                writer.transport.abort()
        await asyncio.sleep(1)


def report_error(loop: asyncio.AbstractEventLoop, context: dict) -> None:
    """asyncio closes a connection twice if it breaks as it is aborted, and its traceback would pass for a failure of the scenario."""
    if "_call_connection_lost" not in context["message"]:
        loop.default_exception_handler(context)


async def main(api, ledger, *addresses):
    asyncio.get_running_loop().set_exception_handler(report_error)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    plan = [(ledger, None, silent, 600), (ledger, None, junk, 50), (api, None, silent, 600), (api, ANY_CERTIFICATE, silent, 300),
            (api, ANY_CERTIFICATE, unfinished, 20), (api, ANY_CERTIFICATE, unread, 20)]
    await asyncio.gather(*(again_and_again(address, int(port), tls, attack) for address in addresses for port, tls, attack, count in plan for _ in range(count)))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
