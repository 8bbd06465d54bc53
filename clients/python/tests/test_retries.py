"""Runs each write method of Google's library against a server that fails its first attempts."""

import asyncio
import inspect
import os
import signal
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import grpc
import pytest
from google.api_core.exceptions import ServiceUnavailable
from google.api_core.retry import Retry
from google.auth.credentials import AnonymousCredentials
from google.cloud import bigtable_admin_v2, bigtable_v2
from google.cloud.bigtable import Client, data, row_filters
from google.cloud.bigtable.data.exceptions import MutationsExceptionGroup
from google.cloud.bigtable.data.read_modify_write_rules import IncrementRule
from google.cloud.bigtable_admin_v2.services.bigtable_table_admin import transports
from google.protobuf.empty_pb2 import Empty
from google.protobuf.timestamp_pb2 import Timestamp
from google.protobuf.unknown_fields import UnknownFieldSet
from google.rpc.code_pb2 import OK, UNAVAILABLE

from froe_bigtable import enable_idempotency_tokens

pytestmark = pytest.mark.filterwarnings("ignore:Connecting to Bigtable emulator")

ENTRY_COUNT = 3
MIN_DELAY_SECONDS = 0.9
MUTATION = data.DeleteAllFromRow()
ENTRY = data.RowMutationEntry(b"row", MUTATION)
ENTRY_FIELDS = {"row_key": b"row", "mutations": [{"delete_from_row": {}}]}


class Token(NamedTuple):
    value: bytes
    start_seconds: int


def parse_fields(message: bytes, field_number: int) -> list[bytes]:
    fields = UnknownFieldSet(Empty.FromString(message))
    return [field.data for field in fields if field.field_number == field_number]


def parse_token(write: bytes, field_number: int) -> Token:
    [idempotency] = parse_fields(write, field_number)
    [value] = parse_fields(idempotency, 1)
    [start_time] = parse_fields(idempotency, 2)
    return Token(value, Timestamp.FromString(start_time).seconds)


