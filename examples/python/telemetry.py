"""Stores each input line "DEVICE VALUE", prints it as read back, and finally counts the rows."""

import os
import sys

from froe_bigtable import enable_idempotency_tokens
from google.auth.credentials import AnonymousCredentials
from google.cloud import bigtable
from google.cloud.bigtable import column_family, row_filters

# Froe applies each write once, however often the library retries it.
enable_idempotency_tokens()

client = bigtable.Client(
    project="froe",
    credentials=AnonymousCredentials(),
    client_options={"api_endpoint": os.environ["BIGTABLE_EMULATOR_HOST"]},
    admin=True,
)
table = client.instance("examples").table("python")
if not table.exists():
    table.create(
        initial_split_keys=[b"2", b"4", b"6", b"8"],
        column_families={"samples": column_family.MaxVersionsGCRule(10)},
    )

for line in sys.stdin:
    device, value = line.split()
    row = table.direct_row(device)
    row.set_cell("samples", "value", value.encode())
    [status] = table.mutate_rows([row])
    if status.code != 0:
        sys.exit(f"write of device={device} failed: {status.message}")
    stored = table.read_row(device, row_filters.CellsColumnLimitFilter(1))
    print(device, stored.cell_value("samples", b"value").decode(), flush=True)

print("rows", sum(1 for _ in table.read_rows()))
