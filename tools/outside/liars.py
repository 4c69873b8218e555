"""Members and hospitals that lie. The nodes are the ordinary programs, and the lies are told by a front that holds their keys.

A front stands between a member's API and its callers. It shows the member's key, so to a caller it is that member. It passes a
hospital's calls on under the hospital's key, so to the member it is that hospital. Consensus does not go through it."""
import asyncio
import base64
import collections
import contextlib
import datetime
import hashlib
import hmac
import json
import random
import ssl
import struct
import threading
import time

import h2.config
import h2.connection
import h2.events
import h2.exceptions
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from google.protobuf import json_format, message as protobuf
from tallyboard.v1 import api_pb2, entry_pb2, state_pb2

from consortium import API_PORT, read, write
from network import CLIENTS

FRONT_PORT = 23000
PING, PONG, BEAT = 2**32 - 1, 2**32 - 2, 2**32 - 3
ENDED = (OSError, EOFError, h2.exceptions.H2Error)
QUERIES = {"Read": api_pb2.ReadRequest, "Watch": api_pb2.ReadRequest, "GetBoard": api_pb2.BoardRequest, "GetReceipt": api_pb2.ReceiptRequest}
LISTS = {"GetBoard": (api_pb2.BoardPage, "rows"), "GetBlocks": (api_pb2.Blocks, "blocks"), "GetReports": (api_pb2.Reports, "reports"),
         "GetRecords": (api_pb2.Records, "records"), "GetVouched": (api_pb2.Vouched, "reports")}
REASONS = ["QUOTA", "CLOSED", "BAD_MODEL", "NOT_FOUND", "NOT_ALLOWED", "BUDGET", "SET_ASIDE", "FORK", "WRONG_DAY", "BAD_PROOF", "CONFLICT"]


def digest(label, *parts):
    return hashlib.sha256(b"".join(struct.pack(">Q", len(p)) + p for p in [f"tallyboard/v1/{label}".encode(), *parts])).digest()


def delimited(number: int, content: bytes) -> bytes:
    """A protobuf field with a number below 16."""
    return bytes([number << 3 | 2]) + entry_pb2.Signed(author=content).SerializeToString()[1:]


def first_field(message: bytes) -> tuple[bytes, bytes]:
    """The contents of a message's first field, which has a length and a number below 16, and all that follows it."""
    end = next(at for at in range(1, 6) if message[at] < 128) + 1
    length = sum((byte & 127) << 7 * n for n, byte in enumerate(message[1:end]))
    return message[end:end + length], message[end + length:]


def opened_report(blob: bytes) -> entry_pb2.Report:
    """With its attachment put back, if it comes with one."""
    report = entry_pb2.Report.FromString(entry_pb2.Signed.FromString(blob).payload)
    if blob[0] >> 3 == 13:
        attachment = entry_pb2.Attachment.FromString(first_field(blob)[0])
        report.inference = attachment.inference
        if attachment.coin_proof:
            report.coin.proof = attachment.coin_proof
    return report


def signed_report(identity: object, report: entry_pb2.Report) -> bytes:
    """The blob of a report, which this changes."""
    report.ClearField("attachment")
    if not report.inference:
        return identity.sign(report).SerializeToString()
    attachment = entry_pb2.Attachment(coin_proof=report.coin.proof, inference=report.inference).SerializeToString()
    report.inference, report.attachment = b"", hashlib.sha256(attachment).digest()
    if report.HasField("coin"):
        report.coin.proof = b""
    signed = identity.sign(report).SerializeToString()
    return delimited(13, attachment) + signed + bytes([15 << 3 | 5]) + len(signed).to_bytes(4, "little")


def flipped(content, rng):
    content = bytearray(content or b"\0")
    content[rng.randrange(len(content))] ^= 1 << rng.randrange(8)
    return bytes(content)


def refusal(rng):
    return state_pb2.Refusal(reason=f"REASON_{rng.choice(REASONS)}", message="a lie", day=rng.randrange(30000))


def consortium_id():
    genesis = json_format.Parse(read("trust.json"), entry_pb2.Genesis())
    for card in genesis.members:
        card.api_address = card.ledger_address = ""
    genesis.ClearField("handovers")
    return digest("consortium", genesis.SerializeToString())