class FailingService:
    """Records the tokens of each attempt. Each call succeeds in its third attempt."""

    def __init__(self) -> None:
        self.attempts: list[list[Token]] = []
        self.is_silent = False
        self.fails_after_response = False
        self.silent_call_start = threading.Event()
        self.silent_call_end = threading.Event()
        self.client_options: dict[str, Any] = {
            "project": "p",
            "credentials": AnonymousCredentials(),
        }

    def wait_if_silent(self, context: grpc.ServicerContext) -> None:
        if self.is_silent and context.add_callback(self.silent_call_end.set):
            self.silent_call_start.set()
            self.silent_call_end.wait()

    def mutate_row(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        self.wait_if_silent(context)
        self.attempts.append([parse_token(request, 8)])
        if len(self.attempts) % 3 != 0:
            context.abort(grpc.StatusCode.UNAVAILABLE, "injected failure")
        return b""

    def mutate_rows(self, request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        """Fails the first attempt, and in the second the entries at even indexes, last first."""
        self.wait_if_silent(context)
        tokens = [parse_token(entry, 3) for entry in parse_fields(request, 2)]
        self.attempts.append(tokens)
        attempt_number = len(self.attempts) % 3
        if attempt_number == 1:
            if self.fails_after_response:
                yield bigtable_v2.MutateRowsResponse.serialize({"entries": [{"index": 0}]})
            context.abort(grpc.StatusCode.UNAVAILABLE, "injected failure")
        for index in reversed(range(len(tokens))):
            code = UNAVAILABLE if attempt_number == 2 and index % 2 == 0 else OK
            yield bigtable_v2.MutateRowsResponse.serialize(
                {"entries": [{"index": index, "status": {"code": code}}]}
            )

    def fail_call(self, request: bytes, context: grpc.ServicerContext) -> None:
        self.wait_if_silent(context)
        context.abort(grpc.StatusCode.UNAVAILABLE, "injected failure")

    def check_two_calls(self, write: Callable[[], object], entry_count: int) -> None:
        """Checks that each retry repeats its entries' tokens, and that no two entries share one."""
        start_seconds = int(time.time())
        write()
        write()

        first_tokens, second_tokens = self.attempts[0], self.attempts[3]
        assert self.attempts[:3] == [first_tokens, first_tokens, first_tokens[::2]]
        assert self.attempts[3:] == [second_tokens, second_tokens, second_tokens[::2]]
        tokens = first_tokens + second_tokens
        assert len({token.value for token in tokens}) == 2 * entry_count
        assert all(start_seconds <= token.start_seconds <= time.time() for token in tokens)


@pytest.fixture
def service(monkeypatch: pytest.MonkeyPatch) -> Iterator[FailingService]:
    enable_idempotency_tokens()
    service = FailingService()
    failing_handler = grpc.unary_unary_rpc_method_handler(service.fail_call)
    admin_handler = grpc.method_handlers_generic_handler(
        "google.bigtable.admin.v2.BigtableTableAdmin", {"DropRowRange": failing_handler}
    )
    handler = grpc.method_handlers_generic_handler(
        "google.bigtable.v2.Bigtable",
        {
            "MutateRow": grpc.unary_unary_rpc_method_handler(service.mutate_row),
            "MutateRows": grpc.unary_stream_rpc_method_handler(service.mutate_rows),
            "CheckAndMutateRow": failing_handler,
            "ReadModifyWriteRow": failing_handler,
        },
    )
    server = grpc.server(ThreadPoolExecutor(max_workers=1), [handler, admin_handler])
    port = server.add_insecure_port("127.0.0.1:0")
    monkeypatch.setenv("BIGTABLE_EMULATOR_HOST", f"127.0.0.1:{port}")
    service.client_options["client_options"] = {"api_endpoint": f"127.0.0.1:{port}"}
    server.start()
    yield service
    server.stop(grace=None)


@pytest.fixture
def classic_table(service: FailingService) -> Any:
    return Client(admin=True, **service.client_options).instance("i").table("t")


def create_classic_rows(table: Any) -> list[Any]:
    rows = [table.direct_row(b"row") for _ in range(ENTRY_COUNT)]
    for row in rows:
        row.set_cell("f", "q", b"value")
    return rows


def test_classic_commit(service: FailingService, classic_table: Any) -> None:
    row = classic_table.direct_row(b"row")

    def commit_row() -> None:
        row.delete()
        assert row.commit().code == OK

    service.check_two_calls(commit_row, entry_count=1)


@pytest.mark.parametrize("fails_after_response", [False, True])
def test_classic_mutate_rows(
    service: FailingService, classic_table: Any, fails_after_response: bool
) -> None:
    service.fails_after_response = fails_after_response
    service.check_two_calls(
        lambda: classic_table.mutate_rows(create_classic_rows(classic_table)), ENTRY_COUNT
    )


def test_classic_batcher(service: FailingService, classic_table: Any) -> None:
    def flush_rows() -> None:
        with classic_table.mutations_batcher() as batcher:
            batcher.mutate_rows(create_classic_rows(classic_table))

    service.check_two_calls(flush_rows, ENTRY_COUNT)


@pytest.mark.parametrize("method", ["row", "bulk", "batcher"])
def test_async_data_client(service: FailingService, method: str) -> None:
    async def write_entries() -> None:
        async with data.BigtableDataClientAsync(**service.client_options) as client:
            table = client.get_table("i", "t")
            if method == "row":
                assert inspect.iscoroutinefunction(table.mutate_row)
                await table.mutate_row(b"row", MUTATION)
            elif method == "bulk":
                await table.bulk_mutate_rows([ENTRY] * ENTRY_COUNT)
            else:
                async with table.mutations_batcher(flush_interval=None) as batcher:
                    for _ in range(ENTRY_COUNT):
                        await batcher.append(ENTRY)

    entry_count = 1 if method == "row" else ENTRY_COUNT
    service.check_two_calls(lambda: asyncio.run(write_entries()), entry_count)


@pytest.mark.parametrize("method", ["row", "bulk", "batcher"])
def test_sync_data_client(service: FailingService, method: str) -> None:
    module = pytest.importorskip("google.cloud.bigtable.data", minversion="2.28")

    def write_entries() -> None:
        with module.BigtableDataClient(**service.client_options) as client:
            table = client.get_table("i", "t")
            if method == "row":
                table.mutate_row(b"row", MUTATION)
            elif method == "bulk":
                table.bulk_mutate_rows([ENTRY] * ENTRY_COUNT)
            else:
                with table.mutations_batcher(flush_interval=None) as batcher:
                    for _ in range(ENTRY_COUNT):
                        batcher.append(ENTRY)

    service.check_two_calls(write_entries, entry_count=1 if method == "row" else ENTRY_COUNT)


def test_generated_mutate_row_with_a_reused_request(service: FailingService) -> None:
    client = Client(**service.client_options).table_data_client
    request = bigtable_v2.MutateRowRequest(ENTRY_FIELDS)

    service.check_two_calls(lambda: client.mutate_row(request), entry_count=1)


def test_generated_mutate_rows_with_a_reused_request(service: FailingService) -> None:
    client = Client(**service.client_options).table_data_client
    request = bigtable_v2.MutateRowsRequest(entries=[ENTRY_FIELDS])

    for _ in range(2):
        list(client.mutate_rows(request, retry=Retry(initial=0.01)))

    first_attempt, retry, second_call = service.attempts
    assert first_attempt == retry != second_call


@pytest.mark.skipif(not hasattr(bigtable_v2, "Idempotency"), reason="the release lacks the field")
def test_keeps_the_token_of_the_application(service: FailingService) -> None:
    idempotency = {"token": b"12345678", "start_time": {"seconds": 5}}

    Client(**service.client_options).table_data_client.mutate_row({"idempotency": idempotency})

    assert service.attempts == [[Token(b"12345678", 5)]] * 3


def test_classic_client_delays_a_failure(classic_table: Any) -> None:
    start_seconds = time.monotonic()

    statuses = classic_table.mutate_rows(create_classic_rows(classic_table), retry=None)

    assert statuses == [None] * ENTRY_COUNT
    assert time.monotonic() - start_seconds > MIN_DELAY_SECONDS


@pytest.mark.parametrize("method", ["condition", "increment", "drop"])
def test_classic_client_delays_a_failure_without_a_token(classic_table: Any, method: str) -> None:
    conditional_row = classic_table.conditional_row(b"row", row_filters.PassAllFilter(True))
    conditional_row.delete()
    append_row = classic_table.append_row(b"row")
    append_row.increment_cell_value("f", "q", 1)
    write = {
        "condition": conditional_row.commit,
        "increment": append_row.commit,
        "drop": classic_table.truncate,
    }[method]
    start_seconds = time.monotonic()

    with pytest.raises(ServiceUnavailable):
        write()

    assert time.monotonic() - start_seconds > MIN_DELAY_SECONDS


def test_async_data_client_delays_a_failed_increment(service: FailingService) -> None:
    async def increment_cell() -> None:
        async with data.BigtableDataClientAsync(**service.client_options) as client:
            start_seconds = time.monotonic()

            with pytest.raises(ServiceUnavailable):
                await client.get_table("i", "t").read_modify_write_row("r", IncrementRule("f", "q"))

            assert time.monotonic() - start_seconds > MIN_DELAY_SECONDS

    asyncio.run(increment_cell())


def test_generated_client_delays_a_failure(service: FailingService) -> None:
    client = Client(**service.client_options).table_data_client
    start_seconds = time.monotonic()

    with pytest.raises(ServiceUnavailable):
        client.mutate_row(ENTRY_FIELDS, retry=None)

    assert time.monotonic() - start_seconds > MIN_DELAY_SECONDS


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, TimeoutError])
@pytest.mark.parametrize("method", ["row", "classic_batch", "data_batch"])
def test_delays_the_exception_of_a_signal_handler(
    service: FailingService, classic_table: Any, method: str, error_type: type[BaseException]
) -> None:
    if method == "data_batch" and not hasattr(data, "Table"):
        pytest.skip("the synchronous data client exists since release 2.28")
    service.is_silent = True
    rows = create_classic_rows(classic_table)
    interrupt_times: list[float] = []

    def write_data_batch() -> None:
        client = vars(data)["BigtableDataClient"](**service.client_options)
        client.get_table("i", "t").bulk_mutate_rows([ENTRY])

    write: Callable[[], object] = {
        "row": lambda: classic_table._instance._client.table_data_client.mutate_row(ENTRY_FIELDS),
        "classic_batch": lambda: classic_table.mutate_rows(rows),
        "data_batch": write_data_batch,
    }[method]

    def send_interrupt() -> None:
        service.silent_call_start.wait()
        interrupt_times.append(time.monotonic())
        signal.raise_signal(signal.SIGINT)

    def raise_error(*_: object) -> None:
        raise error_type

    previous_handler = signal.signal(signal.SIGINT, raise_error)
    threading.Thread(target=send_interrupt, daemon=True).start()
    try:
        with pytest.raises((error_type, MutationsExceptionGroup)) as interrupt:
            write()
    finally:
        signal.signal(signal.SIGINT, previous_handler)

    assert time.monotonic() - interrupt_times[0] > MIN_DELAY_SECONDS
    assert service.silent_call_end.wait(timeout=30), f"{interrupt} keeps the call open"


