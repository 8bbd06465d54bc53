"""Sets the `idempotency` field in its wire format, since older releases' messages lack it."""

import os
import time

from google.cloud.bigtable_v2 import MutateRowRequest, MutateRowsRequest
from google.protobuf.timestamp_pb2 import Timestamp

_TOKEN_BYTES = 16
_TOKEN_FIELD_NUMBER = 1
_START_TIME_FIELD_NUMBER = 2
_IDEMPOTENCY_FIELD_NUMBERS = {MutateRowRequest: 8, MutateRowsRequest.Entry: 3}
_LENGTH_DELIMITED_WIRE_TYPE = 2


def create_token() -> bytes:
    """Returns a serialized `Idempotency` message, which is unique also across forks."""
    start_time = Timestamp(seconds=int(time.time())).SerializeToString()
    token_field = _encode_field(_TOKEN_FIELD_NUMBER, os.urandom(_TOKEN_BYTES))
    return token_field + _encode_field(_START_TIME_FIELD_NUMBER, start_time)


def set_default_token(write: MutateRowRequest | MutateRowsRequest.Entry, token: bytes) -> None:
    """Stores `token` in `write`, unless the application has set its own."""
    if not getattr(write, "idempotency", None):
        field_number = _IDEMPOTENCY_FIELD_NUMBERS[type(write)]
        type(write).pb(write).MergeFromString(_encode_field(field_number, token))


def _encode_field(field_number: int, payload: bytes) -> bytes:
    """Requires `field_number` < 16 and `len(payload)` < 128, whose varints are single bytes."""
    return bytes([field_number << 3 | _LENGTH_DELIMITED_WIRE_TYPE, len(payload)]) + payload