def derived_secret(key_file: str, purpose: str) -> bytes:
    seed = base64.b64decode("".join(line for line in read(key_file).splitlines() if "-" not in line))
    return hmac.digest(seed, digest(purpose) + b"\1", "sha256")


class Identity:
    """A node's signing key, and a certificate for it."""

    def __init__(self, node, consortium_id, subject, folder=None):
        self.key = Ed25519PrivateKey.from_private_bytes(derived_secret(f"{folder or node}/{node}.key", "signing key"))
        self.consortium_id, self.path = consortium_id, f"tmp/{node}.pem"
        certificate = x509.CertificateBuilder(subject, subject, self.key.public_key(), 1, datetime.datetime(2000, 1, 1), datetime.datetime(9999, 1, 1))
        pem = serialization.Encoding.PEM
        write(self.path, (certificate.sign(self.key, None).public_bytes(pem)
                          + self.key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())).decode())

    def sign(self, message, *rest):
        """rest are more messages of its type, whose fields come after its own."""
        payload = b"".join(part.SerializeToString() for part in (message, *rest))
        signature = self.key.sign(digest("signed", self.consortium_id, message.DESCRIPTOR.name.encode(), hashlib.sha256(payload).digest()))
        return entry_pb2.Signed(author=self.key.public_key().public_bytes_raw(), payload=payload, signature=signature)