@pytest.mark.parametrize("is_bulk", [False, True])
def test_async_data_client_delays_a_cancellation(service: FailingService, is_bulk: bool) -> None:
    async def cancel_write() -> None:
        async with data.BigtableDataClientAsync(**service.client_options) as client:
            table = client.get_table("i", "t")
            task = asyncio.create_task(
                table.bulk_mutate_rows([ENTRY]) if is_bulk else table.mutate_row(b"row", MUTATION)
            )
            assert await asyncio.to_thread(service.silent_call_start.wait, timeout=60)
            start_seconds = time.monotonic()
            task.cancel()

            with pytest.raises(asyncio.CancelledError):
                await task

            assert time.monotonic() - start_seconds > MIN_DELAY_SECONDS
            assert service.silent_call_end.wait(timeout=10)

    service.is_silent = True
    asyncio.run(cancel_write())


async def close_batcher(table: Any, entry_count: int) -> None:
    """With two entries, the flush waits for flow control while its first batch runs."""
    async with table.mutations_batcher(
        flush_interval=None, flow_control_max_mutation_count=1
    ) as batcher:
        for _ in range(entry_count):
            await batcher.append(ENTRY)


async def drop_rows(_table: Any) -> None:
    async with grpc.aio.insecure_channel(os.environ["BIGTABLE_EMULATOR_HOST"]) as channel:
        transport = transports.BigtableTableAdminGrpcAsyncIOTransport(channel=channel)
        client = bigtable_admin_v2.BigtableTableAdminAsyncClient(transport=transport)
        await client.drop_row_range({"name": "t"})