class Fronts:
    """One front for each member. They pass everything on as it is, but for what the nodes in `lying` send."""

    def __init__(self, consortium):
        self.consortium, self.history, self.lying = consortium, consortium.history, set()
        self.answers, self.reports = collections.defaultdict(list), collections.defaultdict(dict)
        real = ssl.get_server_certificate((consortium.network.address["m0"], API_PORT))  # its subject names the versions that it speaks
        subject = x509.load_pem_x509_certificate(real.encode()).subject
        self.identities = {node: Identity(node, consortium_id(), subject) for node in consortium.members + consortium.hospitals}
        self.identities |= {team: Identity(team, self.identities["m0"].consortium_id, subject, "teams") for team in consortium.teams}
        self.callers = {}
        for caller in consortium.hospitals + [CLIENTS]:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            if caller != CLIENTS:
                context.load_cert_chain(self.identities[caller].path)
            self.callers[consortium.network.address[caller]] = caller, context
        loop = asyncio.new_event_loop()
        loop.set_exception_handler(lambda loop, said: isinstance(said.get("exception"), (*ENDED, type(None))) or loop.default_exception_handler(said))
        self.servers = [loop.run_until_complete(self.listen(member)) for member in consortium.members]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def put_between(self, members, callers):
        """From their next start, those callers reach those members through the fronts."""
        trust = json.loads(read("trust.json"))
        for card in (card for card in trust["members"] if card["name"] in members):
            card["api_address"] = f"{self.consortium.network.address[CLIENTS]}:{FRONT_PORT + int(card['name'][1:])}"
        write("trust-fronts.json", json.dumps(trust))
        for caller in callers:
            self.consortium.trusts[caller] = "trust-fronts.json"
            if caller != CLIENTS:
                write(f"{caller}/hospital.toml", read(f"{caller}/hospital.toml").replace("trust.json", "trust-fronts.json"))

    def begin_lying(self, nodes):
        for node in nodes:
            self.history.write("liar", node=node)
        self.lying |= set(nodes)

    def told(self, node, about, how, **notes):
        self.history.write("lie", node=node, about=about, how=how, **notes)

    # A member's lies

    def false_answer(self, member, method, request, answer, rng):
        """What a lying member gives in place of one true answer."""
        if method in QUERIES:
            query = QUERIES[method].FromString(request)
            query.ClearField("min_height")
            request = query.SerializeToString()
        earlier, others = self.answers[method, request], self.answers[method]
        earlier.append(answer)
        others.append(answer)
        how = rng.choice(["true", "oldest", "oldest", "stale", "another's", "flipped", "cut short", "empty"] + ["list"] * 3 * (method in LISTS) + ["window"] * 3 * (method == "Duties"))
        if how == "list":
            kind, field = LISTS[method]
            page = kind.FromString(answer)
            items = list(getattr(page, field))
            getattr(page, field)[:] = rng.choice([items[:-1], items[1:], items[::-1], items + items[-1:], []])
            false = page.SerializeToString()
        elif how == "window":
            false = api_pb2.Assignment(state_proof=api_pb2.Assignment.FromString(answer).state_proof, window=rng.choice([0, 1, 2**64 - 1])).SerializeToString()
        else:
            false = {"true": answer, "oldest": earlier[0], "stale": rng.choice(earlier), "another's": rng.choice(others), "flipped": flipped(answer, rng),
                     "cut short": answer[:rng.randrange(len(answer) + 1)], "empty": b""}[how]
        if false != answer:
            self.told(member, method, how)
        return false

    def false_duties(self, member: str, hospital: str, true: api_pb2.Assignment, rng: random.Random) -> api_pb2.Assignment:
        try:
            return api_pb2.Assignment.FromString(self.false_answer(member, "Duties", hospital.encode(), true.SerializeToString(), rng))
        except protobuf.DecodeError:
            return api_pb2.Assignment()

    def assignments_after(self, hospital: str, true: api_pb2.Assignment) -> list[api_pb2.Assignment]:
        """What a front adds to a hospital's feed."""
        return []

    # A hospital's lies

    def false_request(self, hospital, member, content):
        """What a lying hospital sends in place of a true report or commitment. It signs that. Each tally has its own kind of lie."""
        request, identity = api_pb2.Request.FromString(content), self.identities[hospital]
        if request.HasField("follow"):
            return content
        if request.HasField("commitment"):
            commitment = entry_pb2.ResultCommitment.FromString(request.commitment.payload)
            if hospital in self.lying and random.Random(f"{self.consortium.seed} {hospital} {commitment.tally or commitment.tally_id.hex()}").random() < 0.15:
                commitment.digest = hashlib.sha256(commitment.digest + member.encode()).digest() if member != "m0" else commitment.digest
                self.told(hospital, "commitment", "one for each member", tally=commitment.tally)
            return api_pb2.Request(commitment=identity.sign(commitment)).SerializeToString()
        true = opened_report(request.report)
        self.reports[true.tally][hospital] = true
        if hospital not in self.lying:
            self.history.write("true report", node=hospital, tally=true.tally)
            return content
        rng, report = random.Random(f"{self.consortium.seed} {true.tally} {hospital}"), entry_pb2.Report.FromString(true.SerializeToString())
        alike = [r for tally in self.reports.values() for r in tally.values() if r != true and len(r.proved) == len(true.proved)]
        how = rng.choice(["swapped counts", "flipped for each member"] + ["copied"] * 2 * bool(alike) + ["flipped inference", "copied inference", "no inference"] * bool(true.inference)
                         + ["no coin"] * true.HasField("coin") + ["other width"] * bool(true.noise_width))
        other = next((r for r in alike if r.tally == true.tally), alike[-1]) if alike else entry_pb2.Report(inference=true.inference[::-1])
        if how == "swapped counts":
            report.proved = true.proved[64:128] + true.proved[:64] + true.proved[128:]
        elif how == "flipped for each member":
            report.proved = flipped(true.proved, random.Random(f"{true.tally} {member}"))
        elif how == "copied":
            report.proved = other.proved
        elif how == "flipped inference":
            report.inference = flipped(true.inference, rng)
        elif how == "copied inference":
            report.inference = other.inference
        elif how == "other width":
            report.noise_width += 1
        else:
            report.ClearField(how.removeprefix("no "))
        self.told(hospital, "report", how, tally=true.tally)
        return api_pb2.Request(report=signed_report(identity, report)).SerializeToString()

    # Connections

    async def listen(self, member):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.identities[member].path)
        context.set_alpn_protocols(["h2", "http/1.1"])
        async def serve(reader, writer):
            caller = self.callers[writer.get_extra_info("peername")[0]]
            speak = self.serve_calls if writer.get_extra_info("ssl_object").selected_alpn_protocol() == "h2" else self.serve_stream
            with contextlib.suppress(*ENDED), contextlib.closing(writer):
                await speak(member, caller, reader, writer)
        return await asyncio.start_server(serve, self.consortium.network.address[CLIENTS], FRONT_PORT + int(member[1:]), ssl=context)

    def dial(self, member, caller):
        return asyncio.open_connection(self.consortium.network.address[member], API_PORT, ssl=caller[1])

    async def serve_stream(self, member, caller, reader, writer):
        """A hospital's stream of reports and duties. A lying member ends it every few seconds, and lies in another way on the next."""
        hospital, rng = caller[0], random.Random(f"{self.consortium.seed} {caller[0]} {time.time() // 6}")
        how = rng.choice(["swallowed", "refused", "flipped", "false coin"]) if member in self.lying else None
        def send(to, content):
            to.write(struct.pack(">I", len(content)) + content)
        async def messages(source, pings_to):
            while True:
                length, = struct.unpack(">I", await source.readexactly(4))
                if length < BEAT:
                    yield await source.readexactly(length)
                elif length == BEAT:
                    if pings_to is not writer:
                        pings_to.write(struct.pack(">I", BEAT))
                elif length == PING:
                    pings_to.write(struct.pack(">I", PING if pings_to is not writer else PONG))
                else:
                    writer.write(struct.pack(">I", PONG))
        async def pretend():
            writer.write(b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: tallyboard-stream\r\n\r\n")
            send(writer, b"")
            send(writer, api_pb2.Answers(credit=1000).SerializeToString())
            number = 0
            async for _ in messages(reader, writer):
                failure = api_pb2.Failure(code=9, message="a lie", refusal=refusal(rng)) if how == "refused" else None
                send(writer, api_pb2.Answers(credit=1000, answers=[api_pb2.Answer(request=number, failure=failure)]).SerializeToString())
                self.told(member, "Requests", how)
                number += 1
        async def requests(upstream):
            async for content in messages(reader, upstream):
                send(upstream, self.false_request(hospital, member, content))
        async def answers(downstream):
            writer.write(await downstream.readuntil(b"\r\n\r\n"))
            send(writer, await downstream.readexactly(struct.unpack(">I", await downstream.readexactly(4))[0]))
            async for content in messages(downstream, writer):
                batch = api_pb2.Answers.FromString(content)
                for answer in (a for a in batch.answers if how == "false coin" and a.HasField("coin_answer")):
                    coin = entry_pb2.CoinAnswer.FromString(answer.coin_answer.payload)
                    coin.share = flipped(coin.share, rng)
                    answer.coin_answer.CopyFrom(self.identities[member].sign(coin))
                    self.told(member, "Requests", how)
                for answer in [a for a in batch.answers if a.HasField("assignment")]:
                    batch.answers.extend(api_pb2.Answer(request=answer.request, assignment=a) for a in self.assignments_after(hospital, answer.assignment))
                    if member in self.lying:
                        answer.assignment.CopyFrom(self.false_duties(member, hospital, answer.assignment, rng))
                send(writer, flipped(content, rng) if how == "flipped" and rng.random() < 0.3 else batch.SerializeToString())
        head = await reader.readuntil(b"\r\n\r\n")
        with contextlib.ExitStack() as stack:
            if how in ("swallowed", "refused"):
                work = [pretend()]
            else:
                downstream, upstream = await self.dial(member, caller)
                stack.callback(upstream.close)
                upstream.write(head)
                work = [requests(upstream), answers(downstream)]
            tasks = [asyncio.create_task(w) for w in work]
            for task in tasks:
                stack.callback(task.cancel)
            for task in (await asyncio.wait(tasks, timeout=6 if how else None, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()

    async def serve_calls(self, member, caller, reader, writer):
        """Callers speak HTTP/2. Each call is passed on by itself, over HTTP/1.1."""
        link = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False, header_encoding="utf-8"))
        link.initiate_connection()
        calls, tasks = {}, {}
        async def answer(stream, headers, body):
            with contextlib.suppress(*ENDED):
                try:
                    async with contextlib.aclosing(self.call(member, caller, headers, bytes(body))) as parts:
                        link.send_headers(stream, await anext(parts))
                        async for part in parts:
                            while part:
                                size = min(len(part), link.local_flow_control_window(stream), link.max_outbound_frame_size)
                                link.send_data(stream, part[:size]) if size else await asyncio.sleep(0.01)
                                part = part[size:]
                                writer.write(link.data_to_send())
                    link.end_stream(stream)
                except (OSError, EOFError):
                    link.reset_stream(stream, 2)
                writer.write(link.data_to_send())
        try:
            while received := await reader.read(1 << 16):
                for event in link.receive_data(received):
                    if isinstance(event, h2.events.RequestReceived):
                        calls[event.stream_id] = dict(event.headers), bytearray()
                    elif isinstance(event, h2.events.DataReceived):
                        calls[event.stream_id][1].extend(event.data)
                        link.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                    elif isinstance(event, h2.events.StreamEnded):
                        tasks[event.stream_id] = asyncio.create_task(answer(event.stream_id, *calls.pop(event.stream_id)))
                    elif isinstance(event, h2.events.StreamReset) and event.stream_id in tasks:
                        tasks.pop(event.stream_id).cancel()
                writer.write(link.data_to_send())
        finally:
            for task in tasks.values():
                task.cancel()

    async def call(self, member, caller, headers, request):
        """Yields the answer's headers, and then its parts. Lying members that get one request at about one time tell the same lie."""
        method, lying = headers[":path"].rsplit("/")[-1], member in self.lying
        streams = "connect+" in headers.get("content-type", "")
        rng = random.Random(hashlib.sha256(request + f"{self.consortium.seed} {method} {time.time() // 0.5}".encode()).digest())
        how = rng.choice([None] * 7 + ["silent", "refused", "taken and refused"]) if lying else None
        if lying and headers[":method"] == "HEAD":  # so that it is the nearest
            yield [(":status", "200")]
            return
        if how:
            self.told(member, method, how)
        if how == "silent":
            await asyncio.Event().wait()
        downstream, upstream = await self.dial(member, caller)
        with contextlib.closing(upstream):
            passed = {k: v for k, v in headers.items() if k[0] != ":" and "accept-encoding" not in k and not (lying and k == "tallyboard-seen")}
            lines = [f"{headers[':method']} {headers[':path']} HTTP/1.1", *(f"{k}: {v}" for k, v in {**passed, "host": member, "content-length": len(request)}.items())]
            if how != "refused":
                upstream.write("\r\n".join(lines + ["", ""]).encode() + request)
                first, *lines = (await downstream.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                status, given = first.split()[1], {k.lower(): v for k, v in (line.split(": ", 1) for line in lines)}
            if how:
                detail = {"type": "tallyboard.v1.Refusal", "value": base64.b64encode(refusal(rng).SerializeToString()).decode().rstrip("=")}
                error = {"code": "failed_precondition", "message": "a lie", "details": [detail]}
                yield [(":status", "200" if streams else "400"), ("content-type", headers["content-type"] if streams else "application/json")]
                yield envelope(2, json.dumps({"error": error}).encode()) if streams else json.dumps(error).encode()
                return
            yield [(":status", status)] + [(k, v) for k, v in given.items() if k not in ("content-length", "transfer-encoding", "connection")]
            held = b""
            async for part in body_parts(downstream, given if headers[":method"] != "HEAD" else {}):
                held += part
                while streams and len(held) >= 5 and len(held) >= (end := 5 + int.from_bytes(held[1:5])):
                    flags, message, held = held[0], held[5:end], held[end:]
                    yield envelope(flags, self.false_answer(member, method, request[5:], message, rng) if lying and not flags else message)
            yield self.false_answer(member, method, request, held, rng) if lying and status == "200" and not streams else held


def envelope(flags, message):
    return struct.pack(">BI", flags, len(message)) + message


async def body_parts(reader, headers):
    if "transfer-encoding" not in headers:
        yield await reader.readexactly(int(headers.get("content-length", 0)))
        return
    while size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(size + 2))[:-2]