ASYNC_WRITES: dict[str, Callable[[Any], Coroutine[Any, Any, object]]] = {
    "row": lambda table: table.mutate_row(b"row", MUTATION),
    "bulk": lambda table: table.bulk_mutate_rows([ENTRY]),
    "condition": lambda table: table.check_and_mutate_row("r", None, true_case_mutations=MUTATION),
    "increment": lambda table: table.read_modify_write_row("r", IncrementRule("f", "q")),
    "batcher": lambda table: close_batcher(table, entry_count=1),
    "full_batcher": lambda table: close_batcher(table, entry_count=2),
    "drop": drop_rows,
}


@pytest.mark.parametrize("method", ASYNC_WRITES)
@pytest.mark.parametrize("fails_first", [False, True])
def test_no_cancellation_shortens_the_delay(
    service: FailingService, method: str, fails_first: bool
) -> None:
    async def cancel_write() -> None:
        async with data.BigtableDataClientAsync(**service.client_options) as client:
            task = asyncio.create_task(ASYNC_WRITES[method](client.get_table("i", "t")))
            assert await asyncio.to_thread(service.silent_call_start.wait, timeout=60)
            start_seconds = time.monotonic()
            if fails_first:
                service.silent_call_end.set()
                await asyncio.sleep(0.2)

            while task.cancel():
                await asyncio.wait([task], timeout=0.05)

            assert time.monotonic() - start_seconds > MIN_DELAY_SECONDS
            assert task.cancelled() or task.exception()
            assert service.silent_call_end.wait(timeout=10)

    service.is_silent = True
    asyncio.run(cancel_write())
